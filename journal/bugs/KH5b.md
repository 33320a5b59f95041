# KH5b: `remove` failed if the order of a killed run applied meanwhile

**State:** fixed

## How it showed

In the check of the promises, at af06011e. `keel admin remove` was killed as it sent its order, and run again at once. The server was removed, but the second run exited with 4. That breaks P83. Nothing was lost, and a third run succeeded.

## Cause

The second run read the layout before the first's order applied. Its own order then named an old version of the server's record.

## Fix

If its order fails, `remove` reads the layout afresh. If all its servers are removed there, it checks again that they have no seat and no needed copy, and succeeds. Otherwise it gives the first error.

## Cost

A `remove` that fails makes one more read of the catalog, and waits for that if the catalog is down.

## Tests

`a_removal_succeeds_if_an_earlier_run_has_applied_meanwhile` in `cli/tests/cluster/orders.rs`. Planted: `removal-conflicts-with-its-own-earlier-run`. The second check of seats and copies has no test of its own.
The first case is the probe `removed_twice` in `audit/promise-check/edges.py`.

## Attacked

`removed_twice` holds at e7212a12. By reading, the new path accepts only servers that the catalog lists as removed, and checks their seats and copies again. But it looks at their ids, and skips `check_removed`, which looks at their names.
So if a new server takes the name while `remove` waits, the command exits with 0 and says "Removed. Stop them, wipe their disks", though that name is listed. `edges.py removed_and_reused` shows that. The new server had no seat there, but nothing on that path looks at its seats.

**Mended.** That path now checks the names too, and the probe holds. The test is `an_overtaken_removal_fails_if_its_name_has_been_given_out_again`, which catches `overtaken-removal-ignores-a-reused-name`. The mend had no second attack.
