# Bulk changes

**Decided:** one request deletes up to 256 files (rule X11), and an owner may have a project erased with its files.
**Status:** holds, but `rm -r` and `mv -r` are far from 100,000 files a second. **Code:** `execution/src/files.rs`, `keel/src/plan/removing.rs`.

**The problem.** `rm -r` signed a request for each file, and a project could be removed only once it had none.

A request names each file's version, and is all or nothing. If one file has changed, its 256 are sent again one by one, so the user is told the same as before. Skipping the changed files would need an outcome that lists them.
Erasing needed no new step, since a ring already drops a project's sections whole. A freeze now may name the live files too. The client counts them again while all rings are frozen, and gives up if the count or the bytes are not those that the user agreed to.

## Figures

Forged files, a cold ring of four, development builds, and eight cores of a busy machine, whose load was between 110 and 250. Each is one run.

| | before | now |
|---|---|---|
| `rm -r` of 500,000 | 163 s | 52 s, and 35 s in another run |
| `mv -r` of 500,000 | 80 s | 92 s |
| removing a project of a million | after an `rm -r` | 0.3 s, and 7 s of each member's processor time afterwards |

Both commands still take 1 GB, since a plan lists every step.
`mv -r` no longer looks up each destination if one listing shows that the folder is new. We had guessed that those lookups were its limit. **No gain was seen.**

Later, on eight cores that came first, each once with 500,000 files:

| | with a line of output made for each file | with only a count |
|---|---|---|
| `rm -r` | 18.7 s, 1,002 MB | 14.9 s, 726 MB |
| `mv -r` | 29.2 s, 1,096 MB | 27.4 s, 858 MB |

The target allows 5 s. A cold listing of those files alone takes that, at 10 µs a file, and the plan needs it before the user can be asked.

## The limit

In the faster `rm -r`, a member spent 43 µs on a file, and the client 12. In a profile of five seconds, 56% of the member's time was in the dry runs that fetch nodes ahead, and 22% in its workers.
At that share, executing takes about 10 µs a file, which alone is the whole budget. At that run's end the rings had been through four to eight views, even the idle ones. We did not find out why.

So no request that makes a version for each file will reach the target. It needs one record, "this prefix is deleted, or moved, as of this height", which every lookup, listing, feed and snapshot honours until a chore has made the versions. That changes the proof of every read, and was not begun.
A smaller step is a dry run that only looks the paths up.
