# ND5: a watch commits a marker before an unwatched output, whose mode was set afterwards

**State:** fixed within one ring. Between rings and on a disk it stays, as ND5a.

**Found by:** a model, testing the rules on order and on databases.

## How it showed

`write out; touch done; chmod a-w out` ran while the watch was down. It then sent `done` first.

## Cause

A file without a notice goes by its change time, which `chmod` moves. Within one tick it goes by its size, which ND7 shows to be wrong for a large manifest.

## Fix

[A pass is saved at once](../one-pass-at-once.md), which also ends PU3a, PU3d, PU3e and ND6b. No order of single saves would: `write status.tmp; write out; mv status.tmp status` leaves the same pattern of times, and needs the other order.

## Tests

`sync::order::all_that_one_pass_saves_appears_at_once`, `a_file_that_cannot_be_copied_holds_back_its_pass` and `a_watch_sends_an_output_whose_close_it_has_not_heard_of`. `audit/bugs/ND5a.sh` and `ND7.sh` show what is left.
