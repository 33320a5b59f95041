# CN6: the servers dropped what an unfinished `sync` had uploaded

**State:** fixed

**Found by:** a model, testing release 0.3.0.

## How it showed

Ten minutes after a kill, the next sync sent all 90 MB again. On a slow link a folder was never saved.

## Cause

A member took a staged change for a save, and ended its chunks' upload lease. They were collected once the bundle had ended.

## Fix

A staged change gets only a receipt's lease besides. The member remembers each open publication's large content, and ends those uploads' leases when it is published. A pass also [stages nothing until all is uploaded](../read-once-stage-last.md).

## Cost

A member walks bundled content twice. If it restarts in between, or 65,536 later changes are staged, those leases run their 48 hours. Until then it keeps those chunks even if their version is erased, and counts them as unsaved (X4).

## Tests

`an_uploads_lease_ends_when_its_bundle_is_published_and_not_when_it_is_staged`, in `sim/tests/content.rs`.
