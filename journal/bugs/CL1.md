# CL1: after a `reset`, `keel watch` printed a cursor that was past the files that followed it

**State:** fixed

## How it showed

A model found it, testing the clients. A consumer obeyed the `reset`, kept the next cursor, and resumed from it. It was given no file.

## Cause

The command asked for the cursor after the feed had read the page. If that page ended its stretch, the cursor was already at the new position.

## Fix

`Feed::cursor_at_reset` gives the cursor in which nothing is known of the reset paths, and the command prints that.

## Cost

None.

## Tests

`the_cursor_after_a_reset_is_before_the_files_that_follow_it` in `cli/tests/cluster/histories.rs`. Planted: `reset-cursor-is-past-its-page`.
