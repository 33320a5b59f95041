# XC12: a watch whose output went to `tee` skipped its last scan

**State:** fixed

## How it showed

A model, testing sync beside other programs, found it. The whole pipeline got SIGTERM during a round.

## Cause

A failed write of the output returned at once.

## Fix

It ends the rounds as a signal does. The last scan follows, and then the error is reported.

## Cost

None.

## Tests

`sync::watching::a_watch_whose_reader_has_left_makes_its_last_scan`.
