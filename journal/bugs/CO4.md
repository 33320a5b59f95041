# CO4: a ring whose disks had just reached their reserve refused small files

**State:** fixed

## How it showed

A model, testing the core, left four primaries 36 MiB each, of a reserve of 40. A save of 2 bytes timed out, though the manual says that such a server still stores small files.

## Cause

The pool refused content from clients as soon as the disk reached its reserve. That rule was older than the one for a quarter of the reserve, which had made it needless.

## Fix

The older rule is gone. A member refuses a save only with under a quarter of its reserve left.

## Cost

Small saves can take all of a ring's disks down to a quarter of their reserves. Deletes still work there, and a copy of a state has room down to a thirty-second.

## Tests

`small_content_is_saved_while_all_disks_are_down_to_their_reserve` in `sim/tests/content.rs`. Its neighbour demanded the bug, and now fills the disks wholly. Planted bug: `reserve-refuses-small-files`.
