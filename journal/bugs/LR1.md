# LR1: a bulk delete said "not saved", and deleted

**State:** fixed

## How it showed

A model flooded a gateway on a slow ring, and deleted ten keys a call. Some calls failed with "not saved", though some of their keys were gone. That breaks P160.

## Cause

`DeleteObjects` makes one update for each key. If one fails in a way that an SDK should retry, the whole call fails, and it did so in that key's words. The fair rate (rule L10) made that common, since it sends some updates and gives up others.

## Fix

The call's error keeps its code, and says that some of the objects may have been deleted. It never says "not saved", even if no key was sent. A retry still applies each delete once.

## Other calls of many steps

These were read, and not run. Each of S3's other writes to an object applies one update, and a failure to drop an emptied folder is not reported. `keel rm` and `keel mv` name the files that each failure is about.
Making or deleting a bucket can leave its earlier steps, as the guarantees say of any command of several updates.

## Tests

`a_bulk_delete_that_deleted_an_object_never_says_not_saved`, in `s3/src/api/delete.rs`.
