# PU1a: after a power cut, a mount saved a marker whose output was lost

**State:** fixed

## Cause

Each change went back to its own last whole state, and an empty file is always whole. Only later removals were given up.

## Fix

Nothing that came after the first lost close takes effect (`journal/power_cut.rs`). Each later change goes back to its last close before that one. If it has bytes of its own, they are saved as a conflict's copy.

| option | verdict |
|---|---|
| Drop all that came later, as a file system's journal does | One bad sector in a long outage's backlog would discard the rest. |
| Hold it until the user writes the file again | An unattended mount would save nothing more, and by [ND4](ND4.md) a new state does not free the line. |
| Keep later bytes under other names | **Built.** Nothing is lost, and nothing waits. |

## Cost

If the lost file had reached Keel and the log had not noted it, later files get needless copies. Empty files, links, empty folders and modes that came later are given up, each with a notice.

## Tests

The mount's `a_marker_waits_if_a_power_cut_takes_the_bytes_of_its_result` and `the_bytes_that_follow_a_lost_file_are_kept_under_another_name`.
