# Claiming a new folder

**Decided:** a mount makes a file exclusively without asking the ring only under its own lease of a new folder above, in which Keel had nothing when the lease was taken. It holds. The code is in `mount/src/volume/claims.rs`.

## The problem

`tar`, `cp` and Git create each file with `O_EXCL`, one after another. At a round trip each, that is [7 files a second](the-mount.md). So the mount decided such names itself while a folder was new, and two sites could both hold one lock file ([LM5](bugs/LM5.md)).

## The options

Only the last was built.

| option | against it |
|---|---|
| Ask the ring for each file. | 10,000 files would take 24 minutes. |
| Let the ring decide the `mkdir`, by saving the marker. | The loser's `mkdir -p` goes on into the folder, and she cannot tell which names the winner has yet to send. Making her wait is a lease. |
| Lease the top new folder. | Two sites that fill `runs/a` and `runs/b` would wait for each other. |
| Lease each file's own folder. | A round trip for each folder of the archive. |
| Have an exclusive create in a saved folder take its file's lease, so that no rule changes. | It doubles each of those. |
| **Lease the file's own folder, and widen at the second.** | A tree takes at most one round trip for each level, and an archive usually one or two. |

## The rules

- Taking any lease already ended the hold of each new folder that Keel turns out to have. That is the claim's check. Pending removals in the folder are saved first, or `rm -r d; mkdir d` would take its own old files for another site's.
- A site for which the folder is not new creates in Keel. From ruleset 4 that save has the guard `Unleased`, so it waits for the claim. So does a rename to a name that Keel lacks, at any level ([UF7](bugs/UF7.md)).
- A mount that waits for a claim first saves what is under its own ([UF2](bugs/UF2.md)).
- The lease lasts until Keel has each file that was made under it, and each file that was closed before a name left the folder while one of those was unsaved ([UF3](bugs/UF3.md)). So a lock file that never reached Keel still hands its work on.
- It hurries no save. A lock's lease does, which here would end the hold of the archive's next folder.
- `fsync` ends the claims that are no longer needed, so that `sync d && keel mv` works.
- A refusal ends it. Other sites' renames wait for a folder's lease with no limit, and a refusal may last for days. So none is taken behind one ([UF9](bugs/UF9.md)).

## Cost

One round trip for each claim, another in the `fsync` that ends it, and two small updates. No time was measured.
While a claim lasts, other mounts' renames, locks and exclusive creates in that folder wait, and `keel mv` of it or of a folder above fails. That is as long as its files take to upload, and a minute after a kill.
Whoever can have no lease, such as a guest who may only add, waits for a save at each exclusive create.

## What is left

- At level 3 a claim keeps out only other claims and renames. A mount of 0.3.0 neither claims nor has the guard.
- Python's mode `x` and S3's `If-None-Match` have no such guard, so they can win a name that a mount has made and not sent. The mount's file then becomes a conflict's copy.
- The same follows a refusal that comes after the claim, or a lease that lapses.
- Renames in a new folder are still local, even with `RENAME_NOREPLACE`.
- The removal of such a lock file does not wait for changes of folders. That would cost `rm -r` of an unpacked tree a round trip for each folder.
