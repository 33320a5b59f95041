# FP3: `fs.put("link/../f")` saved another file

**State:** fixed

## How it showed

A model found it, trying to break the fix of [CL24](CL24.md).

## Cause

`abspath` removes `link/..` as text.

## Fix

The path keeps its `..`.

## Cost

None.

## Tests

`test_local_links_lead_no_put_or_get_astray`.
