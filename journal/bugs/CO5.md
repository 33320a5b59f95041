# CO5: in a crowded profile, a read went back past the user's own save

**State:** fixed

## How it showed

A model, testing the core, found it. With 1,800 leftover drafts in `seen`, a reader that was held up found no file of floors, and took a stale answer.

## Cause

A listing of over 32 KiB took several calls. A writer added its file to the part that was read, and removed the old one from the part to come.

## Fix

`list` in `client/src/profile/shelf.rs` asks for 512 KiB at once, which a local file system gives under the folder's lock. A network file system may still take several steps, and a signal can cut a call short.
So a listing counts only if the one before it had the same names and the same change time of the folder. Floors, trust, memory and the gateways' recall all use that function.

Two equal listings alone are not enough: beside a busy writer, both can be empty. The time alone is not enough either, since some file systems count whole seconds.

## Cost

Two listings in place of one, and more while others write.

## Tests

`shelf::tests::a_reader_misses_nothing_in_a_crowded_folder`. No network file system was tried.
