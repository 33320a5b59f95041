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

## Cost

No format changes. A server keeps each revoked key in memory, and reads the catalog's log once after each start.

- A connection that several users share, such as a gateway's, is a stranger's if it was charged to her, until another of them reads or is introduced again. Introductions are repeated within a minute.
- If a recovery of the catalog drops a revocation, the servers that had seen it treat her as a stranger until they restart.

Only the revoked key loses its account. Other keys to which she gave a right keep theirs, as they keep that right. The effect on a real flood was not measured.

## Tests

`a_revoked_user_is_a_stranger_to_every_server` in `sim/tests/censorship.rs`, which now looks at her open connections too. In `machine/src/admission/tests.rs`: `a_revocation_takes_the_account_from_open_connections_and_from_remembered_keys`
and `a_revoked_user_is_not_recognised_again_but_one_who_shares_her_connection_is`. Planted bugs: `admission-is-not-told-of-a-revocation`, `admission-leaves-a-revoked-user-her-open-connections` and `admission-recognises-a-revoked-user-again`.
