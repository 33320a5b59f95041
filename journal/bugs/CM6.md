# CM6: a zone's name was taken as UTC

**State:** fixed

## How it showed

A model, testing the commands, found it. `--at "9 Jan 2027 09:00 CET"` read and restored the files of 09:00 UTC.

## Cause

The parser of mail dates takes a name that it does not know for an offset of zero, as RFC 2822 says, and `CST` for the American zone.

## Fix

`as_in_mail` in `cli/src/commands/typed.rs` takes that form only with a numeric offset, or one of the names of UTC. Every option goes through it.

## Cost

`EST` and the other American names worked, against the manual. They are refused too.

## Tests

`typed::tests::a_time_is_taken_with_its_offset`.
