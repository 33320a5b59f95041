# FP11: `fs.put` of a folder to `target/` in a list failed

**State:** fixed

## How it showed

A model found it, trying to break the fix of [CL24](CL24.md).

## Cause

The slash was doubled.

## Fix

It is stripped.

## Cost

None.

## Tests

`test_local_links_lead_no_put_or_get_astray`.
