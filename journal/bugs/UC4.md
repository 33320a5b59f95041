# UC4: `sync --delete` deletes nothing on full disks

**State:** open

## How it showed

A model found it while trying the fix of [AG6](AG6.md). With over f members under a quarter of their reserve, a sync whose only changes were deletes exited with 5. `rm -r` works. Release 0.3.0 does the same. This breaks promise P756.

## Cause

From reading: a sync sends its deletes as a bundle, and `Request::adds_a_name` counts every `Stage` and `Publish`.

## Fix

None was written. A staged delete does add its name to the map for a while, and one `Publish` rewrites the nodes of the whole bundle in one block, which is what AG6's fix had to bound. A member would have to weigh the bundle before it admits that request.

## Cost

The owner must use `keel rm -r`, and the message does not say so.

## Tests

`audit/bugs/UC4.sh`, which is expected to fail.
