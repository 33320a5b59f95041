# TO7: after a repeated `rotate`, the catalog refuses `recover` if a ring that kept the lost one had split

**State:** open

## How it showed

A model found it. In the case of [OP53a](OP53a.md), one of the rings that kept the lost `rotate` had split before the backups, and the administrator had run `keel status` after that `rotate`. Each `recover` and `announce` was then refused as "not a valid operation here", through four runs in 40 s, while `status` advised those commands. Saves went on. It breaks P87 and P49.

## Cause

By reading, `Directory::amend` in `proof/src/cluster/directory.rs` keeps the dropped history's later announcement. `adopt` counts a key as lost only if the catalog has no record, and here it has the split's older one. So `unannounced` leaves out the change of epoch that the catalog lacks.

## Fix

None has been tried. Nor has a longer wait, or another profile.

## Tests

`audit/bugs/TO7.sh`, which is expected to fail.
