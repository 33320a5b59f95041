# LB4: a move between rings took a file from under its lock

**State:** fixed. A model found it.

Such a move is a copy and a delete, and only `Op::Move` looked for leases. The delete now has the guard `Unleased`, and the plan reads each source's leases first, so that no copy is left behind. A mount's rename gives `EBUSY` before `EXDEV`.

A lock that is taken after `EXDEV`, while `mv` copies, does not stop `mv`'s removal. The holder's later writes are then saved under the old name.

Tests: `a_lease_keeps_out_the_delete_that_ends_a_move_between_rings`, `another_site_is_not_told_to_copy_a_locked_file_across_a_split`, and `a_lock_is_no_file_and_brings_an_open_file_up_to_date_and_keeps_every_move_out`.
