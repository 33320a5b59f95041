# WB8: a deleted folder cannot be restored unless the quota has room for it twice

**State:** open

## How it showed

A model found it, in a browser. It deleted 6 GB in a project of 10, and a restore brought back two thirds and filled the project. Since [PR2](PR2.md) such a restore is refused whole. But the files are kept and cannot be restored, and the site can neither raise the quota nor erase old versions.

## Cause

A restored or moved file counts again while its old version is kept.

## Fix

None has been tried for the rest. To count the bytes once takes a new level.

## Tests

`audit/bugs/WB8.sh`, which is expected to fail. It uses the command, whose plan the site shares.
