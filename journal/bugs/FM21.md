# FM21: an editor replaced a version that it never read, if another program had the file open

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

An editor read `f`, and a colleague saved it. A logger opened it with `a+` and read it. The editor's save then left no copy. [FM13a](FM13a.md)'s fix had caused this.

## Cause

Every process that had the file open for writing, renamed onto it or held a lock was an author, and the *newest* of their bases counted.

## Fix

Each author is judged alone, and any that is behind makes the copy. A renamer or a lock's holder can only add a reason for one. See [the rule](../the-basis-of-an-overwrite.md).

Judging only the handle that writes was weighed. A descriptor passes between processes, so its opener need not be the writer.

## Cost

A bystander that has the file open for writing, and is itself behind, causes a spare copy.

## Tests

`another_program_that_has_the_file_open_does_not_stand_for_its_writer` in `mount/src/tests/overwrites.rs`, with a planted bug.
