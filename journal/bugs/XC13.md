# XC13: in an overlay on a tmpfs, no sync saved a write through a mapping

**State:** fixed

## How it showed

A model, testing sync beside other programs, found it. Keel kept "draft", and the sync said "nothing to do".

## Cause

An overlay reports its own type, so the stamp was trusted, though no write-back makes the next write move it.

## Fix

[XC1](XC1.md)'s: no stamp is recorded while a program has the file open to write.

## Cost

None of its own.

## Tests

`folders::mounts::a_stamp_is_not_trusted_if_a_program_had_the_file_open` and `a_stamp_is_not_trusted_in_an_overlay`. Since [XC1a](XC1a.md) no overlay is trusted, so the first now runs on ext4, and edits the disk below the files.
