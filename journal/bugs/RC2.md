# RC2: a folder that a member was killed in stayed `.unfinished` for good

**State:** fixed. A model found it, running rings of seven against an independent record.

## Cause

Only the same order, given again, finished a folder. After the restart the member had nothing to set aside, so nothing looked at the folder. `keel status` counted it, and the runbook said to wait for it.

## Fix

A start removes every unfinished folder. The store sets versions aside before it stores the next checkpoint ([CO40](CO40.md)), so the state and its chunks are still there, and what is really dropped is copied again.

Since [rule F10](../older-bytes.md), the finder's member makes no such folder at all. So we killed one that was setting aside 1,500 saves which a recovery had dropped. After its restart it had all of them, and no unfinished folder.

## What else was weighed

- **Finishing the folder from a record of the order.** The old state's nodes would have to outlast a start, and the order may no longer be due.
- **Keeping what it has.** Its list may be cut anywhere, and a private project's keys are written last. A later copy would pass over the listed versions, which nobody could then decrypt.

A secondary forgets the versions since its last checkpoint when it is killed, and now also the cached bytes of those that it had begun to copy.

## Tests

`a_start_removes_an_unfinished_folder_and_no_other` in `store/tests/store/set_aside.rs`.
