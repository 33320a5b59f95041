# MO7: `keel mv -r` of a project's top emptied a locked folder

**State:** fixed. A model found it.

## Cause

A lease needed a path, so the move of a top went on with none. So did a move in a project that had too many leases. It was the rest of [LG4](LG4.md).

## Fix

The empty path is the top's, and a folder like any other. A search for rivals takes one more lookup, in a project that has leases. A move that meets the limit on leases is refused.

A lease of each name in the top would need no change in the ring, but it costs two saves for each, and keeps out no lock of a new name.

## Tests

`a_move_of_a_projects_top_leases_all_of_it`, and four rows of `a_lease_keeps_out_just_those_that_it_excludes`.
