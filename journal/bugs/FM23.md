# FM23: sites that take turns through a pipe get a conflict's copy at each turn

**State:** open

**Found by:** a model, testing the mount's fixes.

## How it showed

Two sites took turns at `sed ... f | sort > t; mv t f`, and looked at each result with `wc -l f`. Each later turn left a copy. Nothing is lost.

## Cause

The look is a read of a version that then becomes old, and the writer, `sort`, never reads `f`.

## Fix

None. With `cp f /tmp/x` for the look, and `(grep -q x f; cat /tmp/x) | sort > t` for the turn, the mount gets the same calls from the same family of processes, and there the copy is all that keeps the colleague's save. Believing a relative's read was tried, and was [FM22](FM22.md).

## Cost

A spare copy at each such turn. A writer that opens the file itself, as in `sort f > t` in bash, leaves none.

## Tests

Its script is expected to fail.
