# CM19: a killed `mv -r --if-absent` to another project could not be finished

**State:** fixed

## How it showed

A model, killing commands, found it. The second run took the first one's copies for conflicts.

## Cause

`--if-absent` was checked before the bytes were compared.

## Fix

In a folder's move to another ring or project, a file with the source's kind, bytes, mode, time and labels is no conflict. A move of one file stays strict, since jobs use that to claim a name.

## Cost

None.

## Tests

`sync::likeness::a_move_of_a_folder_takes_its_own_copies_for_no_conflict`.
