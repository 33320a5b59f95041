# LB7: a lock file's removal overtook a folder that was made under it

**State:** fixed. A model found it.

A removal follows every closed file, but folders have no place in that line. Removing a file that this mount made exclusively in Keel now first saves every changed or removed folder. Doing so for every removal would cost `rm -r` a round trip for each folder.

A lock file that was made in a folder which was still new, or that another mount removes, guards only closed files.

Tests: `a_lock_file_guards_the_folders_that_are_made_and_removed_under_it`.
