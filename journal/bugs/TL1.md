# TL1: `git clone` within a mount always failed

**State:** fixed. A model found it, in plain use.

Git links a local clone's objects, and copies them if `link` fails. A mount had begun to make [a hard link as a copy](PU13.md). Git then saw another inode under the new name, and died with "hardlink different from source".

`link` gives `EPERM` again, and the code that copied is gone. The test is `mounted::a_hard_link_is_refused_so_git_copies_and_no_second_name_misses_a_write`.
