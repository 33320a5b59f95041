# FP2: `fs.get` of two lists left its folder through a link

**State:** fixed

## How it showed

A model found it, trying to break the fix of [CL28](CL28.md).

## Cause

That fix entered folders in lists, which the guard passed over.

## Fix

The guard covers every path that the caller did not name itself.

## Cost

None.

## Tests

`test_local_links_lead_no_put_or_get_astray`.
