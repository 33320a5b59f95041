# FE2a: after a rename elsewhere in the mount, a new folder's rename needs twice its size in quota

**State:** open, and no fix that keeps MT22's rule is known

**Found by:** a model, fixing FE2.

## How it showed

A job filled `draft` with 60% of the quota, renamed an unrelated file, and then renamed `draft`. That failed with `EDQUOT`, and the folder stayed whole under its old name.

## Cause

The first rename saved the folder, and a saved file that moves counts under both names.

## Fix

None. It follows from two rules that the manual gives.

- No rename is saved ahead of a file that was closed before it ([MT22](MT22.md)). Git makes these very calls: files in a new folder, and then a rename elsewhere. So `draft` must be in Keel by then.
- Old versions stay with the old name, and each kept version counts in full. `keel mv -r` of that folder is refused in the same way.

## Cost

With `--keep-versions 0`, a move frees what it takes.

## Tests

`audit/bugs/FE2a.sh` shows it.

## What else was weighed

Counting a moved version once, as rule W20 does for one file's versions. W20 lets a drop need no room because both versions are in one ring. A split may part a move's two names. Erasing the new one would then have to charge another ring, which may be full, or leave kept bytes that no ring counts. Each breaks a promise of quotas. No code was tried.
