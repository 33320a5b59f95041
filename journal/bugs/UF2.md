# UF2: two mounts that made one new folder waited for each other, for up to a minute

**State:** fixed. A model found it, and no release had it.

## How it showed

Two sites ran `mkdir -p out/$SITE; cp data out/$SITE/; cp data out/$SITE.done`. Both second copies hung, for 7 to 62 s.

## Cause

Each had [claimed](../claiming-a-new-folder.md) its own folder, and wanted `out/`. Each try restarted the hold of `out/`, which kept its own files unsent, so the claim that the other waited for never ended.

## Fix

A mount that meets another's claim saves all that is under its own before it waits. That also ends a circle between unrelated folders.
Leaving the name to Keel at once would be simpler, but at level 3 that save has no guard, and would pass the other's claim.

## Cost

The rest of that tree is no longer new, so each exclusive create in it waits for a save.

## Tests

`sites_that_have_claims_do_not_wait_for_each_other_to_widen_them`.
