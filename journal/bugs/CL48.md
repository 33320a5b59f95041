# CL48: the copy that a mount kept of a colleague's version lacked its labels

**State:** fixed

**Found by:** a model, testing the clients.

## How it showed

The copy had only a mode and a time.

## Cause

The labels were looked for at the copy's own path.

## Fix

They are looked for among the source's last 64 versions, since the overwrite may be saved first.

## Cost

None.

## Tests

`the_copy_of_a_colleagues_version_keeps_its_labels` in `cli/tests/cluster/mounted.rs`, with a planted bug.
