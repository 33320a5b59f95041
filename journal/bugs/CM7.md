# CM7: a sync of the home folder uploaded the user's key

**State:** fixed

## How it showed

A model, testing the commands, found it. `keel sync ~ keel://lab/una` saved `user.key` in the clear. A reader of `lab` then read Una's private project with it.

## Cause

The listing of a local folder knew nothing of profiles.

## Fix

`sync/src/local/secrets.rs` knows a profile by its two files, and a key's file by its name's ending and its first words. The one listing behind `cp -r`, `sync`, `sync --watch` and `publish` leaves those out, and each command names them.
A sync leaves such a name alone on both sides, so a forced sync from Keel can neither delete nor replace a profile. A profile or a file that the user names is saved.

Knowing the open profile by its inode was the first idea. But an administrator has a second profile, and the manual's examples put `una.key` and `trial.recovery` in the current folder. Each opens as much.
Reading the start of every file would find a key under any name, but would open every file in every sync.

## Cost

One `stat` for each folder, and one read of each file with such an ending. [FC10](FC10.md) covers keys under other names. A key that is in Keel already stays there.

## Tests

The two tests in `cli/tests/cluster/sync/secrets.rs`. Planted: `a-folder-takes-the-profile-along`.
