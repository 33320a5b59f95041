# G7a: a revoked user's connections keep her share of a server

**State:** open

## How it showed

By reading, while fixing [G7](G7.md), and then in the simulator. A user read once and was revoked. Ten seconds later she dialled again, and a server still charged her connection to her own account, and not to the strangers'.

## Cause

Admission remembers the user behind each connection's key, and nothing tells it of a revocation (`machine/src/admission/accounts.rs`). The account lasts while she has a connection open, or until at least 16,384 other keys have been seen, or the server restarts.

A ring's pool is not affected. It asks the ring's state about each request, and a revoked user's count as a stranger's: see `a_revoked_user_has_no_account_of_her_own_in_the_pool` in `consensus/tests/member/watch.rs`.

## Fix

None, and none was tried. It needs a new notice from the parts to admission, and a way to take an account from open connections, which the network's budgets also count by. A denied read cannot serve as that notice, since it may only be of another project.

## Cost

She can read and save nothing. She keeps a user's fair share of the processor, of the memory for arriving frames and of the connections, under her sponsor, where a stranger has a fixed limit. So revoking her does not end a flood's load. That was not measured.

## Tests

`a_revoked_user_is_a_stranger_to_every_server` in `sim/tests/censorship.rs` is expected to fail.
