# CO32: the old members of a dropped child ring freed no large file of its project

**State:** fixed

## How it showed

A model, testing the core, had a recovery drop a split, and then saved and replaced 60 MB. The members that had sat in the dropped ring kept all of it.

## Cause

A lease ends by the earliest time among the rings that share a project's chunks, and the dropped ring's time stands still.
After a restart there was a second cause. The ring pins its range until the chunks part knows its versions, which it was told only once rule R1 had ended. Without the other old members it never does.

## Fix

A dropped ring's time does not count. Once its saves are being set aside, it tells the chunks part of its state in any case.

## Cost

None. The chunks of that state's versions stay, as rule F6 says.

## Tests

`a_member_of_a_dropped_child_ring_goes_on_collecting_its_projects_garbage` in `sim/tests/seats/set_aside.rs`. Planted bugs: `dropped-ring-holds-every-lease` and `dropped-ring-pins-its-project-for-good`.
