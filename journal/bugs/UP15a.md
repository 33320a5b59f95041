# UP15a: a sync of rewritten files that is refused for quota makes the next upload wait, and exit with 5

**State:** open

## How it showed

It is what the fix of [UP15](UP15.md) left, and the same model found it. 90 MB of files were rewritten at their old sizes, in a quota of 100. The sync uploaded them all before it exited with 6. After more changes the next took a minute, and exited with 5 where 6 is right.

## Cause

A file that shares its start with its old version counts only by the rest, and that is known only once it has been read. So the check before the step cannot refuse it. The refused uploads then count under rule X4 until their receipts end.

## Fix

None has been tried. The pass could add up what each file shares as it reads, and stop at the quota. Or a member could end the leases of an abandoned bundle when their writer needs the room.

## Tests

`audit/bugs/UP15a.sh`, which is expected to fail.
