# KH20j: rounding keeps a split project from the last bytes of its limit

**State:** fixed, by [a recount](../dividing-a-quota.md). What follows is about the rules before that.

## How it showed

By reading, and then with real servers. A project with a quota of 1,001 bytes was split. A save of 1,001 bytes then failed after 22 s with exit code 5, and said that no room could be brought from the other rings.

## Cause

Shares were rounded down in two places: where a command divides a limit among the rings (`divide_quota` in `client/src/handle/settings.rs`), and where the halves of a split divide their parent's share (rule W13).
The bytes that were left belonged to no ring. The client saw that the project had the room, and kept looking for it.

## Fix

A command now gives those bytes to the first rings, so its shares add up to the limit. If the project is over the limit, no ring gets more than it holds. Setting the same quota again mended the case above.

A split still loses a byte when the room is odd, or when there is none. No fix of that was tried. One half would have to round up, which changes how stored blocks execute, and so needs a new format of the data folder.

## Cost

None. What remains errs on the safe side: the project never exceeds its limit by it.

## Tests

`the_parts_of_a_quota_add_up_to_it` in the client, with the planted bug `w14-division-loses-its-remainder`, and `a_save_fits_exactly_under_limits_that_do_not_divide_evenly_among_the_rings` in `cli/tests/cluster/settings.rs`.
`the_halves_of_a_project_have_all_of_its_quota_between_them` in `execution/tests/execution/splits.rs` is expected to fail.
