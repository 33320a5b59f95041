# CN4: Python's `put`, `get` and `cat` of a folder fail on a narrow link

**State:** open

## How it showed

A model found it. With 120 files of 900 kB at 20 Mbit/s, `get` raised `Unavailable` after 10 s, and `put` raised `Incomplete` after 31 s with half of the folder saved. `keel cp -r` takes 45 s each way. It breaks P24 and P31.

## Cause

`_together` and `_transfer` in `python/keel/filesystem.py` begin 1,280 or 128 calls at once, and each one's timeout runs while it queues behind the others. The command's `Pace` prevents that, and Python does not use it. The mount begins too much as well, but retries: 1,000 files of 60 kB took 240 s, against 52 s for `cp -r`.

## Fix

None has been tried. The client library should admit content by one paced window, and start a request's timeout when it is admitted.

## Tests

`audit/bugs/CN4.sh`, which is expected to fail.
