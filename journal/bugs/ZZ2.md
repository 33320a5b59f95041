# ZZ2: a passed holder's mapped page takes the next holder's file

**State:** open. A model found it.

A lease's end collects mapped pages after the unlock has forgotten the file's lock, so their save has no guard. An edit of a file in `Lease::files` should rest on that lease until it ends. A plain write after the unlock must then not conflict with the lease's own end, and that needs a test of its own.

A lead beside it: `save_removals_before` ignores a save that fails, so an outage might let SQLite confirm a commit whose journal stays in Keel. Four cuts that were timed for that lost nothing.
