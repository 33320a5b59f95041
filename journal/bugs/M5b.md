# M5b: saves that race for the last of a split project's quota end with exit code 5

**State:** narrowed

## How it showed

In the check of the promises, with no fault, 24 saves of 100 kB went at once to a project with two rings and a quota of 1 MB. Nine would have fitted, and eight were saved.
The other 16 exited with 5, since "no room could be brought from the project's other rings". That breaks promises P50 and P31. Before the fix of [M5](M5.md), they exited with 6.

## Cause

By reading, `collect_room` in `client/src/handle/room.rs` moves room even when all the rings together have too little. So the writers pass the last of it to and fro, and overtake each other's requests until their tries run out.

## Fix

The rings take turns at a save's last attempt, and the verdict goes by what the rings hold, and moves nothing ([M5](M5.md#attacked)). The same race then gave 9 saves and 15 exits with 6, twice.

The turns are timed from each save's own start. So by reading, writers that begin far apart can still take the room from each other, and exit with 5.

## Cost

A save can wait 15 s for its turn. The quota holds, and the error truly says that the file is not saved.

## Tests

`audit/bugs/M5b.sh` and the probe `verdicts` in `audit/promise-check` start all their saves together. The script is marked as one that may miss the bug. Writers that begin far apart have no test.
