# PU3b: in a watch, a marker passed a file in conflict

**State:** fixed

## Cause

Only an error that time or room cures held later changes back.

## Fix

Every closed file whose bytes have not arrived does. See [order and databases in every copy](../order-in-every-copy.md).

## Cost

One conflict stops all later files until a person acts. The watch says so, and reports its lag.

## Tests

`a_conflict_holds_back_later_files_and_a_doubt_only_its_own`, `a_download_keeps_local_work_and_stays_in_its_folder` and `a_watch_lets_nothing_pass_a_file_whose_name_cannot_be_stored`.
