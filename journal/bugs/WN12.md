# WN12: only users who had seen a dropped save were told of the loss

**State:** fixed. A model found it, reading the manual's warnings.

## How it showed

A recovery dropped a confirmed save. Nothing that another owner could run said so.

## Cause

A loss was reported only where it contradicted the user's own floor.

## Fix

`keel project show` lists each recovery that may have lost the project's saves, with its period. The ring's epoch changes prove those, so nothing new is stored.

## What else was tried

The client's own chains came first. They begin at the last announced epoch, so a user who had not read the ring saw no recovery.

## Cost

For a project whose ring has been recovered, the command asks every primary, and waits for a silent one.

## Tests

`a_restore_brings_back_no_dismissed_manager_and_no_used_invitation_and_tells_every_member` in `cli/tests/cluster/lost_layout.rs`.
