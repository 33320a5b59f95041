# Older bytes

**Decided:** a member never frees a file's older bytes while it lacks those of the version that replaced them, unless they were erased. It holds. The rule is F10, and the code is in `machine/src/fallback.rs` and
`chunks/src/reconcile/fallbacks.rs`.

## The problem

A recovery can go on from a state whose latest versions have no bytes anywhere. The older versions then expire as usual. Members copied those out as plain files, on a growing list of occasions: fenced and without a key, fenced and lacking content
([CO29](bugs/CO29.md)), nearly full. Each new bug was a missed occasion ([FS15](bugs/FS15.md)), or a needless one. A restored member copied every replaced file, erased ones too ([FU3](bugs/FU3.md)), and one run left 1,500 such files though nothing was lost ([RC2](bugs/RC2.md)).

The occasions were guesses, because a plain copy is for good and calls the operator. At the end of a transfer nobody knows yet whether the missing bytes will come.

## Options

| option | verdict |
|---|---|
| Copy out after every transfer that lacks content | No: rule R6 makes that ordinary. |
| Spare all garbage of a project that lacks content | No: the bytes have no names, erased ones stay, and a full disk is never emptied. |
| Compare the states at every checkpoint | It would miss nothing, but costs a lookup for each save at peak load. |
| Let the ring stop expiry | The members would have to agree on what their disks lack ([versions without bytes](versions-without-bytes.md)). |
| **Note the older version, and decide again in every pass** | Chosen. A note costs nothing to take back, so it needs no guess about the occasion. |

The notes are in the index. A transfer makes them before its checkpoint, from the leaves that are newer than our state, so its cost follows the absence and not the ring. A pass that finds content missing makes them from the
files' histories. A member that lacks nothing has none, and its passes take no extra step.

A pass came too late for a member that follows by blocks, in a project that keeps no old versions. So the backfill notes what each large save replaces, and forgets it when it has gathered the save. That costs two lookups and two writes to the index
for each large overwrite, which we have not timed. Keeping the earlier state until the backfill fails would be free while all is well, but a sweep or a crash could come first, and a long queue would hold many states.

A lost index lost the notes, so they are copied to a file before each checkpoint, if they have changed. A log of changes would write less, but needs torn ends and compaction. The copy is whole, so a member with millions of notes pays for all of them each time that one changes.

## Erased or expired

The state has no record of an erasure, and a member that copies a state sees no requests. But nothing else removes a version before the project's limits allow. So a note has the time at which its version was replaced.
We first wrote that test against the present limits alone. An owner who lengthens them after a disaster would then have made every expired version look erased, so a note remembers that it has expired.

## What is left

- Bytes that a member loses after it had them are found missing only in a full pass, and the older version may have expired by then ([FS15a](bugs/FS15a.md)).
- A version that is erased when it is due anyway passes for expired ([FU3a](bugs/FU3a.md)).
- A state that cannot be read gives no notes. Nor does a move to another project or ring ([NO8](bugs/NO8.md)).
- A file that was saved again and moved is not covered if a new, whole file has taken its old name, or if the disk is too full to ask for content.
- A full member gains no room from an overwrite, since it cannot take the new bytes. Deletes free it as before.
