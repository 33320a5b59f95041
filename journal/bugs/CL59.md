# CL59: `cp` garbled a name that is not UTF-8, so one file replaced another

**State:** fixed

## How it showed

A model, testing the commands, copied `Müller.csv` and `Möller.csv`, with names in Latin-1, to a folder's address with no final slash. They became two versions of one file.

## Cause

The name was checked only if the address itself showed a folder. Keel learnt later that it was one, and used a lossy name.

## Fix

Such a file has no name in the plan. It is refused once the destination is known to be a folder, however that is known.

## Cost

None.

## Tests

`folders::copies::a_name_that_is_not_utf_8_is_refused_however_the_folder_is_spelt`.
