# G7a: a revoked user's connections kept her share of a server

**State:** fixed

## How it showed

By reading, while fixing [G7](G7.md), and then in the simulator. A user read once and was revoked. Ten seconds later she dialled again, and a server still charged her connection to her own account, and not to the strangers'.
She could read and save nothing, but her flood kept a user's share of the processor, of the memory for arriving frames and of the connections.

## Cause

Admission remembers the user behind each connection's key, and nothing told it of a revocation (`machine/src/admission/accounts.rs`). The account lasted while she had a connection open, or until at least 16,384 other keys had been seen, or the server restarted.

A ring's pool was not affected. It asks the ring's state about each request, and a revoked user's count as a stranger's: see `a_revoked_user_has_no_account_of_her_own_in_the_pool` in `consensus/tests/member/watch.rs`.

## Fix

Every server follows the catalog, whose log lists the revoked keys. The reads part goes through that log, a page at a time, and raises `Notice::Revoked` (`reads/src/layout.rs`). Admission takes those users from its open connections and from the keys
that it remembers. It also keeps the revoked keys, since a ring that has not applied the revocation yet would recognise her again. The network asks for a connection's account at each turn and each frame, so it needed no change.

A denied read could not serve as the notice. It may only be of another project, and a flood need not contain a read.

## What the first fix got wrong

- **It hurt those who shared her connection.** That became a stranger's until one of them read or was introduced again, which can take a minute. Meanwhile their small saves waited behind her flood, which was now the strangers': with real servers, 250 ms and not 6.
  A connection now remembers the last other user that it has shown, and passes to that user at once.
- **An idle server was slow to read a long log**, since it read a page only when something else woke it. With 20,000 entries and a ring that had not applied the revocation, she had her account for 138 s after a restart, in the simulator.
  The reads part now asks to be polled again while pages are left, and she had lost it when her first calls ended, 0.9 s after the restart.
- **An administrator who was revoked first, and replaced afterwards, kept her account.** She now loses it when her key leaves the directory.

Someone else then put the accounts through 20,000 random series of revocations, shared connections and closings. No revoked user had an account, and no count of connections went wrong.

## Cost

No format changes. A server keeps each revoked key in memory, and reads the catalog's log once after each start.

- A shared connection, such as a gateway's, that was charged to her is a stranger's if it has shown no other user, or if the last one is revoked too. That lasts until another user reads or is introduced, within a minute.
  Whatever she still sends through a gateway is charged to that other user, as on any shared connection.
- If a recovery of the catalog drops a revocation, the servers that had seen it treat her as a stranger until they restart.

Only the revoked key loses its account. Other keys to which she gave a right keep theirs, as they keep that right.

With 16 real servers and 60 flooding strangers at each, her read of a page took at most 20 ms before the revocation, wherever she was known. It took 0.6 s afterwards at every server, as a stranger's does, and also after all were restarted.

## Tests

`a_revoked_user_is_a_stranger_to_every_server` in `sim/tests/censorship.rs`, which now looks at her open connections too. In `machine/src/admission/tests.rs`: `a_revocation_takes_the_account_from_open_connections_and_from_remembered_keys`
and `a_revoked_user_is_not_recognised_again_but_one_who_shares_her_connection_is`. Planted bugs: `admission-is-not-told-of-a-revocation`, `admission-leaves-a-revoked-user-her-open-connections` and `admission-recognises-a-revoked-user-again`.

For the three mistakes: `a_revoked_users_connections_pass_at_once_to_another_user_who_has_shared_one` and `a_revoked_administrator_loses_her_account_when_she_is_replaced` in the same file,
and `an_idle_server_finds_the_last_revocation_of_a_long_log_soon_after_a_restart` in `reads/tests/reads/serving.rs`. Each has a planted bug.
