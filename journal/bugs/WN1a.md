# WN1a: an editor that had only written a file replaced a colleague's later version

**State:** fixed

**Found by:** a model, fixing WN1.

## How it showed

An editor made a file, and saved it again after a colleague had. There was no copy and no notice.

## Cause

[WN1](WN1.md)'s fix covered only paths that had been read.

## Fix

A process that overwrites a file which it wrote last is taken to work from that version.

Counting every save as a read was weighed: each run of a job that writes its result anew would leave a copy of another site's.

## Cost

Two long-lived processes at two sites that keep overwriting one file, which neither site reads, leave a copy at each turn. Their calls are an editor's. The mount keeps about 200 bytes for each file that has been read or written.

## Tests

`a_later_version_is_kept_from_whoever_wrote_a_file_or_read_it_before_its_first_save` in `mount/src/tests/conflicts.rs`, with planted bugs.
