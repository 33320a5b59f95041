# NR3: an owner's `ls` forked the keyring of an unconfirmed project

**State:** fixed

## How it showed

A model found it. A restore lost the new key after a revocation. A second owner listed the project, and all who had seen the lost key were shut out.

## Cause

His review made a new key in the lost one's place.

## Fix

No review changes the keyring of an unconfirmed project. Nothing is encrypted there, and the confirmation drops revoked members.

## Cost

One more read before a review changes anything.

## Tests

`w26_no_review_changes_the_keyring_of_an_unconfirmed_project`, in `client/tests/core/private_projects.rs`.
