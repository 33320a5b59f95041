# UR4: after a restore, the site put a removed person back into the group

**State:** fixed

## How it showed

A model found it in the fix of [RG8](RG8.md). Max and Eve enrolled after the backup, and were removed. After the restore the site enrolled both again, by itself or at their next visit.

## Cause

An enrolment joins the group. A manager cannot repeat a removal for someone whom the catalog does not know, and the new membership overtakes it afterwards.

## Fix

Repeating lost changes enrols nobody. If the site has held a key for an account that the catalog has lost, she comes back outside the group. A file in her key's folder holds back her sessions until that removal is made. `accept-loss` names an ended person whom the catalog has lost.
The exact cure is a mark in the catalog for a stranger. It would need level 4, let a manager write without bound, and still depend on who comes first.

## Cost

A manager adds again everyone whose enrolment was lost. Someone who had been ended has an account with no group, until her manager runs `accept-loss` again. If `people/` is lost too, the site takes her for a newcomer ([VR8](VR8.md)).

## Tests

`test_whoever_joined_since_the_backup_is_told_of_her_loss_and_gets_no_lost_membership`, in `web/tests/test_restore.py`.
