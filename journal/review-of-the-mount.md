# A review of the mount

This review is model-made, by a model that wrote none of the mount. It read the crate against promises P100 to P106, and wrote a test for each suspicion.

## What was wrong

| | how it showed | the fix |
|---|---|---|
| 1. A rename replaced a version that the mount had never shown (P103) | Write a draft and rename it, as `sed -i` does, within a second of a colleague's save. Theirs was gone, with no notice. | The rename first saves theirs as a conflict's copy. |
| 2. A write was dropped after a power cut and a kill (P101) | The cut took a save from the log while it was on its way. The user wrote again after the restart, the old save arrived, and the mount was killed. The next mount compared the two runs' revisions, and took the old save for the newer. | The first edit of an inherited change logs a mark. From then on only a save that the log names counts as the change's own. |
| 3. A write could return and be lost at SIGTERM (P101) | A program whose working folder is in the mount goes on calling it after the lazy unmount. Between the removal of the journal and the process's end, its writes went to a deleted log. | Finding nothing pending and refusing later changes are one step. |
| 4. `fsync` and unmounting hung without end | `rm f; echo new > f; sync f` while removals fail. The save waited for the removal, so it made no attempt that could fail. | A removal's failure also answers those who wait behind it. |
| 5. Another user's link led out through one of the user's own (P106) | `theirs -> mine/.ssh`, where `mine -> /home/me`. A download refuses that. | The mount follows the target itself before it gives it out. |
| 6. The kernel kept a link's target after the link had moved (P106) | `a/b/link -> ../../x` stays inside, until `mv a/b b`. | The kernel no longer caches links. Each use of one costs a call, which was not timed. |
| 7. Another account's journal counted as the user's | With `--journals` in a shared folder, a mount could take over a folder that someone else owns and reads. | Only the account's own folders count. |

The tests of 1 to 5 ran on the fake cluster, and failed before their fixes. 6 and 7 were seen with the earlier program on a real mount.

## Choices

- **A rename's conflict.** Giving the renamed file the copy's name would match the other conflicts. But `rename` would then succeed and leave other bytes under the name, which would mislead Git. `ESTALE` would only make the kernel look again and replace the file all the same.
- **The mark of 2** is an attempt with the run 0, among those in doubt. So the log's format is unchanged, and the mark goes just when no older save can apply any more.
- **`keel pending --copy-to`** reads only the journal, since it is needed when Keel gives nothing. A file that was changed in place cannot be whole, so it goes in a folder of its own. The manual used to say "copy the file out and remove it", which for a saved file removes it for everyone.

## What stays open

- A link is judged when it is read, and the kernel follows it a moment later. A colleague who swaps a folder on its way for a link at that moment can still lead it to one of the user's own links. That was [KR51](bugs/KR51.md), which is now fixed.
- An editor that has closed a file saves over a colleague's later version. No file system can tell that from a meant overwrite, so the manual now says it.
- The log's parser has no fuzz target. Its input is the account's own, and each frame has a checksum.

## The author's changed tests

- **`fsx` in rounds** is as strict: a failing round ends the script.
- **The rarer syncs and the 20,000 operations on the large file** are a lighter load, chosen for disk space and not after a wrong answer. So the hour covers a file of 256 KiB, and saves in parts get only those operations. The script also stopped dropping the large file's cached pages when the small file's time was up. It now goes on until both have ended.
- **P105** first said that no lookup goes backward, and now says that no open and no listing does. The kernel answers `stat` from its cache, so the first was never true of a real mount. The test still checks every lookup.

## What held

SQLite with both kinds of journal, `git gc`, `sed -i`, odd names, the move of a folder with an open file, a full quota, and two mounts of one profile all worked on a demo cluster.
A reading of rules Y1, Y2 and T6 and their code found nothing. T6's mark needs no ruleset, since the first format has no eras, and publishing refuses what was staged in an earlier era.
