# AD9: `keel status` said that all was well while a secondary had never served anything

**State:** fixed

## How it showed

A model, testing the operator's tools, restored a secondary from a backup that knew none of the present primaries. Its `/health` was 503 for good, and `status` exited with 0.

## Cause

The status reported a header that lagged, but not the lack of one. `/health` had a rule of its own.

## Fix

Both go by `HeldRing::staleness`. The status also reports a server whose own clock makes its header look old, and a spare primary of which only a part answers.

Such a secondary still does not find the primaries through another secondary. It needs a current `founding.keel`.

## Cost

`status` exits with 8 until a new secondary has its first headers.

## Tests

`a_secondary_that_has_no_header_needs_attention` in `cli/tests/cluster/verdict.rs`. Planted: `a-server-with-no-header-is-well`.
