# OP8b: a server that an earlier release had added got a second id, and its ring never came back

**State:** fixed, but for one case below. A model found it, fixing [OP8](OP8.md).

## How it showed

0.1.0 added a site after the backups. Its server was off during the restore, and the repeated `add` listed it again. It came back as server 4, and everyone refused its links. `recover` restored its ring, and then asked for a "server 4" that no option could name.

## Cause

Earlier releases counted ids up, and this one makes them from keys. The catalog took back no server whose key it listed, and no site whose name it had.

## Fix

A record may come back beside one that repeats it under a higher id, and the same reconciliation removes the higher. A signer takes the proof of the first id as the grounds for that removal, which revokes no key.
The command does so only if the server itself shows the first id, since it then runs under that. If it has been installed anew, it keeps the second, and a recovery takes the first for a lost member.

A site keeps both ids, since committees name each. The commands that choose members or resolve a site's name treat them as one.

## What else was considered

- `add` could refuse a server that does not answer. But a new server cannot answer before it has been added.
- The server could take the second id. But its votes and its rings' committees name the first, and it would have to restart by itself.

## Cost

A ring that the repeated `add` founded names the second id. `keel status` says so, and `rebalance` mends it.

## What is left

An overwritten `founding.keel` was [OP8d](OP8d.md).
Automatic balancing takes a site's two ids for two sites.

## Tests

`a_server_that_was_added_twice_gets_back_the_id_that_an_earlier_release_gave_it` in `cli/tests/cluster/lost_layout.rs`. Planted bug: `w21-a-first-id-stays-lost`.
