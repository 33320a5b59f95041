# CM11: a watch deleted a moved file long before it saved the new name

**State:** fixed

## How it showed

A model, testing the commands, found it. An open file was moved into a new folder, and Keel had it under neither name until `--every` had passed.

## Cause

Deletes waited for copies that had failed, and not for those that were put off.

## Fix

A delete waits for every change that was known when it was first planned. The kernel's notices are read once more after the listing, so a move just before it is known too. Later changes do not count, or a log that never closes would hold deletes for ever.
The delete is then judged together with the names that it waited for.

To match inodes would hold fewer deletes. But the record has no stamp for a file that was open, and a copy followed by `rm` has another inode.

## Cost

While some file is open, a delete comes up to `--every` later, and then the pause of a retry.

## Tests

`sync::watching::a_moved_file_keeps_its_old_name_while_the_new_one_waits_for_its_turn`. Planted: `a-delete-overtakes-an-open-file`.
