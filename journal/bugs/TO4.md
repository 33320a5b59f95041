# TO4: a project whose founding a ring had lost refused its own owner

**State:** fixed

## How it showed

A model found it, testing the runbook. The catalog kept the name, and no message said that `project create` was the cure.

## Cause

Only a creation imported the catalog's record into the ring.

## Fix

`accept-loss` imports it for each project that the profile knows and its user created, and says so. A private one then gets its keyring back, as after any loss.

## Cost

A read for each such project. Only its creator's `accept-loss` does it, and until then the messages are as they were.

## Tests

`accepting_a_loss_founds_again_a_project_that_only_the_catalog_has`, in `cli/tests/cluster/lost_names.rs`.
