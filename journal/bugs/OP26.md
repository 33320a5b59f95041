# OP26: a content folder under `data/cache` was deleted at a start

**State:** fixed

## How it showed

A model, testing the operator's tools, mounted each primary's content disk at `data/cache/keel`.

## Cause

A primary drops its cache at each start, and did so by deleting all below that folder.

## Fix

It deletes only the cache's own packs and tables.

## Cost

None.

## Tests

`a_content_folder_is_not_deleted_with_the_cache`, in the store. The planted bug is `all-below-the-cache-is-deleted`.
