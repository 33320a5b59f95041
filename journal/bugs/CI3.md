# CI3: a save that fitted failed while an owner set a split project's quota again and again

**State:** fixed

## How it showed

`w14_saves_during_recounts_fill_a_quota_exactly` failed in a run of the whole check on a very busy machine, and then in 1 of 40 runs. The save was truly reported as not made, with exit code 5, though the project had room.

## Cause

A refused save had three successors, and room was held only for the last. A recount ends every hold (rule W12). It also tends to begin just when a writer has waited out the one before, so each recount could cost one attempt.

## Fix

A save has seven successors, and room is held for each of the last five. So it outlasts four recounts in a row, besides its races with other writers. That is a bound and no proof: an owner who keeps setting the quota can still make a save end with *try again*.

## Cost

A save that a split project's quota really refuses is sent four more times before it fails.

## Tests

That test, unchanged, which then passed 160 runs of 160 under the same load. It shows the bug only by chance, so no planted bug undoes this fix.

## What else was weighed

- **Going on for as long as the project has room.** A repeated call could then stop at a refusal, though an earlier call had got a later successor applied. The chain must have a fixed length.
- **Letting a hold outlast a recount.** The first ring divides the limit from counts that do not include it.
- **Retrying in the test.** That demands less.
