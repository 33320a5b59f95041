# OP54: under a repeated `rotate`, `add` succeeded and was forgotten

**State:** fixed. A model found it, testing the operator's tools.

## How it showed

A first recovery seated two new servers, and the lost `rotate` was repeated. From the profile that knew, `add` exited with 0, and `recover` went on asking for it.

## Cause

`add` signed under the repetition, which the profile's file does not have. So the file dropped the introduction.

## Fix

A directory takes an introduction under changes that appoint its administrators again, as a signer does any order (rule O5).

## Cost

None.

## Tests

`lost_rotations::servers_are_added_under_a_repeated_change_too`. Planted: `o5-an-introduction-under-a-repetition-is-dropped`.
