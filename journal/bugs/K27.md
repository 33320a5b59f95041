# K27: one writer's flood filled a member's pool, and got honest leaders replaced

**State:** fixed by [credit](../credit.md). The rest describes the earlier code.

## How it showed

Beside one user's flood of 20 MB/s, the benchmarks saw two honest leaders replaced. By reading, that user could also fill a member's pool, which a test then showed.

## Cause

The last part of the pool was kept for users with few requests in the leader's queue. Other members have no queue, and large saves fill the pool with 1,400 requests, which counted as few. So the flood took that part too,
and other users' saves were turned away unless a member could guarantee them.

## Fix

Every member goes by what an account holds in the pool. A user with 32 requests there may fill three quarters of it. A sixteenth more is for the other users of a heavy sponsor, and another for everyone else.

A flood still slows others. In the simulator, at f = 2, one writer sent every member 48 Mbit/s of large saves, over links of 100 Mbit/s. Another user's saves then took up to 3.6 s. That was not traced.
The change of leaders was not reproduced: 18 floods, behind links of 30 to 1,000 Mbit/s, replaced none.

## Cost

One user's backlog can take 72 MiB of a pool, and not 84. An honest client has at most 32 MiB open.

## Tests

`a_flood_of_large_saves_leaves_room_for_other_users_whether_or_not_we_lead` in `consensus/src/pool/mod.rs`, with the planted bug `overload-one-writer-fills-the-pool`.
`a_writers_flood_of_half_a_link_delays_no_other_users_save_by_a_second` in `sim/tests/trials.rs` is expected to fail.
