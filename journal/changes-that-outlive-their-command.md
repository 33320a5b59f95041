# Changes that outlive their command

**Decided.** The ring that decides a change to several rings logs it in the same step. Each other ring keeps a watermark in that log, and its
members submit what it lacks. A command only waits for the watermarks, and `keel status` compares them.
**Status:** holds. **Code:** `proof/src/files/propagation.rs`, `execution/src/{import,project_changes}.rs`, `server/src/propagation.rs`
and `admin/src/propagation.rs`. The rules are W1 to W7 of [the protocol](../docs/protocol.md#changes-to-several-rings).

Until now the command carried each change from ring to ring. If it died, or a ring was down, the rings differed for good
([KH9](bugs/KH9.md), [KH20](bugs/KH20.md), [KE4](bugs/KE4.md), [KM3](bugs/KM3.md), [KM6](bugs/KM6.md)). Only the chosen design was built, so the comparisons are arguments.

| option | why not |
|---|---|
| Note the unfinished change in the profile, and finish it at the next command | There may be no next command, and a dishonest manager never runs one. |
| Take a right away in the first ring last | It helps one kind of change, and not against a ring that is down or is made later. |
| Members compare all of the catalog's records with their ring | The work grows with the users, and `status` would need as much. |
| A ring copies whatever its project's first ring has certified | Whoever stole the first ring would own the others. |
| A ring verifies the first ring's certificate itself | It would have to follow that ring's epochs, and old keys could lead it onto a false chain for good. |
| The catalog decides on rights too | Anyone may read the catalog, and sharing would stop with it. |
| **A log of signed requests, which f+1 of a ring's own members vouch for** | Chosen. The members verify the order as clients do, and the ring verifies the authority itself. |

The catalog's log needs no vouching, since rings verify its certificates already. It keeps one entry for each record. Otherwise a manager who
added and removed one user without end could keep every revocation out of reach.

An owner can no longer write to a later ring directly. That had let her give herself a right there which the first ring did not show.

## What it costs

- A change to a split project takes about a second more, since members look for changes once a second.
- Each member of a ring that begins inside a project reads that project's first ring once a second. Other rings cause no traffic until the catalog has news.
- A split project's log is never shortened, because its first ring does not know how far the others are. Like a keyring, it counts towards no quota.
  Every project also keeps the id of each request that changed its rights or settings.
- Every ring imports each removal, even of another ring's project.
- A new quota carries each ring's share, so it needs all of the project's rings to answer.
- Anyone can read how often a split project's rights and settings have changed.

None of this was measured under load.

## What is left

- A recovery that is told of too many lost members may drop a change that later rings have applied. Later changes still reach them.
  `keel status` and those changes' commands report the difference until the owners have ended it, but nothing ends it for them.
- An owner with many keys can fill the log faster than later rings apply it ([KH20d](bugs/KH20d.md)).
