# Lost bytes

**Decided:** bytes are lost while every server that may have them denies them. A member finds that in each pass, and nothing records it.
**Status:** holds. **Code:** `are_all_holders` in `chunks/src/seats.rs`, `chunks/src/reconcile/fallbacks.rs`, `admin/src/release.rs`, and rule M7.

## The problem

A member knew only that it lacked something. So one version that a restore had left without bytes stopped every drain of its ring ([OP31](bugs/OP31.md)), failed every later recovery ([FR23](bugs/FR23.md)),
and kept its project's erased versions on the disks ([CU3](bugs/CU3.md)). No member of that ring counted for `ok-to-stop` either.

## Options

| option | verdict |
|---|---|
| The ring certifies the loss, on the word of f+1 members | It was the plan. But each member needs the denials of all before it may give its word, and then it has no need of the others'. A record also goes stale: saving the file again brings back the very same chunks, and a leaver may then have the only copy. |
| Members remember a loss, and tell joiners | It would survive the death of a server that had denied the bytes. It goes stale in the same way. |
| A denial by the leaver alone | Enough for a drain, and not for the collector. Two rules. |
| **Denials by all, found anew in each pass** | Chosen. A liar can only keep bytes from counting as lost, by silence, which is how things were. |

**Found anew was not new enough** (UP4). `remove` took the members' last pass, which may be 30 s old, and so removed a server whose disk had just come back with the only copy.
A pass now reports the height at which it began, and a command counts only those above the height that it first saw. That costs each wait one more pass, and `remove` waits twice.
Withdrawing a denial when its server starts again would cost nothing, but a member need not notice a start before the command asks.

**Caches count** (UP1). Status advised erasing a file that a secondary still served. Passes now ask the secondaries last, and need their denials too. A state transfer does not ask them, since it often wants chunks of versions that have just gone.

**The leaver keeps its copy.** We first had the members' heartbeats pass over lost bytes too. But joiners get no fallbacks, so draining the old members would have deleted the last older versions of those files.
Now only the operator's commands pass over them, and they say to salvage the disk first, as they do for saves that were set aside.

**A recovery** has silent servers, so nothing counts as lost in it. Its plan warns unless f+1 survivors have all content, and that warning now excuses the ring. A rerun has no plan, and looks whether f+1 survivors lack content.

## Collecting beside a lost index

| option | verdict |
|---|---|
| Sweep the project once the index is lost | The least code. But if one disk is missing at every member, as after a bad change of their mounts, that would turn an outage into a loss. |
| Spare what was unmarked when the loss was found | It races with the erasures, and needs a durable list. |
| Discard only the chunks that a dropped version names | Built, and taken back. We knew that a dropped version may share chunks with the lost one, and thought it rare. A log that is saved again shares nearly all, and a tester lost one within minutes ([UP5](bugs/UP5.md)). |
| The same, but spare the lost file's own versions | A copy, a move or a rotated log shares chunks under another name. It would only make the loss rarer. |
| The same, but only versions of one chunk | A large file's last chunk can be just such a one. |
| **Take nothing until the index is back, or its version has gone** | Chosen. [CU3](bugs/CU3.md) is open again. The owner ends it by erasing the lost version, which is her word that it will not come back. |

A safe rule needs to know the lost version's chunks without its index. A second copy of each index, on another disk than the packs, would give that.

## What is left

- While any secondary or former member is silent and not removed, nothing counts as lost.
- A ring with lost bytes has no mark, and makes a full pass after each rest of 30 s. The next step is to keep the lost chunks' ids with the mark, and ask only for those.
- A leaver of such a ring keeps its copy until the lost version has expired or been erased.
