# CO3: a reader whose right or version ended during a download was told that the bytes were lost

**State:** fixed

**Found by:** a model, testing the commands.

## How it showed

`keel cat` exited with 7 after `keel unshare`, and likewise when the version expired and its chunks were dropped.

## Cause

That of [MT18](MT18.md). Nothing read the right or the version again.

## Fix

MT18's fix proves a denial. A download also looks for its content in the file's history, fresh, before it reports a loss. If no kept version has it, the error says that it is no longer kept.

"Not found" was weighed for that: a reader such as zarr would fill in zeros.

## Cost

A read of the history, only after a download has failed.

## Tests

MT18's test. Planted bug: `expired-bytes-are-called-lost`.
