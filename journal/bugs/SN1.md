# SN1: `publish` could not remove a file from a private project

**State:** fixed

## How it showed

A model found it, testing private projects. A second publication of a folder that had lost a file exited with 2, and said that it would send plain text.

## Cause

A staged delete has empty metadata, and the check before signing demanded that all metadata be sealed.

## Fix

A staged delete with no metadata passes, as a plain delete does.

## Cost

None.

## Tests

`a_publication_removes_a_file_from_a_private_project` in `cli/tests/cluster/publishing.rs`.
