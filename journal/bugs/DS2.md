# DS2: a sync to the top of a split project was not one step, and did not say so

**State:** fixed, with [DS2a](DS2a.md)

**Found by:** a model, testing release 0.3.0.

## How it showed

All its files were in one ring, under two top-level folders. A reader saw the marker with 70 of 6,000 outputs.

## Cause

A bundle lies at its folder's place among the paths, so all of that folder must be in one ring. The pass then took turns in silence, by the files' times.

## Fix

It says so before it saves anything, and the manual's exception names the folder.

## Cost

The pass still takes turns, so its order is that of [ND5a](ND5a.md). To end that here, a bundle would need a range of names in place of a folder, at a new level, and a rule for a split through that range.

## Tests

`a_pass_that_spans_rings_says_so`, in `cli/tests/cluster/sync/passes.rs`.
