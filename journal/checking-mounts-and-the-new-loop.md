# Checking mounts, snapshots and the new loop

In one day the server's loop, fresh reads, the store of content and uploads were replaced, and mounts, snapshots, publishing and watching were added.
A model that wrote none of that checked the promises, on a 32-core machine whose load from other work was 40 to 330. No run lost a save or gave a wrong answer to a read.

## The runs

| commit | seeds | runs | result |
|---|---|---|---|
| b7f07a89 | 4201 to 4207 | `disaster --rough` at f = 1 and 2, two liars, `harsh`, a dropped save, the upgrade from 59e05953, `features.py` | held, but P68 went unchecked: the copy of the verifier lacked a file |
| d2d2150c | 4300 | the lab at a tenth of the peak, with a lost site beside a liar and six lying caches | held for 24,768 saves. One read timed out. |
| d2d2150c | 4400 to 4412, 4500 | `gentle`, `--ages`, `scarce.py`, the upgrade, `features.py` twice, four probes, the lab's power cut | findings 2, 3, 5 and 6 |
| 9b3b1e7a | 4601 to 4607 | as the first, with the new uploads | held |
| 40fb9c10 | 4700 | `large_uploads`, `hostile_servers`, a power cut of the whole lab at a tenth of the peak | held |
| 05ce3365 | 4412, 4800 to 4815, 4900 | `--ages`, `floods`, `syncfail`, `rewipe`, `features.py` twice, the lab's kills at a quarter of the peak twice | findings 4 and 5 |
| be6ff166 | 5000 to 5012 | as the first, with `--ages` and the lab's lost site | finding 7; the other eight held |

## Findings

1. **The recorder could start no server,** since the lab had gained a required setting. Fixed.
2. **A save that had applied exited with 1** (P28, P69). A command whose clock was a day ahead of the file system's removed other commands' drafts in the profile.
   A writer now writes its draft again. Ageing drafts by the file system's clock would not have covered a writer that is paused.
3. **The probe of P52 never reached its checks.** It put every disk back with no reboot, so the tallies stopped all voting, as they should. It now reboots. Nobody else has checked that change.
4. **Open: a ring saved nothing for 15 s after its leader was wiped** (P24; `rewipe`, seed 4813). The machine had 430 runnable threads, but other rings of that cluster saved.
   The three other members complained within 2.4 s, and their complaints overlapped only 5 s later. The guess, which is untested, is that rules L7 and L10 let a complaint lapse. In the same run, overloaded members turned one save away.
5. **Open: overload.** At a quarter of the peak the lab got 3 to 5 cores, and its own load ran 2 to 9 s late. Saves got no answer (P31): 35,665 in one run, and 4,202 in the other.
   In the second, a wiped member regained 8 of its 14 seats only after the load had ended, and lacked two when the run stopped. At a load of 300, a preload fell from 643 saves a second to 10, and failed.
6. **Not a bug:** `scarce.py` reported P40 for a server that stopped, with the right message, on a disk that had been filled. Its end was noticed just as the recorder's allowance of 0.6 s ran out. The allowance is unchanged.
7. **Open: a server that had left a ring stayed unhealthy** (KR63; P35; `harsh --wan 0 --bulk 300 --ages`, seed 5012). Two days were skipped just after its handover. For the next 100 s it kept the ring at the
   height at which it had left, and its `/health` was 503. The ring went on saving. The run ended there, with no audit, and the cause is not known.

## How the new features are judged

- **Mounts append unique entries to shared logs.** A mount shows no version numbers, but the entries tell the whole history: every version must begin with the one before.
  Programs reach the mount through a descriptor, so that none writes in the bare folder while the mount is dead.
- **Every file of a publication carries its label,** so one read shows a mixture. The project keeps one old version, so only a snapshot keeps the earlier ones.
- **A watcher is credited only with the lines before its last cursor,** as a pipeline would be.

The first six runs had 558 confirmed `fsync`s, 343 that reported a conflict, 153 kills of a mount (41 with its journal), 119 snapshots, 99 killed publishers and 272 killed watchers.
The first rule for P102 wrongly rejected every conflict's copy. The test of doctored records now has a true record with one, and fails if any rule catches nothing.

Not recorded yet: Python and jobs (P110 to P115), a power cut of a mount's machine, P106, P120, P123 to P127, P129 with a plain writer in the folder, and P150 to P152.
