# ND6a: in a mount, a marker overtook an output of which a slow child had a descriptor

**State:** fixed. A watch still has it, as ND6b

## Cause

The number that a `flush` set aside became a place only at the last close.

## Fix

A file is closed once the process that opened it has no descriptor of it. Its handle carries the opener's thread. If that process flushes, and something later is about to leave before the last close has come, the mount looks in `/proc` for a descriptor. With none, the flushed state takes its place.
So a shell's `dup2`, and the exits of its children, still hold nothing back, and an ordinary close costs no look.

## Cost

A file that a parent hands to a child and closes may get one more version. A program that was handed its descriptor, and then starts a slow child of its own, is not seen to close it. Nor is one whose `/proc` the mount cannot read.

## Tests

The mount's `a_file_has_that_place_however_slow_the_child_is` and `a_file_whose_opener_has_another_descriptor_holds_nothing_back`.
