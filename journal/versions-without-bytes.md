# Versions without bytes

**The problem (KR21).** When all of a ring's primaries are restored from backups, the recovery goes on from the newest certified state, which a secondary may be alone in having.
A secondary keeps the map, and only caches content. So the ring can list versions whose bytes nobody has. Reading one said so. But `sync` and `verify --local` compare
hashes, read nothing, and called such a file saved. A model's check of the promises found that, and two tests showed it.

The first repair had only stopped `sync` from unlinking a local file for a version whose *number* was of an earlier era. That was the wrong test: a move gives the same
content a number of the new era.

## Options

| option | cost | verdict |
|---|---|---|
| The recovery drops the versions that have no bytes | A server that has them may still come back, and members would have to agree on what their disks lack. | no: it deletes what may be saved |
| Members vote a list of lost contents into the state | a new op, a list with no bound, and a way to take entries off again | no |
| Trust no version in a ring that was ever recovered | Every `verify` asks about every file, for ever. No change of format. | no: one bad day slows all later ones |
| `mv` checks the bytes first | no change of format, but it rests on every writer's client, and S3's rollback needs the same | no |
| **The ring marks a version whose content it took from an earlier era** | one bit, written only after a recovery, so no stored byte or root changes | chosen: rule T6 |

## Asking for the bytes

My first guess was to fetch them. That is slow for terabytes, it takes a read's whole patience (30 s) to learn that a chunk is lost, and a secondary's cache can answer for
bytes that no member keeps. Receipts are better on each count: the members look at their own disks, nothing crosses the network, a quorum that lacks the content says so
within a second, and members that lack it fetch it from those that do not. Only writers get receipts, so a reader's `verify` still fetches.

A sync notes the era of the answer in its record, and so asks once for each file and recovery. A sync *from* Keel never asks: it keeps the local file that it replaces.

A third fault turned up while I wrote the test. Comparing a local file with a large version reads that version's index, which is lost too, so the sync failed in place of saving
the file again. It now compares the root.

## What is left

An S3 tool that syncs by ETag still skips such a file, since a listing cannot ask about bytes. The runbook says so.
