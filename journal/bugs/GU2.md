# GU2: copying a folder that held one S3 pair made new, unrelated pairs

**State:** fixed. A model found it.

A *pair* is a file and a folder of one name. Python turned the check of names off for a whole copy if its source had one. The library turned it off for the folders above a pair too, so `cp -r` onto a file's name succeeded.

Python now names the pairs that it keeps, and an update lists them for the ring, which checks every other name.

The first fix sent guards for the folders above a pair. That left GU2a: a guard cannot name a path in another ring, and a move was exempt as a whole. With the list, a clearing must check only its own name, or a pair above it would refuse it. `an_update_that_keeps_a_pair_makes_no_other` has both cases.

Test: `test_a_copy_keeps_a_pair_and_makes_no_other`.
