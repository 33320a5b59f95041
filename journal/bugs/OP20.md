# OP20: `remove` said to wipe the only copies of dropped saves

**State:** fixed with [OP12](OP12.md), which has the cost and the tests. A model found it, testing the operator's tools.

Two servers had set saves aside, and a third was still off. `remove` said to wipe all three, since it asked only whether the history that goes on needed their copies.

Before it asks, it now names each server that keeps such saves or may have them, and it then advises no wiping. The runbook no longer says to remove `data` with `set-aside` in it.
