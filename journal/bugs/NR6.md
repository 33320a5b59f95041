# NR6: a confirmation ended a recovery key in silence

**State:** fixed

## How it showed

A model found it. A restore lost the making of a recovery key. The confirmation dropped it, and nothing said so.

## Cause

The list came from the rings' grants, and left out holders with no right.

## Fix

The lost entries are put back before the list is made, and it names each holder who will be dropped. The command also says if no recovery key is left.

## Cost

The key is still dead, since a confirmation grants nothing. `keel project recovery-key` makes another.

## Tests

`w24_a_private_projects_lost_demotions_are_repeated_and_its_lost_recovery_key_is_named`, in `cli/tests/cluster/lost_names/unconfirmed.rs`.
