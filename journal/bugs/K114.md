# K114: `project restore` said that another project had the name, when that was the project itself

**State:** fixed

## How it showed

An earlier `restore` had been killed a moment before, and its request applied while the second was at work.

## Cause

Any record under the name counted as another project's.

## Fix

A record of the same project counts as the decision that the command wanted, and it goes on to finish the restoration.

## Cost

None.

## Tests

`closed::a_restore_succeeds_if_an_earlier_one_overtakes_it`.
