# KC3: a leaver that had restarted denied the chunks that it was keeping

**State:** fixed

## How it showed

A file's only honest copy was on a leaver. After a restart it answered `Lack` for ever, so the members never got the file.

## Cause

The chunks part served only the rings of which it had a snapshot, and a former member gets none after a start.

## Fix

A primary's request for a chunk is answered from the disk, whatever is known of the ring. Members also ask every former member that is still in the cluster. They used to stop asking one after two days, if another had left since.

## Cost

A search for a chunk that nobody has asks more servers before it gives up.

## Tests

In `sim/tests/seats/leavers.rs`: `a_leaver_gives_a_recent_file_to_its_successors_after_a_restart`. The planted bug is `leaver-denies-its-chunks-after-a-restart`.
