# GU2: copying a folder that held one S3 pair made new, unrelated pairs

**State:** fixed, but for GU2a. A model found it.

A *pair* is a file and a folder of one name. Python turned the check of names off for a whole copy if its source had one. The library turned it off for the folders above a pair too, so `cp -r` onto a file's name succeeded.

Python now names the pairs that it keeps. An update at or below a pair carries guards that no file has the name of a folder above that pair, for up to 16 folders.

**Still open, as GU2a,** from reading the code: a guard cannot name a path in another ring, and a move is exempt as a whole if one of its paths is. A cure would have the update tell the ring which name is exempt.

Test: `test_a_copy_keeps_a_pair_and_makes_no_other`.
