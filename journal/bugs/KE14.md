# KE14: `sync` and `cp -r` flooded their own link, and blamed a healthy cluster

**State:** fixed

## How it showed

`keel sync` of 150 files of 900 kB at 50 Mbit/s sent 452 MB, copied 42 files, and exited with 5.

## Cause

That of [KD7](KD7.md), which also has the fix, its cost and its tests. The same `sync` now copies all 150 files, and sends 143 MB for their 135.
