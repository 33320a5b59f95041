# UF9: a claim was given behind a refused file, so two sites held one lock file

**State:** fixed. A model found it, and 0.3.0 has it too.

## How it showed

While the quota refused an unrelated file, a mount made `locks/job` with `O_EXCL` in a new folder. Three seconds later another mount made it too.

## Cause

A refusal ends a [claim](../claiming-a-new-folder.md), and holds back the files under it. The mount took one though it knew of the refusal.

## Fix

It takes none, and leaves the create to Keel. That fails with the refusal, as in a saved folder. A refusal that comes after the create still ends the claim, as the manual says.

## Cost

While a file is refused, `cp` and `tar x` fail in a new folder too.

## Tests

`no_claim_is_taken_behind_a_refused_file`.
