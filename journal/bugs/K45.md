# K45: a server that is always just in time slows a copy or a transfer

**State:** open

## How it showed

[Copying a state](../copying-a-state.md) and [moving large files](../moving-large-files.md) admit it. If the source of a state transfer delays each message of nodes by 1.9 s, a ring of 1,000 files is not copied in 20 s.
One member can likewise slow an upload, and since [D7](D7.md) a server can hold a transfer to 4 Mbit/s.

## Cause

Each of these asks one server, and leaves it only when it misses a fixed timeout. Without trying another, a slow server cannot be told from a slow link.

## Fix

None was tried. A shorter timeout would drop every honest source on a slow link, so it needs a comparison between sources.

## Tests

`copying::a_copy_leaves_a_source_that_is_always_just_in_time` in `reads/tests/reads` is expected to fail. The client's transfers have no such test.
