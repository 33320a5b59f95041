# Checking shortages

This check is model-made. [RESULTS.md](../audit/RESULTS.md) has its figures.

## The problem

Admission by credit added a claim: some failed saves certainly did not apply. They share exit code 5 with an unknown outcome, and the lab records both as `unknown`. So no checker would have noticed if one had applied.
The list of promises lacked the claim too. It is now P160, and the checker reads the error's words, or Python's class.

## Provoking it

One command sends one save, and a client holds a save back only behind others of its own. So the recorder got a crowd: two processes of 80 threads, in Python and through a job's gateway, with timeouts of 2 and 5 s.
Links of 8 or 16 Mbit/s make the overload, since a processor that others share cannot be filled on purpose. One round gives about 200 such errors, of all three kinds.

Jobs, Python and `--newest` write to the main record, so the old rules judge them with one change: a job's floor is its start. A `--newest` read counts as fresh unless it tells an age, and then as a plain read of that age.

## What it found

- **A watch conflicted with itself.** After a few kills, five of eight rewritten names were reported as changed or deleted in Keel, though nobody else wrote. That broke no promise, and showed only because the new rule
  expected other words for a reported name. After 5da8b1ca, seven restarts left no conflict.
- **`admin add` blamed this machine** for a catalog that was down. One of 47 runs met it.
- **`status` remembers a failed challenge** until 100 have passed, as the manual says, even if the member has since been wiped and refilled. The probe `stays_full` allows 100 s, and was left strict.
  Forgetting at a new key would pass it, but would let a member that drops data clear its record. That was not built.

## Wrong turns

- The recorder took a script's lines when it exited. A run that stopped early then showed bytes that nobody had sent. It now takes each as it comes.
- Seven runs in one session share one slice of Linux's scheduler. At a load of 800, three of them failed for time. With a session each, two of those scenarios held at a load of up to 547.
- The lab starves beside ten such runs, even at a tenth of the peak. Its bare echo tells that apart from a fault of Keel's: it ran 1,646 ms late at p99, and 9 ms late in a run at half of the peak that held.
