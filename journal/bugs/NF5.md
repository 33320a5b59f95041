# NF5: after one `admin confirm`, every later `project restore` locked the members out

**State:** fixed

## How it showed

A model found it. It was the stated price of the fix of [NR9](NR9.md).

## Cause

The ring could not tell a project that was closed during the confirmation from one that closed later.

## Fix

As a confirmed project closes, the confirmation becomes its own. A restored project waits only if it has none.

## Cost

One entry for each project that is removed after a loss.

## Tests

`w24_the_administrators_do_not_confirm_a_project_that_is_restored_later`, in `cli/tests/cluster/lost_names/unconfirmed.rs`.
