# RD1: a split failed a move that was under way, as a conflict

**State:** fixed

## How it showed

A model found it, splitting a ring between the two names of a folder that was being moved. `mv -r` exited with 4, and left the folder in two places.

## Cause

The plan divided its files into requests and copies once, and took the refusal `SpansRings` for final.

## Fix

After that refusal the run reads the request's first and last path fresh, and divides its files again. It goes on only if those are now in different rings, so it cannot loop. `mv` then says that the move was not atomic.

## Cost

None without a split. A move that was planned as one request has no lease of its folder, so its copies are guarded only file by file.

## Tests

`a_move_outlasts_a_split_between_its_names_or_inside_its_folder`, in `crates/cli/tests/cluster/plans.rs`.
