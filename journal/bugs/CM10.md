# CM10: a watch saved a mix of two states of a mapped file in a tmpfs

**State:** fixed

## How it showed

A model, testing sync, found it. Six of seven versions had a state that the file never had.

## Cause

A write through a mapping moves no time there, and an unchanged stamp skipped the second reading. `cp` and `sync` had no second reading at all.

## Fix

[XC1](XC1.md)'s: a file in memory is always read twice.

## Cost

A second hash of each such file.

## Tests

`sync::a_mapped_file_in_memory_is_never_saved_as_a_mix_of_two_states`.
