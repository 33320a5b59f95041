# ND6: in a mount, a marker overtook its output while another thread started child processes

**State:** fixed, but for ND6a

**Found by:** a model, testing the rules on order and on databases.

## How it showed

41 of 100 markers were committed before their output, and 20 of 100 through a watch.

## Cause

A child has a copy of each descriptor from `fork` until `exec`. The kernel reports the last close only then, when the marker already has its place.

## Fix

The first `flush` of a file's present state sets a number aside. The last close takes that number, unless a later place is being sent or a rename has frozen a path. A watch gains from [ND2](ND2.md)'s fix, when both files are in one round.

## Cost

A marker that leaves before the child lets go still comes first (ND6a). To hold it back would let every shell's open log stall the mount, since each child's exit is a `flush` too.

## Tests

The mount's `a_file_has_the_place_of_its_programs_close_though_a_child_has_a_copy`, and the two after it.
