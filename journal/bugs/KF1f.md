# KF1f: a paused process hung every command and gateway of its profile

**State:** fixed

## How it showed

Two gateways shared a profile, and one was stopped with SIGSTOP under load. A PUT to the other then got no answer until the first went on. The kernel's list of locks showed it waiting for the profile's file `lock`.
Ctrl-Z on any command could do the same, whatever `--timeout` said. That breaks P70, and P18's word that any number of jobs can share a profile. No answer was wrong.

## Cause

Every answer waits until the user's floors are in the profile. The profile is written under a file lock, and the wait for that had no limit.

## Fix

A limit alone would only turn the hang into errors, and answering without writing would break P16. So a writer takes the lock from a holder that has not finished in 2 s, and the holder is fenced (`client/src/profile_lock.rs`):

1. Each writer makes a folder of its own for its drafts, and replaces a file only by renaming a draft out of it.
2. It then removes every other such folder, and only then reads the profile.
3. It has succeeded only if its own folder is still there at the end. Otherwise it starts again, for up to 24 attempts. Each time it is given, and gives others, twice as long, up to 128 s.

Of any two writers that overlap, the later to make its folder sees the other's, and removes it before it reads. So no file is replaced by a writer that has missed another's change. That rests on neither the lock nor a clock.
A writer that finds another's folder syncs the profile's folder, since it may read a file whose renaming is not yet durable. It also replaces `memory`, which gateways watch, in case the other replaced only `private-projects`.

With the fix, a gateway was stopped ten times while it held the lock. Each time, the other's next PUT took 2.0 s and later ones no longer than usual. All 406 PUTs to the stopped gateway succeeded.

## What failed

The fix was attacked with up to 50 processes, which were stopped and killed at random calls to the file system. No update that had been confirmed was lost. But its first form had three faults, which are mended:

- It removed every folder in the profile's whose name began with `drafts-`, and so a user's own `drafts-thesis`. Now the whole name must be one that a writer makes.
- With 3 s for each sync and each change to a folder, about half of ten writers failed. A holder's folder, which tells its attempt, appeared only after its 2 s were over, and six attempts were soon used up. Now all ten finish.
- On a full disk every command failed, even one with nothing to write. Now a writer that can make no folder succeeds if it has nothing to replace, and then finds no other writer's folder.

The mended form was attacked by another model, and held. One writer was paused, killed or given an error at each of its 29 calls to the file system, while a second was paused at each of its own and a third ran: no confirmed change was lost to the lock.
Thirty real commands that were stopped at random each kept their private project's pin. With no free block or no free inode, each command that was tried exited with 1 and left the profile's files as they were. A power cut was only reasoned about.

## Cost

Each write to the profile makes and removes a folder, even if no file changes. A waiting writer uses a thread, which stays until the paused process goes on or ends.
A slow holder cannot be told from a paused one. With 3 s for each sync, ten writers at once made about four attempts each, and took four times as long as their writes alone need. If a write takes over 128 s while others wait, it can fail.
A process that is paused in a later attempt holds up the others for that attempt's longer time.
No file's format has changed. Earlier builds are not fenced, so do not run them on a profile at the same time as this one. It has not been tried on NFS.

## Tests

`a_paused_process_holds_up_no_gateway_or_command_of_its_profile` in `cli/tests/cluster/s3.rs`, and the tests in `client/src/profile_lock.rs`. Planted: the `profile-writer-` bugs. No test cuts the power.
