# FR23: `recover` fails for a loss of bytes that its plan announced

**State:** open

## How it showed

A model found it, trying to break [OP43a](OP43a.md)'s fix, which caused it. A ring had lost one version's bytes in a restore. Its next recovery said that saves may be lost, brought the ring back, and exited with 5. So did a rerun.

## Cause

Missing content is forgiven only if the new epoch is provisional. A plan that warns only of bytes makes no such epoch.

## Fix

None was built. The chain does not record that warning, so a rerun cannot know of it. OP43a's fix stays, since exit code 0 for content that is missing unannounced was worse.

## Cost

None.

## Tests

`audit/bugs/FR23.sh`.
