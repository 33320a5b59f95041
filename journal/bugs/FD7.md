# FD7: a command whose listings were slow starved beside other jobs

**State:** fixed

## How it showed

A model, trying to break the fix of [FC13](FC13.md), found it. With listings of 40 ms and four jobs that saved, `keel --timeout 2s cat` still ran after 10 s.

## Cause

A reader lists again whenever a listed file has gone. Each writer removes the files that it has merged, so fast writers could outrun a slow reader for good.

## Fix

A reader that has tried for 100 ms makes the file `seen/reading`, and removes it when it is done. A writer waits while that exists, for at most 1 s, and then removes it. Nothing that is read or written depends on it. A crowded folder, which must stand still, gets its turn in the same way.

## Cost

One `stat` for each write of the profile. Beside a slow reader, writers wait for a listing or two. A reader that is killed in its turn costs them 1 s, once.

## Tests

`shelf::tests::a_reader_whose_listings_are_slow_gets_its_turn` and `a_reader_that_is_killed_in_its_turn_holds_up_one_write`. Planted: `writers-outrun-a-slow-reader`.

## What else was weighed

A copy under a fixed name needs no listing, but a paused writer could put an older one there. To keep merged files for a second would crowd the folder, and a crowded listing starves too.
