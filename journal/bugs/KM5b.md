# KM5b: saves that race for the last of a split project's quota end with exit code 5

**State:** fixed

## How it showed

In the check of the promises, with no fault, 24 saves of 100 kB went at once to a project with two rings and a quota of 1 MB. Nine would have fitted, and eight were saved.
The other 16 exited with 5, since "no room could be brought from the project's other rings". That breaks promises P50 and P31. Before the fix of [KM5](KM5.md), they exited with 6.

## Cause

By reading, `collect_room` in `client/src/handle/room.rs` moves room even when all the rings together have too little. So the writers pass the last of it to and fro, and overtake each other's requests until their tries run out.

## Fix

The rings take turns at a save's last attempt, and the verdict goes by what the rings hold, and moves nothing ([KM5](KM5.md#attacked)). The same race then gave 9 saves and 15 exits with 6, twice.

Those turns were timed from each save's own start, so writers that began far apart could still take the room from each other. The cause was that nothing kept the room between bringing it and using it, and that each loss cost one of
three successors. The turns are gone. A ring now holds room for a named request (rule W12), and a save makes its last attempt only under such a hold, or once the project as a whole lacks the room. Asking for a hold costs no successor.

## Cost

A new request, `HoldRoom`, and a note that each growing save reads in a split project with a limit. If a writer dies under a hold, that room is missing for 10 s.
A save still ends with 5 if it gets no hold in 20 s, as when the rings disagree on the division. A save that fits only because it frees an old version gets no hold.

## Tests

`room_that_is_held_for_a_save_goes_to_no_other_ring_and_to_no_other_save` and `a_hold_ends_with_its_request_or_in_time` in `execution/tests/execution/room.rs`.
`a_save_that_fits_outlasts_a_writer_in_another_ring_who_has_the_room` in `cli/tests/cluster/settings.rs`. The planted bugs begin with `w12-`. The probe `verdicts` in `audit/promise-check` races real commands.
