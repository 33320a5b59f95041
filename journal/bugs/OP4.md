# OP4: content folders hid a nearly full disk

**State:** fixed

## How it showed

A model, testing the operator's tools, filled the disk of `data` to 89%, on a server whose content was elsewhere.

## Cause

One figure, for all content disks together, served both admission and monitoring.

## Fix

A server also reports its fullest disk. `status`, `doctor` and the metrics show that.

## Cost

None.

## Tests

`each_disk_is_judged_by_itself`, in the store.
