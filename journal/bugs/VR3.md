# VR3: a newcomer who tried twice was left outside the group

**State:** fixed

## How it showed

A model found it in the fix of [UR4](UR4.md). Nina's connection closed just as the site had written her key. The catalog had had a recovery long before.

## Cause

Any key on disk that the catalog lacked counted as a lost enrolment, once there had been any recovery.

## Fix

The site notes the catalog's era beside each key. She joins outside the group only if one of her keys is of another era.

## Cost

A first try that is cut off just before a recovery still counts as lost.

## Tests

`test_a_newcomer_whose_first_try_was_cut_off_joins_the_group_after_a_recovery`, in `web/tests/test_restore.py`.
