# UP15: a copy that was refused for quota made the next one fail

**State:** fixed in part. What is left is [UP15a](UP15a.md).

**Found by:** a model, trying the fixes since 0.3.0.

## How it showed

With 50 of 100 MB in use, `cp -r` of 95 MB of new names into an existing folder was refused, after it had uploaded them all. A copy of 45 MB then waited for a minute, and exited with 5.

## Cause

The check before a step took each file that might replace another for free. And for a minute after any bundle it took the whole quota for free, since what a killed command has staged would make way. The refused uploads then counted under rule X4.

## Fix

If a step would not fit as new files, it looks up the names that it may replace. Each counts by at least what it is larger than the present version. If staged bytes might make the room, it lists the project until the files that it has seen rule that out. Our first fix lacked this, and failed its test.

## Cost

Only if the step seems not to fit: one fresh read for each such name, and up to one listing of the project. A guest cannot list it, so soon after a bundle her copy is still uploaded before it is refused.

## Tests

`a_copy_of_new_names_into_a_folder_that_exists_is_refused_before_it_is_sent`, in `cli/tests/cluster/sync/passes.rs`.
