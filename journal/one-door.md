# One door

**Decided:** a change to many files is a `keel::plan::Plan`, and the rules of sharing, groups, limits and projects are calls of `keel::Keel` and `keel::Project`. The site and most commands only parse, ask and print.
**Status:** holds, and is half done: see [What is left](#what-is-left).
**Code:** `keel/src/plan/`, `keel/src/project/`, `cli/src/commands/user/{consent,steps}.rs`.

## The problem

`cli`, `s3`, `web` and `sync` called the client at about 421 places, past the library. Each repeated the rules that it needed, and 89 bugs were one interface lacking what another had.
The site's check of a name's clash refused more than the command's, its recursive delete had no pacing, and `keel share` and the site's **Share** both lowered a right unasked ([WB7](bugs/WB7.md)).

## Options

These were weighed by reading, and only the chosen ones were built.

| question | options | chosen |
|---|---|---|
| How to narrow the way in | Pass the client's 168 methods through; or move the rules | Move the rules. A pass-through ends the import and leaves every duplicate. |
| One `plan(Change)`, or a call for each kind | One enum; or `plan_move`, `plan_removal`, `plan_restore` | A call for each, since a move has two projects and a removal many paths. They return one `Plan`. |
| When needs are worked out | With the plan; or on request | On request. They cost a fresh read of the ledger, which a dry run must not need: it works at a site that is cut off. |
| Who words a need | The library; or the interface | The interface, from a `Need`. The library says only whether it is required, and `run` without consent checks that itself. |
| How a run is resumed | A journal of steps; or plan again | Plan again. Each step is on condition of the version that the plan saw, so a second plan finds just what is left. The two notes that a new plan cannot work out stay in the profile. |
| How the site keeps a plan while it asks | In the server's memory; or a digest in the form | The digest. The site plans again, and runs only a plan with that digest. It needs no session state, and a second click is harmless. |
| A copy as a plan | A trait for bytes from a disk; or the checks alone | The checks alone: `needs_to_save`, `is_only_a_folder`, `clashes`, `irreplaceable_in` and `need_to_lose`. Either end of a copy may be a disk, so `keel-sync` carries the bytes. A plan only for copies within Keel would have given `cp` two paths. |

## Floors

Every call of the library stores the floors before it answers, so the site's wrapper around each request went. A command makes several calls, and each could have cost a write to the profile.
So three kinds of call do not write: confirming a name that is known, the check of a clash, and the proof of a version that has been shown. None of them shows anything new.

**A wrong guess.** At first the proof did write. On a full disk an export then failed on the profile and not on the certificate, which a test noticed.

## Round trips

A plan makes one fresh round for all its reads (rule Q6), even in a program whose reads are always fresh. These are waits divided by 200 ms, with all sites 200 ms apart. Each is the least of three, on a busy machine, where 0.3 is noise.

| act | 569b872d | now |
|---|---|---|
| `keel restore FILE` | 3.8 | 2.7 |
| `keel mv -r` of ten | 3.6 | 2.8 |
| `keel cp FILE`; `mv`; `rm` | 2.9; 2.8; 1.8 | 2.7; 2.8; 1.7 |
| `keel cp -r`; `rm -r` of ten | 3.8; 3.6 | 3.9; 3.7 |
| the site: upload; new folder; delete | 2.7; 3.8; 2.8 | 2.6; 3.6; 2.6 |

One act is slower, by reading: a share by key that names no right reads the present one first. A guarded `Op::Share` could rest on a read at the user's own site instead.

## Size

The user's commands lost 1,047 lines, `sync` 274 and the site 587, of which 461 are the cluster's monitor, now in `admin`. The library gained 3,899. **So the whole grew by about 2,400 lines,** where the design study had expected 1,200 to go.
Most rules had one full copy and not three, and a public call needs its types, its errors and its comments. The gain is that the next interface writes none of them.

## What is left

[Guards](guards.md) have since ended the read before a save. A lease would be a call of `Project`, and nothing in a plan needs to know of it.

| still names the client | why, and what would end it |
|---|---|
| `s3` | It uses about 40 methods, each read with a recency of its own. `bucket/` is the object store's rules, and would become a module of the library. It first needs its own errors, in place of `s3s`'s, and calls that take no HTTP headers. |
| `sync`, and so `cp`, `sync`, `publish`, `verify` and `diff` | It uses about 25 methods. `Stored` should become the library's `Live`, with its comparisons and its history, and `Remote` should hold a `Project`. `turns.rs` and the mount order their saves in the same way, which belongs in `Exact`. |
| `accept-loss`, and the administrators' commands | Their rules were being rewritten. |

So `raw::Handle` still has a public `user`. Two of the three folder moves remain, in the mount and in Python, and so does Python's recursive delete. Python's take patterns and depths, which a plan does not.
The mount finds a clash after its save, and `sync` and `publish` find one by comparing two listings, before the ring checks it.
