# PR4: a split folder's zip lacked a file that was moved during the download

**State:** fixed

## How it showed

A model found it, through a link. A file moved from the second ring to the first while the first was being sent. The zip was valid, and had it under neither name.

## Cause

A listing fixed each ring's moment when it reached that ring, and the zip listed only as quickly as it was read. Symbolic links were followed in the present.

## Fix

`Lister::fix_every_moment` reads one name of each ring before the first byte, and the pages are then listed at those moments. Links are followed at them too. A link's list of names does the same.

The other design was to keep the listing that counts the folder. It would hold every version's labels in memory for the whole download, and a list of names has no bound.

The moments are one read apart, so they are not one instant. A move between two rings is two updates, and would have to fit between those reads.

## Cost

One more read of each ring. In a split project that keeps no history, a move soon after the start now fails the download, as it does in one ring.

## Tests

`test_a_zip_of_several_rings_has_what_was_there_before_its_first_byte`, in `crates/web/tests/test_downloads.py`.
