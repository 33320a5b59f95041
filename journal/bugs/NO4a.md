# NO4a: a restore undoes a revocation whose last signature no signer of the recovery saw

**State:** open. It was read from the code with [NO4](NO4.md).

## Cause

With 3 of 5 keys needed, two majorities may share only a signer who was neither first nor last. Her copy has too few signatures, and proves nothing.

## Fix

None. Repeating such an order would let one administrator, or an abandoned `revoke`, put a user on the list that `recover --yes` signs.

## Tests

`audit/bugs/NO4a.sh`, which is expected to fail.
