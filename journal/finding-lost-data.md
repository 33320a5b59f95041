# Finding lost data

**Decided:** members challenge each other for a random piece of a certified version, and each reads its own disk back.
**Status:** holds. **Code:** `chunks/src/challenge.rs`, `chunks/src/scrub.rs`.

**Problem.** A member that drops content goes on voting, since a vote covers only hashes. Nobody would know until the
other copies were gone too. The scrub did not help with that, began again at every restart although a round can take a
month, and did not read the Merkle map.

**What to ask for.** Only the last of these was built, so there are no figures to compare.

- A random chunk of the challenger's disk. It may be an abandoned upload or expired, and the challenger cannot tell.
- A chunk that the reconciliation met. That is even over chunks, but an hour old, and does not say which version needs it.
- A random walk down the certified map to a version, and down its chunk tree to one byte. The version can be looked up
  again when the answer comes. It is even over projects and files and not over bytes, so huge files were asked for too seldom, until half of the challenges went by size ([K57](bugs/K57.md)).

The answer is a bao slice of about 2 KiB, or the whole chunk if that is at most 16 KiB.

**Not blaming the honest.** "Not yet": the version must be ten minutes old, and a member that is behind or taking stock
says so. "No longer": a member that lacks a chunk names its header, and the challenger waits for that header and looks the
version up again. A liar can hide behind either excuse, so twenty in a row are reported too.

To try that, storms 0 to 1,199 were run once with five challenges a second for versions only 2 s old. In 168 a member failed
one, and in none did an honest member blame an honest one whose disk was sound.

**A wrong guess.** It seemed obvious that a member should fetch a chunk that it is challenged for and lacks. That
brought expired chunks back: see [bugs-found.md](bugs-found.md).

**On real servers.** In `keel demo`, with 60 files of 200 kB, one primary's packs were overwritten with zeros. Within 100 s of the
files turning ten minutes old it had failed 17 challenges, and `keel status` named it and exited with 8. It had mended only
those chunks, since a reconciliation does not read what is listed. So a failed challenge now also ends the scrub's rest.

**What it does not catch.** A liar that fetches the chunk from another member when it is asked. And a verdict is unsigned,
so it cannot be evidence: `keel status` takes it seriously only from more than f members.

**The scrub** notes its place every 10 s, unsynced, since losing the note costs only time. In the map its place is a key and
not a node, because the map changes under it. It now reads chunks past the cache: before, a hot chunk was never read from
the disk, and every chunk that the scrub read went into the cache.
