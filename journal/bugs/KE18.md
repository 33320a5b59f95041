# KE18: a command called servers unreachable that had refused it, and did not say why

**State:** fixed

## How it showed

In the check of the promises, at b440e34e. Every server refused the link for its wire version. `keel cat`, `cp` and `ls` waited out their timeout, and said only that each server is unreachable.
So a user with an old client was told that the cluster is down. That breaks P92. `keel status`, `keel doctor` and the servers' logs did name both versions.

## Cause

The client's driver told its core only that a link was down, and dropped the reason.

## Fix

The client keeps each link's last failure for its reports. A refusal is shown in its own words, which covers another wire version, another cluster and a full server. So is a server with the wrong key.
The reason decides nothing, since one liar can give any. So the command still waits for its timeout, and exits with 5.

## Attempts to break it

None succeeded. The test was seen to fail with its planted bug. The rest is from reading the code:

- **A liar** chooses among five refusals, which hold only numbers, so it can put no text of its own before the user. It must hold the server's key, and its reason is shown under its own name alone. It can advise an upgrade that is not needed.
  Whoever can answer at a server's address can cause "does not hold the key", which is then true.
- **A stale reason** is replaced by the link's next failure, and is not shown while the link is up. If a server's links fail in different ways, the last one is shown.
- **No exit code changes.** Nothing that classes an error, counts liars or retries tells the new reason from "unreachable".
- **The gateway and the web app** pass the text on with their 503, as they did the servers' names. It adds two wire versions or the start of another cluster's id, which that server tells anyone who dials it.

## Cost

None.

## Tests

`a_command_says_why_the_servers_refuse_its_links` in `cli/tests/cluster/links.rs` has another cluster's server and a wrong key. Planted: `reason-for-a-refused-link-is-dropped`.
The first case, with a forged wire version, is the probe `other_version` in `audit/promise-check/forgeries.py`.
