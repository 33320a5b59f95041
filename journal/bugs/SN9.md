# SN9: under a limit on versions, a `restore --at --delete` that was cut short could never be completed

**State:** fixed

## How it showed

A model, testing snapshots and restores, found it. It is [CM17](CM17.md).

## Cause

As CM17.

## Fix

As CM17.

## Cost

As CM17.

## Tests

`folders::copies::a_restore_goes_on_after_it_has_pushed_out_the_versions_that_it_brought_back`.
