# SZ1: a first sync takes gigabytes of memory

**State:** fixed between a disk and Keel. What is left is SZ1a.

## How it showed

`lab/size.sh` stopped a download of five million files after 100 s, at 2.9 GB.

## Cause

One plan held every name.

## Fix

[A sync in steps](../a-sync-in-steps.md).

## Cost

A conflict in a large sync holds back its own step and the later ones, and no longer the earlier ones. The profile's disk holds the queue meanwhile, at about 300 bytes a file.

## Tests

`sync::steps`, with steps of five names. The memory shows in the row `listing` of `lab/size.sh`, and SZ1a in `unstreamed`.
