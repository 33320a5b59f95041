# US2: the changelog offered `--keep-going` to a watch, which refused it

**State:** fixed

**Found by:** a model, testing release 0.3.0.

## How it showed

One name in Latin-1 held back all of an instrument's files. With the option, the command exited with 2.

## Cause

The options were declared to conflict, and a watch ordered every round.

## Fix

A watch takes it. Each name then goes when it is due itself, and holds nothing back.

## Cost

With it, a marker may arrive without its output, as in a plain sync.

## Tests

`a_watch_that_keeps_going_holds_nothing_back_and_saves_no_file_more_often_than_asked`, in `cli/tests/cluster/sync/watching.rs`.
