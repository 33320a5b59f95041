# CO18: a node that could not be read hid a fork

**State:** fixed. A model found it, reading the code. A test shows it; nobody has seen it on real servers.

## How it showed

A server that copied a state from another branch set nothing aside, if it could not read either state's list of terms. Its own branch's saves were then collected.

## Cause

`term_at` in `machine/src/dropped.rs` gave the same answer for "not listed" and "not readable", and both counted as "no fork". `Dropped::of` had the same mistake for a fork below a recovery's header.

## Fix

A term that cannot be read may differ. So that an ordinary repair does not copy a whole ring out, the headers answer first: two of one term are on one branch, and each gives the term of its own height.

## Cost

If the copied state's list cannot be read just then, and the term has changed, the server sets aside all its versions needlessly.

## Tests

`a_list_of_terms_that_cannot_be_read_hides_no_fork_and_makes_none_of_a_repair`, in `store/tests/store/set_aside.rs`. Planted bugs: `f6-an-unreadable-state-hides-a-fork` and `f6-a-repair-passes-for-a-fork`. [FS10](FS10.md) had mended the case of the server's own state at its own height.
