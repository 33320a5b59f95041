# ND4: a file that the quota refused stays refused after it is made small

**State:** open

**Found by:** a model, testing the rules on order and on databases.

## How it showed

20 MB were refused, another file was closed, and the first was rewritten with 6 bytes. Nothing later in the mount was saved, and `keel pending` showed 6 bytes as over the quota. 569b872d saves it.

## Cause

The journal keeps each closed state, and retries the first.

## Fix

None. Giving the refused state up lets `done1` through with no output in `simulate > out; touch done1; simulate > out`. Moving the later state to its place lets a status file pass its output. Both trade a stall with an error for a silent wrong answer.
An atomic commit of the later state with all that lies between would mend it. `keel pending` now gives the refused state's size. The two histories are in [order and databases in every copy](../order-in-every-copy.md).

## Tests

`audit/bugs/ND4.sh` shows it.
