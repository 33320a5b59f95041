# Judging a history

**Decided:** the lab judges a history by the version numbers in its answers, with no search for an order.
**Status:** holds. **Code:** `lab/src/check/`.

**The problem.** A peak run leaves 5 million operations, and they must be judged in under a minute. Some updates end as
*unknown*, and may apply at any later time. A checker that cries wolf gets ignored, and one that misses a fork is worse.

## No search

The usual tool is a search for a linearization. In our trial of `porcupine-rs`, 10,000 operations on one register passed in
27 ms, but one planted stale read took 3.1 s to reject. A search also knows nothing of reads that may lag.

Keel needs no search, because every answer names its version and the numbers are the order. Each answer becomes a
*sighting* with two numbers: the version that it proves to exist, and the highest that its state can have had. Then one
rule covers four promises: no sighting may deny a version that it had to know.

| sighting | must know |
|---|---|
| a save, a conflict, a fresh read | what anyone had seen before it began |
| a plain read, a listing | what its own user had seen, and what anyone saw longer ago than reads may lag |

A name left out of a listing is a sighting too: its state had a delete, or nothing, as that file's latest version.

## Unknown updates

Ignoring them would hide an update that applied twice. Instead, every version that no update was told it made must be matched
to an unknown one that had begun in time, with the right bytes and the right condition, and each is used once. Where nobody
saw a version's bytes, we only count: enough saves and deletes must have begun. That is necessary, and we have not shown it
sufficient. So the checker may miss a case there, but does not invent one.

## How we know it works

- 42 doctored copies of one true history must each break the promise that they aim at. The true history is tested too, and
  that caught our first mistake: a name left out of a listing was taken for "a success with no version".
- A model store makes random correct histories, with lost answers, repeated contents and skewed clocks. None of 100,000 was accused.
- f+1 colluders fork a real ring. The first such run broke seven of the nine checks, "no conflicting versions" 176 times.

On a made-up history of 4.9 million lines (1.2 GB, no listings), with 32 shared cores, `check` took 3.4 s, 18 s of
processor time and 1.1 GB. `report` took 6.6 s.

## What it cannot see

- A history has hashes and no bytes. So a range is held only against its version's length and against other reads of the same
  range. The load, which knows the bytes, compares them and marks the line `wrong`.
- It does not know who may write. Of a refusal it checks only that the update never applied.
