# CO32: the old members of a dropped child ring freed no large file of its project

**State:** fixed

## How it showed

A model, testing the core, had a recovery drop a split, and then saved and replaced 60 MB. The members that had sat in the dropped ring kept all of it.

## Cause

A lease ends by the earliest time among the rings that share a project's chunks, and the dropped ring's time stands still.
After a restart there was a second cause. The ring pins its range until the chunks part knows its versions, which it was told only once rule R1 had ended. Without the other old members it never does.

## Fix

Once the ring's saves are being set aside, its replica tells the chunks part so, and shows it the state in any case. From then on that ring's time holds no lease.
With only that, the script still failed on the survivor. It had copied the dropped ring's state from the old members, and the ring's time never passed that copy's pin. So the ring's pins go too, even if it has no state.

The first form went by the catalog's announcement. That can come before the replica has set anything aside, when a save that is not final has only its lease.

## Cost

None. The chunks of that state's versions stay, as rule F6 says.

## Tests

`a_member_of_a_dropped_child_ring_goes_on_collecting_its_projects_garbage` in `sim/tests/seats/set_aside.rs`. Planted bugs: `dropped-ring-holds-every-lease`, `dropped-ring-keeps-its-last-pins` and `dropped-ring-pins-its-project-for-good`.
