# OP44b: retired keys and one liar can have a sound catalog fenced

**State:** fixed. A model found it, as the second reader of [FR17](FR17.md), and showed it in the simulator only.

## How it showed

Retired keys signed a recovery from the catalog's first epoch, and one member put it into its report. `recover` then planned a recovery of a catalog that was saving. With the true epoch's number in the forgery, the fence would have stopped it.

## Cause

A survey prefers a chain that agrees with the catalog's announcement, and nothing announces the catalog. So the longest won. Rule O5 compared only the number of the members' epoch. Other signers would have refused the later steps, but an operator who holds a threshold asks none.

## Fix

One was built and taken back. A survey left out the chains that contradict the profile's, if at most f servers showed one, and more than f members kept to the profile's. But stale members do that too, and so it hid a true catalog: [FR22](FR22.md), which needs no liar and loses saves.

Now a survey leaves such a chain out unless over f servers show it, and remembers who did. A catalog that saves is then left alone. One that has stopped is not recovered until those servers are named as lost, or others confirm their chain, which keeps FR22 fixed.

## What else was weighed

Leaving them out whenever few show them. After [FR16](FR16.md), a single listed server may be all that shows a true one.

## What held

The rule for a repetition did. It needs a threshold of the present administrators' signatures, on an order that is dated after their own appointment and names the change before it. Retired keys can replay such an order, but sign nothing under it.

## Cost

None.

## Tests

`o5_retired_keys_and_a_liar_do_not_get_a_sound_catalog_recovered` in `sim/tests/keys.rs`. Planted: `o5-one-liar-shows-a-recovery-by-retired-keys`, `o5-stale-members-hide-the-catalog`.
