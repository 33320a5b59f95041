# K28: one reader made a server refuse everyone's fresh reads of a ring

**State:** fixed

## How it showed

A key with no right sent 20,000 reads for a height that never comes. The owner's fresh read was then refused as busy.

## Cause

A ring's 16,384 places for reads that wait were first come, first served.

## Fix

Once they are taken, there are 8,192 more, of which a user has 256 and a sponsor 1,024. Readers without a right share 2,048, four to a connection (`reads/src/serve/reserve.rs`).

## Cost

Half as many reads again may wait. While the ordinary places are full, each read that would wait costs two more lookups.

## Tests

`one_reader_cannot_take_every_place_for_reads_that_wait` in `reads/tests/reads`, and `no_user_sponsor_or_stranger_takes_the_whole_reserve`. The planted bugs are `waiting-reads-have-no-reserve` and `waiting-reads-of-one-reader-take-the-reserve`.

## Limits

The catalog is read without a right. So a known user with 512 connections can take the strangers' share there, and eight sponsors in one ring can take the whole reserve.
