# OP8d: a lost ring was stranded if its server's `founding.keel` was overwritten

**State:** fixed

## How it showed

A model found it, fixing [OP8b](OP8b.md). A server that was newer than the backups got the files of the repeated `add`. No recovery brought its project back.

## Cause

A lost ring is restored only on the catalog's proof, and the server looked for that only in its file.

## Fix

At a start, a server also proves the layout from its own checkpoint of the catalog. If that has a ring which a newer file lacks, it adds the proof to the file, and starts over.

## Cost

One listing of the layout at each start.

## Tests

`a_lost_ring_comes_back_though_its_server_was_given_the_recovered_catalogs_file` in `cli/tests/cluster/lost_layout.rs`. Planted: `w21-only-the-file-proves-a-lost-ring`.

## What else was weighed

A second copy of the file would not help a server that has run only an earlier release.
