# WN4: S3 and the web site created private projects with no recovery key

**State:** fixed

## How it showed

A model, reading the manual for warnings that admit harm, found it. Under `private-by-default`, `aws s3 mb` made a project whose only key was in one profile, and nothing told its user.

## Cause

Neither can hand over a file, or print a warning.

## Fix

Both refuse, and name the command that makes a recovery key. The rule is `Handle::why_only_the_command_creates`. A private project whose creation was cut short is still finished.

## Cost

In such a cluster, a tool can no longer create its own bucket. P267 still holds: no new project is plain.

## Tests

`a_cluster_can_make_new_projects_private` and `the_site_creates_no_project_that_would_be_private_without_a_recovery_key`. Planted: `s3-ignores-private-by-default`.

## What else was weighed

A recovery key that the gateway writes into the profile. It would be lost with that profile.
