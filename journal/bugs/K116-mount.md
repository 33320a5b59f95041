# K116-mount: after SIGTERM, a mount waited for good for a file that was closed

**State:** fixed

**Found by:** a model, running the full checks.

## How it showed

`a_pending_save_outlives_a_refusal_and_a_kill_and_ending_waits_for_it` timed out once. A loop of `echo > m/f; kill $pid`, with the mount on the writer's core, hung in 1 of 600 runs, saying "Waiting for programs to close the files".

## Cause

The kernel tells a mount of a file's last `close` in the background. If that close, or the unmount just after it, ends the session first, the message is dropped. The mount's count of writers then never fell to 0.

## Fix

The wait also ends when the session has ended, since nothing can be open then. The test that timed out is unchanged.

## Cost

None.

## Tests

`a_mount_ends_though_the_kernel_never_tells_it_of_the_last_close` in `cli/tests/cluster/mounted.rs` stops the mount during that close, and failed before.
