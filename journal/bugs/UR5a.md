# UR5a: removals by a site key that a restore has lost wait for her next invitation

**State:** open

## How it showed

It is what the fix of [UR5](UR5.md) left. Ada invited the site after the backup, and removed Bob there. Once the members were confirmed he read the project, until she invited the site again.

## Cause

The catalog has lost the site's key for her, and its invitation has expired. No site may add a key to her by itself ([the design](../whose-a-key-is.md)), and her other devices have no note of the removal.

## Fix

None. The site logs it, and repeats the removal when she is back. The catalog would have to take a lost device back on its own earlier proof, as rule W21 does for servers. That needs a level, and must not bring back a device whose end was lost too.

## Tests

`audit/bugs/UR5a.py`, which is expected to fail.
