# K45: a server that is always just in time slows a copy or a transfer

**State:** narrowed

## How it showed

[Copying a state](../copying-a-state.md) and [moving large files](../moving-large-files.md) admit it. If the source of a state transfer delays each message of nodes by 1.9 s, a ring of 1,000 files is not copied in 20 s.
One member can likewise slow an upload, and since [KD7](KD7.md) a server can hold a transfer to 4 Mbit/s.

## Cause

Each of these asks one server, and leaves it only when it misses a fixed timeout. Without trying another, a slow server cannot be told from a slow link.

## Fix

A state transfer times its source. If the answers take over 500 ms beyond the round trip, it goes on with any source that is untimed or was twice as quick. It first waits for what it has asked for, so that two sources never share a slow link.
No source is dropped for this, so on a slow link each is tried once and the copy goes on. A secondary whose parent is sluggish also tries its next best candidates. The client's transfers are as they were.

## Cost

Each change of source walks the nodes that are on disk again. A source can still add 500 ms to each message.

## Tests

`a_copy_leaves_a_source_that_is_always_just_in_time` and `a_copy_goes_on_if_every_source_is_sluggish_or_only_a_sluggish_one_offers` in `reads/tests/reads/copying.rs`. Planted: `copy-stays-with-a-sluggish-source`.

What is left has three expected failures:

| test | in | what it shows |
|---|---|---|
| `an_entry_member_that_is_always_just_in_time_is_gone_round` | `sim/tests/content.rs` | Every upload of 3 MB takes 5.8 s or more, against 1.1 s. |
| `a_silent_entry_member_costs_a_new_client_under_three_seconds` | the same | A client's first upload takes 6.0 s, against 1.1 s. |
| `a_download_leaves_a_server_that_is_always_just_in_time` | `client/tests/core/slow_links.rs` | All 20 chunks come from a server that takes 1.9 s over each. |
