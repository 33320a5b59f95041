# G4a: after a moment's overload, a client's own window failed its saves

**State:** fixed

## How it showed

In the simulator, with one client and a ring that had nothing else to do. Before the fix of [G4](G4.md), no save failed in any of these cases.

| case | saves that failed |
|---|---|
| The network is 150 ms slow for a second. Then the leader ignores the client, and serves its witness. The client saves ten times a second. | 189 of 305 |
| The network is 700 ms slow. Ten single saves are followed by 200 at once. | 73 of 210 |
| The same, with disks that are a second slow instead. | 20 of 210 |

Each error said truly that the outcome was unknown.

## Cause

A client that believed in an overload narrowed its window for every slow save, and had no way back. Only a prompt save ended the belief, and a leader that ignored the client made every save wait 2 to 4 s for its witness.
Only a save with no retry widened the window, and on a slow ring there was none.

## Fix

A save that is prompt from when the witnesses got it also ends the belief, unless f of them say that they are overloaded. A save that the leader has kept does not narrow the window, and widens it when it ends.
A throttled window opens again once the client has no save left.

The last saves of a copy also failed for being turned away, since few were open by then. A save that has once been one of many now waits for its timeout.

## Cost

A client holds back less in a real overload. In the simulator's trials of G4 and G5, goodput is the same, and no save fails. The wait after G4's burst fell from 3.0 s to 1.5 s, and after G5's pause it rose from 3.8 s to 4.1 s.
The scripts of G4 and G5, with real processes, were run again later, and those files have the results.

A lying leader that answers "turned away" can still hold a client to 16 saves every 2 to 4 s, for 30 s after an overload. [G4c](G4c.md) is open.

By reading, `was_prompt_by_way_of_witnesses` ignores witnesses that turned the update away, so a client may stop holding back too early. That is not mended, and has no test. It may add to [G4b](G4b.md).

## Tests

`a_leader_that_ignores_a_client_cannot_make_a_moments_overload_fail_its_saves` and `slow_saves_that_the_leader_has_room_for_do_not_hold_back_a_later_copy` in `sim/tests/views.rs`.
`the_last_file_of_a_copy_waits_for_members_that_turn_it_away`, `a_client_that_has_no_save_left_open_is_throttled_no_longer` and `a_throttled_window_widens_while_the_leader_keeps_its_saves_however_slow_they_are` in `client/tests/core/updates.rs`. The planted bugs are under `overload-`.
