# Rights and names

**Decided:** a grant stays a path. Whatever renames or deletes a folder ends the rights to read it first, with consent, or refuses. A move says who gains its files.
**Status:** holds. **Code:** `keel/src/plan/rights.rs` and `keel/src/project/shared_names.rs`.

**The problem.** A link to `paper/` opened whichever folder was called that next ([PR1](bugs/PR1.md), [WB9](bugs/WB9.md)). To a ring a folder is only a prefix, so it knows of no rename.

Only the chosen design was built, so the comparisons are arguments.

| option | verdict |
|---|---|
| The right follows the folder | After a merge it would open the other folder's files too, and their history. A move that was cut short has two folders. A delete still needs another rule. |
| The ring ends a grant when its last file goes | It is the only one that covers S3, syncs and guests. But a guest who deletes her one file would shut herself out. A folder may span rings, of which each sees only its part. Grants are kept by holder, so each delete would need a new index, and a new level. |
| The ring refuses to delete a shared folder's marker | That is local to one ring. But many folders have no marker, and a mount sends its deletes later, where one refusal holds up the rest. |
| Only a warning | The link would still open the next folder. |
| **The client ends the rights, or refuses** | Chosen. It needs no level, and works in a split project. |

**Rights end before the first step.** If they ended afterwards, a killed command would leave them, and a second run would find no folder. The price is that a move which then fails has ended them all the same.

**A right to add stays.** The first sketch ended it too. But `mv -r inbox batch-7` is how a drop box is emptied, and an instrument whose right had ended would save nothing more. It opens no file, so the command only says that it stays.

**Only an owner can end a right,** so a writer is refused. A guest is shown no grant but her own, so her moves are not checked.

**The first look is of any age.** A plan's fresh reads have raised the floor by then. For `rm` of one file there are none, so it can miss a link that another owner has just made. If the look finds a right, the run reads them again, fresh, and stops at one that the question did not name.
