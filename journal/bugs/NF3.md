# NF3: a confirmation kept an owner whom the keyring had demoted

**State:** fixed

## How it showed

A model found it. A recovery lost a demotion, and the confirming owner put its entry back.

## Cause

The list took rights from the rings alone.

## Fix

An owner whom the keyring shows as a member is listed as a reader.

## Cost

The keyring does not tell a reader from a writer, so one who was left the right to write needs a new `share`, unless the owner who demoted her has run `accept-loss` first.

## Tests

`w24_a_confirmation_keeps_no_owner_whom_a_restored_entry_demotes`, in `client/tests/core/private_projects.rs`.
