# KE2: a download went through a link that a co-writer had planted

**State:** narrowed

## How it showed

A co-writer saved `work/data` as a link to `../.ssh`, and a sync made that link. `keel cp -r keel://demo/work/data work/data` then replaced `authorized_keys`, and
`sync --delete` deleted the user's own files.

## Cause

The folder that the user names was opened with links followed, on the ground that the user had typed it. Only `cp` of one file checked its last component.

## Fix

Checking the last component is not enough: a shell adds a slash, and `work/data/sub` goes through the same link. So the profile notes each link that a download
makes, by its name and target, before making it (`folder/links.rs`). `cp` and `sync` resolve the folder that is named, from the shell's `PWD`, and refuse it if
such a link is on the way. That holds for a source folder too, which would otherwise be uploaded to the co-writer. Any other link as a destination needs a final slash.

## Cost

Each downloaded link costs an empty file in the profile, and two syncs of a folder. Not measured.

## Tests

`folders::no_folder_is_named_through_a_link_that_a_download_made` in `cli/tests/cluster`, and links in `sync_model`. Planted: `download-goes-through-a-downloaded-link`.

## Attacked

There were four more ways through a link, and each is closed.

- A single file that was named as a source is now checked like a folder.
- The folder was looked up by its path for each file, so a link that another sync made meanwhile was followed. It is now held open from the start, and any part of it that is missing is made without following links.
- `work/new/../data` passed the check while `new` did not exist. The same change closes that.
- Another profile's links were unknown. A download now also notes them in an extended attribute of their folder.

A link that another tool made counts as the user's own. So does another profile's, where the folder has no such attribute, or two commands wrote it at the same instant.
The tests are the one above and `a_link_that_takes_the_place_of_the_top_is_not_followed` in `folder/path.rs`. Planted: `upload-goes-through-a-downloaded-link`, `download-reopens-its-folder`.

## Without extended attributes

Another profile's link was followed where its folder had no such attributes. A downloaded link now also has the start of 2100 as its access time, which Linux leaves alone while it is in the future.
That needs no attribute, stays with the link when it is moved, and is seen by other users and machines. A hidden file in the folder would have shown up in every other tool, and a mark in the link's
modification time would have broken the promise to keep times.

The test is `another_profiles_link_is_not_followed_where_the_folder_has_no_extended_attributes`. Planted: `link-is-known-only-by-its-folder`. A link that has lost both marks is [KE2a](KE2a.md).

Linux does move an access time that is not after the modification time, and the link's writer chooses that. So a link dated 2101 lost its mark when it was first read. Such a date now counts as the mark too.
The test is `a_links_writer_cannot_wipe_out_its_mark_by_dating_it_later`. Planted: `link-loses-its-mark-to-a-late-date`.
