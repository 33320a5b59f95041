# Q14: a change of a group that meets a change of administrators ends as a conflict

**State:** open

## How it showed

`audit/promise-check/run.py rotates 693 OUT --seconds 40 --more`, at 8d4a41fc. A `keel group add` began 0.6 s after a `keel admin rotate`, with one primary cut off. It exited with 4, and said that two rings lacked the change, since "it no longer applies to the ring's present state".
Nothing was in conflict, and an answer was owed, so that breaks promises P69 and P31. Nothing was lost: the error says to run the command again, which then succeeded.

## Cause

By reading, and not traced: the client reads a page of the catalog's log, and submits it to each ring. A ring that has meanwhile heard of the catalog's next epoch refuses the page as outdated, which is right.
`import_all_news` in `client/src/handle/propagation.rs` then gives up if the ring has not got further by itself, and does not read the page again.

## Fix

None was tried, since it was found too late. Reading the page again, from the newer epoch, should do.

## Cost

None.

## Tests

`audit/bugs/Q14.sh` is expected to fail. It depends on timing, and showed the bug in one of three runs.
