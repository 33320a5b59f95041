# NO4a: a restore undid a revocation whose last signature no signer of the recovery saw

**State:** fixed. It was read from the code with [NO4](NO4.md).

## Cause

With 3 of 5 keys needed, two majorities may share only a signer who was neither first nor last. Her copy has too few signatures. It is the same whether the revocation was finished or abandoned, so no program can tell.

## Fix

A person can. `recover` keeps such copies, and before any ring reopens it asks whether each was finished. Without an answer it fails, and the rings stay closed. After a yes, the present threshold signs the revocation anew.

| option | verdict |
|---|---|
| Repeat it under `--yes` | No: one administrator could then have the operator's keys sign a revocation of anyone, for good. |
| The same, if it has two signatures | No: the shared signer may have been the first, and two may be fewer than a threshold. |
| A second round of signatures, as for `rotate` | It would be exact, but doubles the work of every urgent revocation. |
| An option for each answer | No need: a script can answer on standard input. |

## What is left

A revocation that the operator denies, or does not know of, is undone. A signer passes her copies back only with a recovery's own orders, so a run from another profile that only finishes the recovery has not seen them.

## Tests

`kept_orders::a_recovery_reopens_nothing_until_it_is_told_whether_a_signers_revocation_was_finished`. The model `Signers` shows that every recovery has such a signer.
