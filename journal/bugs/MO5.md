# MO5: after a mount's kill, another site's `chmod` took the name from a write

**State:** fixed. A model found it.

## Cause

The journal did not say whether a change's mode was its own or its version's. So the next mount took every mode for a new one, and two new modes are a conflict ([LG3](LG3.md)).

## Fix

A change of a saved file begins with the event `KeepsMode`, which holds until a program sets another mode. An older journal lacks it, and behaves as before. Reading the replaced version from Keel would need no event, but a project need not keep that.

A writer that has set a mode too still meets a conflict, even under a lock. Its `fsync` fails, and its bytes are in the copy. Letting either mode win could open a file that the other side had just closed.

It holds only under the file's lock. Without one, P103 makes the `chmod` a conflict.

## Tests

`anothers_chmod_takes_no_name_from_a_write_that_a_kill_has_left`.
