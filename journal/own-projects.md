# A user's own projects

**Decided:** each ring's members name the user's projects, with no proof, and she takes all that any of f+1 name (rule Q11). Only those are then looked up and proved.
**Status:** holds. It does not end [NR8](bugs/NR8.md). **Code:** `client/src/handle/readable.rs`, `proof/src/state/own_projects.rs`.

**The problem.** `keel ls` and S3's `ListBuckets` listed the whole catalog, and asked for the user's right in each project. That was 30 MB among 4,000 projects, and failed if any project's ring was down.
A cure must let no liar hide a project, must follow groups and devices, and must show a stranger no member's key (rule Q9).

## The options

All but the last were weighed by reasoning alone.

| option | why not |
|---|---|
| An index from keys to projects in each ring, with a proof | The proof of a range shows its neighbours. Hashing the keys does not help, since the catalog lists every user's. |
| That index under random names | It proves what she has in a ring. It cannot prove that she has nothing in one, which is the usual case. |
| That index under a verifiable random function, as in key directories | This would end NR8, since one secondary could prove an absence. The ring needs a secret that all its servers share and no user knows, and execution has no source of one. It also needs a new kind of proof, and a chore that indexes all old rights. |
| An index in the catalog | One read would do, whichever rings are down. But sharing must work while the catalog has no quorum, so the index would lag, and a list would lack a project with no error. |
| **The word of f+1 members** | Chosen. It changes no state, so it works under every ruleset, and it uses the one function that decides a right. |

## What liars can do

A liar can add projects and names, and can end each page early. Added ones fail their proof. A name that the catalog does not confirm makes the client list the catalog, and so do 64 pages of one founded ring.
So at worst a list costs what it did, and 64 pages more. A server looks at 1,024 projects for one answer, so that a stranger's request is no more work than a page of files.

## A ring that is down

No design can know that a silent ring has not just shared a project, unless sharing needs the catalog. So after the usual wait, the client takes f+1 members' last state, and `keel ls` says how old it is. S3 has nowhere to say that.
A ring that has only just lost its quorum has 2f members left, which is enough. With fewer than f+1, its projects are asked about one by one, and the list fails if it has any.

## Figures

These are the bytes that `keel ls` received, for a user with one project, in a cluster of four servers and four rings for projects.

| projects | `keel ls` | listing the catalog, which the old way began with |
|---|---|---|
| 1 | 19 kB | 11 kB |
| 301 | 29 kB | 95 kB |
| 10,001 | 55 kB | 2,779 kB |

The old way took 6.6 MB among 1,000, and 28 to 35 MB among 10,000. The list adds one answer from f+1 members for each 1,024 projects, and for each ring.

The rings that the client knows are asked while the catalog is, and a right is proved at the floor that its ring's word has raised. We took that for a gain, and did not time it.

## Round trips

**Wrong guess.** `keel ls` had gone from 2.1 round trips to 7.3, by the study's `acts.sh`. A trace showed five for a ring with a member at the user's site: its fresh answer, two to dial the next members, one to ask them, and one for their own fresh rounds. A ring with no member there took seven or eight.

Two changes make it 3.2, in the best of three runs, and 4.3 in the worst. They were not timed apart.

- The f+1 members are asked at once, and not after the first has answered. By the trace that alone would give four.
- Their answers are plain ones. One server finds the ring's latest header meanwhile, and the word counts if it has reached that. If not, they are asked again. A ring also runs one fresh round, and not f+1.

The list now takes 93 kB among 10,000 projects, since each ring also proves its latest header.

Three is the floor for a new process that must hear from other sites: TCP, TLS and the question. To reach two, a server at the user's site must collect the members' signed answers over its open links, as rule Q12 does for guests. That was not built.

For NR8 we weighed keeping the last whole list in the profile, and using it within `--max-stale`. That passes `NR8.sh`, and does nothing for a user who has not listed in that time. It was not built.

## Next

- The web site still pages through all projects, since it shows those that are not shared too.
- The rings that split from one are asked in turn. With dozens, ask those that the client knows side by side.
- A ring that is down costs each list the whole wait of a read, 10 s.
- For NR8, the members could make the ring's secret when it is founded, and hand it to followers beside the state.
