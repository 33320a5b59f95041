# GU4: `mkdir` in a mount failed with `ESTALE` below a folder that was gone

**State:** fixed, but for GU4a. A model found it.

It showed 30 times of 30. Linux does not try `mkdir`, `symlink` or `mknod` again when the lookup of the last part gives `ESTALE`, and `mkdir -p` needs `ENOENT`. That lookup now finds nothing if no folder has the parent's path.

**Still open, as GU4a,** from reading the code: if the folder has been made again, the lookup still gives `ESTALE`.

Test: `a_name_below_a_removed_folder_is_missing_though_the_folders_name_is_kept`.
