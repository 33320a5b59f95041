# UC3a: `rm -r` of files with long paths uses up the one small disk that is nearly full

**State:** open

## How it showed

It is what the fix of [UC3](UC3.md) left. One member of four had 6 MB free on a disk of 160 MB. The delete succeeded, but that member's log grew from 0.9 to 5.5 MB, its disk reached 0, and its server stopped. In two more runs its nodes grew by 5.6 MB instead, with the same end. The server also stopped in both runs without that fix. It has not been shown with the full reserve of 2 GiB. This breaks promises P42 and P756.

## Cause

Only partly traced. A leader with room does not slow down for one member. Rule X3 charges a block of deletes for its nodes, and not for its records in the log. A member that falls behind must copy a state that does not fit, which is [KC2c](KC2c.md). Why its nodes passed the last margin is not known.

## Fix

None was written. A charge for the log would keep the server running, but behind its ring all the same.

## Cost

The member's rings have no fault to spare until someone adds room. Nothing is lost.

## Tests

`audit/bugs/UC3a.sh`, which is expected to fail.
