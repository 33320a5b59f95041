# GU6: two sites both rename one folder, and both succeed

**State:** fixed. A model found it.

One got the files, and the other a new, empty folder. A rename first saved a marker under the old name if there was none. After the other site's move, that made the folder again.

The marker was there so that two folders which are renamed to one name would conflict. The guard that the new name is empty, or its lease, already does that. So the save is gone, and such a rename is one update shorter.

Tests: `of_two_sites_only_one_renames_a_folder_that_has_no_marker`, and the one after it.
