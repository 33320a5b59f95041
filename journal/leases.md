# Leases

**Decided:** a mount's lock is a lease that the ring keeps (rule X12). The ring checks it on every move, and on its holder's saves of the locked file.
**Status:** holds.
**Code:** `proof/src/{files/lease,state/leases}.rs`, `execution/src/leases.rs`, `mount/src/volume/{leases,locks}.rs`.

## The problem

A lease was an empty file in `.keel-locks`. Each of five interfaces had to hide it, each name counted against the quota for good, and a split project's locks all rested on its first ring (CL46).
Exclusion was a protocol of the mounts: save your own, then look for rivals. It needed shares, 256 leases for moving, and a rule for who gives way. `keel mv` knew none of it. A holder that had lapsed could still save first, so that the new holder got the conflict.

## Options

These were weighed by reading, and only the chosen ones were built.

| question | options | chosen |
|---|---|---|
| What becomes of a lapsed lease | Drop it at once, as grants are; keep it until a rival passes it | Keep it, for a day. Otherwise every outage of a minute, and every laptop's sleep, would lose every lock, though nobody else had wanted it. |
| A request that is held up | A condition on a version; a rising number | The number. It needs no read. An old *end* or *renew* cannot undo a later *take*. |
| An old *take* that arrives after the *end* | A tombstone in the ring; the mount ends it again | The mount, each second for a request's lifetime, and only after a lost answer. Tombstones would count against the limit, and no rival could pass one. The test with lost answers found this case. |
| A shared lock that becomes exclusive | One entry that changes its kind; two entries | Two. Each is given up only after its own saves, with no further rule. |
| A split | Shed leases by path; keep them in both halves | Keep them. A folder's lease must stay in both. Each half ignores those that do not bear on its range. |
| A locked file's rename | The ring carries the lease along; the mount takes the new name's first | The mount. That code was there, and also covers a folder that was never saved. |
| Whose saves are checked | Everybody's; the holder's | The holder's. Locks are advisory, and `9> lock` truncates a file before its turn. |
| An era in each lease | Yes; no | No. A lost lease fails its next renewal, and one that a recovery brings back lapses. |

**The work is bounded.** A project has at most 65,536 leases in a ring. A move in a project with none costs one lookup. A search passes at most 4,096, and each step counts towards its batch's weight.

**No round after the grant.** In one ring, the certificate has raised the floor past all that the last holder saved. In several, the mount notes the time, and the next read waits for a round that began later. An exclusive create does the same, so a lock file needs no `--fresh`.

## A lock brings its file up to date

Another's save makes a new inode, so a program that keeps a log or a database open had `ESTALE` for good ([PU7](bugs/PU7.md)). Now the old inode takes the new version, and the name. Three things had to be right:

- **Nobody may see a mixture.** If another descriptor only reads the inode, or has a lock on it, the lock still fails.
- **The kernel appends at the size that it has,** and does not ask again after `inval_inode`. A `store` of the last byte raises that size. Nothing lowers it, so a file that was opened to append and has shrunk still fails. I first stored no bytes, which the kernel ignores: appends then overwrote the other site's lines, and only the test with a real kernel showed it. So such a file now refuses an append at any other place than its end.
- **The writer's basis is now current,** or its next write at offset 0 would leave a conflict's copy.

## What a lease guards

At first it guarded the saves of the locked inode, in memory. That lost SQLite's commits ([LB1](bugs/LB1.md)).

| question | options | chosen |
|---|---|---|
| Which files | All that the mount writes while it has a lost lock; each name that begins with the locked one; `NAME-wal` and `NAME-journal` | The two logs. Any other file's version already keeps both sides' bytes, and a wider rule would turn unrelated output into conflicts' copies. A log does harm just by being there. |
| Removals | Leave them; guard them | Guard them. A holder that wakes and closes would remove the next one's live log by its name. |
| After a kill | The next mount's lease; the one in the journal | The journal's, with its holder, since a restart of the machine changes the holder. |
| A lease that is taken again | A number in the guard; settle first | Settle first. A take saves all that rests on the earlier lease, and waits while a lost lock lasts here. The ring needs no change. |
| A split between a database and its log | Refuse; renew, then save with no guard | Renew. Only a save that is held up for a minute can then pass. |

## Mappings

The kernel tells of a changed page only when it writes that back, so a file looked unchanged though it was not ([LB6](bugs/LB6.md)). `inval_inode` is the only way to ask, and it also drops the clean pages. So the mount asks just twice: before it gives a lease up, and before a lock gives a file other bytes.
Asking at each unlock would write SQLite's 32 KiB `-shm` to the journal several times in a transaction. A page that is changed between that question and the kernel's refresh is refused, since it has the old version's bytes around the new ones.

## Three rules after a second try at breaking them

| rule | ends | weighed against it |
|---|---|---|
| **A lock is of a name.** Whatever changes or moves that name here rests on its lease, whichever inode has it. | [LG1](bugs/LG1.md), [LG6](bugs/LG6.md) | Letting a locked inode keep its name through any save. Programs here would not see the next holder's bytes. |
| **Under a lock, a save that changes no byte is no rival.** The write is made on top of it, as if it had come first. | [LG3](bugs/LG3.md), [MO5](bugs/MO5.md), [MO6](bugs/MO6.md) | Doing so for every write, which was built too. It also mends `touch log; flock lock ...`, where the lock is another file's. But it narrowed P103 for everyone: a colleague's time or labels went with no word. No exception at all would let a `touch` take SQLite's checkpoint, against P553. |
| **A lease covers all that it stands for.** It ends only with every closed file saved, and a folder's move takes it before its first request. | [LG2](bugs/LG2.md), [LG4](bugs/LG4.md), [LG5](bugs/LG5.md), [MO7](bugs/MO7.md), [MO8](bugs/MO8.md) | See those pages. |

[LG7](bugs/LG7.md) and [LG8](bugs/LG8.md) are of shared locks, which take no lease.

## What is left

- Two moves of one user share a holder, so the first to end may end the other's lease of the same folder. The other then stops ([MO8](bugs/MO8.md)).
- A move of a log alone, by its name or a pattern, is not refused under its database's lock.
- A *take* that is held up for over a minute can bring back a lease that a rival has passed and ended meanwhile. The holder's renewal then succeeds. Its saves still name their versions, so no bytes are lost. A renewal that names the number of its take would end that.
- The limit is the project's, so one writer or guest can use it up. Hers stay for a day after she is revoked.
- An unlock waits for its last save's answer before it ends the lease. It could follow that save by X6.
- A mapped file other than the locked one is like any open file: it needs `msync` before the unlock.
- A mount that is killed while it waits in `inval_inode` for a page may hang until `umount -f`. That is by reading; nobody has seen it.
