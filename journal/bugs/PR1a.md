# PR1a: a link outlives a folder that a sync has emptied

**State:** open

## How it showed

It is what the fix of [PR1](PR1.md) left. A model renamed a folder with a link on its disk, and ran `sync --delete`. It then gave another folder that name, and synced again. The old link read the new files.

## Cause

A right belongs to a name. Only `mv`, `rm`, the site, a mount and Python look for rights before they give a name up. S3, a sync, a publication, a restore and a guest do not, and no save does.

## Fix

None has been tried. [Rights and names](../rights-and-names.md) has the options.

## Tests

`audit/bugs/PR1a.sh`, which is expected to fail.
