# KF10a: a change of a large object's metadata brought old bytes back over a confirmed save

**State:** fixed

## How it showed

boto3's `copy` of an 11 MB object onto itself undid a save that raced with it, in 9 of 12 tries.

## Cause

Tools copy a large object in parts. The parts were read from the object, and the completion replaced whatever it held by then.

## Fix

A part that is copied from its own key's current object notes the number of the latest version. An upload with such a part completes only over that version.

## Cost

Such a completion takes a fresh read more. If anyone has written since, it gets `ConditionalRequestConflict`, and the upload must begin again. Not measured.

## Tests

`s3::a_copy_onto_itself_in_parts_undoes_no_save` in `cli/tests/cluster`. Planted: `s3-completes-over-a-newer-save`.
