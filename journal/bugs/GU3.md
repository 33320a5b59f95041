# GU3: a mount renamed a folder that was gone

**State:** fixed. A model found it.

Another program removed a folder while the kernel still kept its name. `rename` then succeeded, 24 times of 24, and made an empty folder. If a file had taken the name, it stayed where it was.

The kernel sends no lookup for a kept name, and `rename` and `rmdir` never checked the folder that they name. They now call `check_way_to`, whose `ESTALE` makes the kernel look again. That costs a read if the name may be outdated.

Test: `a_call_that_names_a_removed_folder_by_its_kept_name_must_look_again`. It covers `check_way_to`, and not its calls in `fuse.rs`.
