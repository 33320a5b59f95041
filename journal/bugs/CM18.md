# CM18: `keel outcome` said "never" for a mistyped project

**State:** fixed

## How it showed

A model, testing the commands, found it. It exited with 3 for an update that had been saved.

## Cause

A missing project has the same exit code as the proof that a request has expired.

## Fix

`outcome` turns a missing project into exit code 2.

## Cost

None.

## Tests

`publishing::a_project_that_is_not_found_is_no_proof_that_an_update_never_applied`.
