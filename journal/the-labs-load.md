# The lab's load

**Decided:** every machine draws the whole schedule from one seed, and the schedule never hears an outcome.
**Status:** holds. **Code:** `lab/src/plan/`, `lab/src/load/`.

The lab must offer 65,000 operations a second beside the whole cluster, check every byte, and run on up to
1,000 machines that send each other no commands. Only one design was built. The alternatives below were set
aside by reasoning, not by measurement.

## One schedule, drawn by everyone

A `delete` must pick a live file, and a read may aim at one that anyone saved in the last 5 s. On one machine
a shared table of outcomes would answer both, at the price of a lock on every operation. Across machines it
needs messages. And a load that looks at outcomes is no longer open: when saves stall there are no recent
files, so the reads get easier just as the system gets worse.

So the schedule never hears an outcome. Every machine draws all of it from the seed, supposes that each update
lands as soon as the network allows, and keeps its own users' part. The price is a few reads of files that
are not there yet, and a rare delete of a file that is gone: 1 of 292 in `quiet.toml`.

Faults bind the same way, so "the leader" is the one that the plan expects and not the one that is observed.

## A thread for each lab

The schedule's thread hands each lab its jobs 250 ms ahead, 50 ms at a time, and the lab keeps its own time.
Handing over each job when it is due would make one thread wake another 65,000 times a second, and that thread
would be everyone's clock. A lab's thread owns its connections and its users, so an answer crosses no thread.
Lines go to the history through a queue that is emptied every 20 ms and wakes nobody.

The weakness is that a lab can use one core at most. A stream with one or two users is bound by that, and the
report's "load ran late" is what shows it.

## Checking a range

A hash of the whole file says nothing about a range, and a reader on another machine has not seen the save.

- Keep every save's bytes, or a table from content root to save: memory, and every machine hashing every save.
- Make the bytes describe themselves: a range of a few bytes cannot, and the bytes of another version would pass.
- Put the save's serial number in the version's metadata, and make content a seekable function of it.

We took the last. It adds 17 bytes to each version. Listings are simply written to the history whole, since
only the checker knows which updates had ended by then.

## Names

Numbering files `f0`, `f1` by popularity would put all hot files in one leaf of the Merkle map, and every new
file at its right edge: the best case for the map, by accident. Names start with a hash instead.

## What we got wrong

- **"Voting again" was too good.** The first figure for a wiped primary was 2.5 s, on a machine so busy that the
  echo's p99 was 700 ms late. The lab was timing `Notice::View`, which a member gives when it learns of a view,
  with or without a key. Its log showed the new key admitted about 8 s after the wipe. Members now tell of their first
  real vote, and the lab times that.
- **Honest servers "caught lying".** With two equivocating leaders at f = 2, secondaries accused four honest
  primaries. The cluster also has idle rings of f = 1, in which two liars are one too many, and the accused were
  those rings' other members. With one equivocator there was no accusation.
- **A replaced machine would have lied.** Keys come from the seed, so a machine that joined a run with an empty
  folder was given its first voting key again, with none of its votes. It now gets no key, and asks for one.
- **`nice` did not buy a quiet machine.** Beside other work, `quiet.toml` had a median excess of 192 ms, and at
  `nice -15` still 110 ms, with the echo's p99 55 ms late. Read the echo before any other figure.
