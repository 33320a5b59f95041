# CL45: a killed mount saved a work item twice, with no word

**State:** fixed

**Found by:** a model, testing the clients.

## How it showed

A mount was killed before a new file's save was answered, in a project that keeps no old versions. A colleague moved the file, and the next mount saved it again.

## Cause

A mount knows its own save by a label, which went with the version.

## Fix

The mount now says that it may have done so, as it does when it saves any change over another's removal. It cannot avoid the save: Keel's state is the same if the save never applied, and a colleague made and removed a file of that name. Dropping it would then lose the only copy.

## Cost

The notice also comes for a name that had been removed before the mount made it again. It does not come in a project that keeps old versions for over a day, even if the mount was stopped for longer than they are kept.

## Tests

`a_killed_mount_says_that_it_may_save_a_file_again_whose_version_is_gone` in `mount/src/tests/conflicts.rs`, with a planted bug.
