# CU3: one lost file keeps a project's erased versions

**State:** open

## How it showed

A model removed the packs of one 8 MB file from all four members, and then erased 40 versions of another file in that project. Their bytes were still in the packs 70 s later.

## Cause

This comes from reading the code. A version whose index is lost cannot be walked, so nothing says which chunks are its own. The sweep then leaves out the whole project (`Pass::unwalked`), lest it discard chunks that could be used again once the index is restored.

## Why it is not fixed

Sweeping all the same would turn a loss that a backup can mend into a larger one. Chunks are shared within a project, so even an erased version's own chunks may be the lost file's too.
A fix must choose between the two promises. Erasing the lost version should let the sweep go on, but nobody has tried that.

## Tests

`audit/bugs/CU3.sh` is expected to fail.
