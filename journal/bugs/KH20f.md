# KH20f: one of an owner's commands never got a turn, and failed

**State:** fixed

## How it showed

On an idle machine, `no_mix_of_commands_kills_splits_and_moves_breaks_a_promise` saw `keel project set` exit with 4: "you have changed the project faster than its rings can follow". The same owner's other commands went on succeeding.

## Cause

The fix of [KH20a](KH20a.md) gives an owner one turn every 2 s. A refused client waited exactly 2 s, 31 times at most. By reading, one that had just missed a turn so missed every later one.

## Fix

The pause is random, and a change waits for about four minutes. Waiting for a turn no longer uses up the attempts that are meant for a change that is overtaken.

## Cost

A waiting change is submitted twice as often.

## Tests

`each_of_an_owners_many_changes_of_a_split_project_gets_its_turn` in `cli/tests/cluster/settings.rs`, which catches the planted bug `w9-change-gives-up-its-turn`. It shows the longer wait. No test shows that the pause is random.
