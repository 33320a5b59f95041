# FM10: two sites held one file's lock after a rename of its folder

**State:** partly fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

One site locked `d/f`. Another ran `mv d e`, and got the lock of `e/f`.

## Cause

A lease is of a path, and follows only its own mount's renames.

## Fix

A rename of a file or a folder waits up to 5 s while another mount has the lease of a file that would move, and then fails with `EBUSY`.

A lock that is taken between that check and the move is still missed. Closing that needs the move to be conditional on the leases, which may be in another ring.

## Cost

A round for each rename of a file that may replace another, and a read at the user's site for each file that moves. It was not measured.

## Tests

`another_site_cannot_rename_a_locked_file_or_its_folder` in `mount/src/tests/locks.rs`, with a planted bug.
