# UO5: balancing never replaced a dead server beside a growing HDF5 file

**State:** fixed

## How it showed

A model found it while trying the fix of [AD2](AD2.md). A file of 24 MB, whose header changed at each append, was synced 30 times. The ring's size was given as 729 MB, so a spare with 1 GB seemed to lack the room. The dead server had used 73 MB. This broke promise P90.

## Cause

The ledgers count once only a start that versions share, and these share everything else.

## Fix

A member that lacks no content reports at most the length of all its packs. The store keeps that sum as it writes.

## Cost

This is a bound, and not the ring's true size. On a server with several rings of such files, each ring can count as much as all the server's content. A true size needs a total for each range of projects, which the store lacks.

## Tests

`a_rings_size_is_no_more_than_its_members_store` in `cli/tests/cluster/balancing.rs`.
