# GU1: someone who may add to a nested folder was denied past a split

**State:** fixed. A model found it.

With a grant of `course/inbox/` and a split inside `course/`, 5 of 5 saves in the second ring were denied. A save there clears every folder above it that lies in another ring (X9), and she could clear only names inside her own.

She may now clear the folders above hers too. That changes only a stamp, and tells her whether a file has such a folder's name, as her save would.

Test: `w28_whoever_may_add_clears_the_folders_above_her_own_and_no_other_name`.
