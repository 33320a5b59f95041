# Older bytes

**Decided:** a member frees an expired version only once it has every file's latest bytes, and an erased one at once. It holds. The rule is F10, and the code is in `proof/src/state/expired.rs` and
`chunks/src/reconcile/{expiries,wholeness,fallbacks}.rs`.

## The problem

A recovery can go on from a state whose latest versions have no bytes anywhere. The older versions then expire as usual. Two designs failed before this one.

**Copying them out on a list of occasions.** Each new bug was a missed occasion ([CO29](bugs/CO29.md), [FS15](bugs/FS15.md)) or a needless one ([FU3](bugs/FU3.md), [RC2](bugs/RC2.md)).

**Noting the version that a missing one replaced.** Three places made notes: the backfill, a copy of a state, and a pass that found content missing. Each had to know what replaced what, and users replace files in many ways.
It missed `mv tmp f`, `rm` and a new save, and a publication ([NF2](bugs/NF2.md)), a move to another project ([NO8](bugs/NO8.md)), and bytes that were lost later ([FS15a](bugs/FS15a.md)). It guessed an erasure from the project's limits, and guessed wrongly twice ([NO7](bugs/NO7.md), [FU3a](bugs/FU3a.md)).

## Options

| option | verdict |
|---|---|
| Sweep nothing while anything is missing | No notes at all. But the bytes have no names, a private file's cannot be decrypted, erased ones stay, and one lost file stops collection for good. |
| Keep the last whole state as a second root | It misses a version that came and went since, and holds the state's old nodes for as long as a file is lost. |
| Note what expires only while something is missing | Free when all is well. But a member learns that it lacks something only afterwards, which is FS15a. |
| Compare states at each checkpoint | Safe against crashes by its place. But with `--keep-for 2s` a version comes and goes between two checkpoints. |
| Have execution list what it drops | No comparison. But a copied state needs one anyway, so there would be two ways. |
| Let the ring stop expiry | The members would have to agree on what their disks lack ([versions without bytes](versions-without-bytes.md)). |
| **Note everything that expires, and let a pass that lacks nothing forget it** | Chosen. Making a note needs no judgement, and ending one needs only two times. |

## Finding what has expired

The ring's total of released bytes says whether a state has dropped anything, so a ring that drops nothing pays one lookup for each final state, and a large overwrite no longer pays two writes. Otherwise another thread walks the old map, and skips each subtree that the new one has.
The nodes' serial numbers would tell which are new, but only after loading all sixteen children of each. So the walk looks up a changed node's first and last key in the new map, and compares hashes.

We first took a chunks part's events for all that there was. But a member that catches up by blocks after a start tells it of none, and nor does the replay of the log. So it is told of held states too, and begins from the checkpoints.

A note costs one write to the index and one removal. The pass that frees the version has walked eight others for it. We have not timed a ring that drops a version with every save. The copy of the notes in a file was rewritten whole at each change, which was fine for a few. It is now appended to.

## When a note ends

| bound | why |
|---|---|
| Every ring on the server is checked up to the time of the expiry. | A move between rings is a copy and a delete, and nothing says where to. A ring with no quorum therefore holds back the server's collection. |
| No missing latest version is as new as the note's. | A save cannot replace a later one. Without this, one lost file would keep all that ever expires. With it, the cost is at most what the server held at that time, and ends when that file is saved again or deleted. |
| On a nearly full disk, only if its own file's latest is missing. | A full member lacks content because it is full, and deleting files must free it. |

Our first lower bound was the oldest missing latest version. That is wrong: if versions 2 and 3 are both missing, version 1 expired before version 3 was saved.
A ring that lacks anything, even an old or a staged version, is checked only up to its last pass, since a rollback or a publication may make that a file's latest.

## Erased or expired

Ruleset 3 keeps 16 bytes for each file with an erased version: the newest such number, and a bit for each of the 63 below it. All that are older count as erased, so no erasure is forgotten. A record for each erased version would grow without limit under S3's deletes. The record counts against no quota, but there is at most one for a name, which does.

## What is left

- A move to a ring on other servers ([NO8a](bugs/NO8a.md)).
- A nearly full disk gives up the fallback of a file that was renamed or deleted. It gains no room from an overwrite, since it cannot take the new bytes.
- An erasure takes with it the fallbacks of that file that are 64 versions older. Before ruleset 3, an erased version passes for an expired one.
- An owner cannot erase a version that has expired, and so cannot end its fallback but by erasing the project.
- A state that cannot be read gives no notes. Nor does a version that comes and goes within one event, which the member has then not begun to gather.
- A copy's notes are stored before its checkpoint. Those of blocks are made by another part, and a crash in the moment after a checkpoint could lose the last few. The next step is to have a checkpoint wait for `Expiries::noted`.
- Damage that nobody has found yet counts as whole.
