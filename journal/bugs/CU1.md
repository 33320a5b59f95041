# CU1: a member counted though a file of its map was gone

**State:** fixed

## How it showed

A model, testing [the mark](../remembering-whole-content.md), removed one file of `data/nodes` from each server in turn. `keel status` and `ok-to-stop` passed each step, and a folder could then no longer be listed. No release had this.

## Cause

The walk at a start did two jobs, and we had seen one. Besides comparing the content, it read every leaf of the map.

## Fix

Each checkpoint notes the lengths of its ring's segments in the index. A start that finds one missing, short or unreadable voids every mark, and so walks again.

## Cost

A node that rots inside a file is found by a reader, the scrub or the audit, and no longer by the next start.

## Tests

`a_lost_or_short_file_of_the_map_voids_the_note` in the store. Planted: `x10-mark-outlives-a-lost-file-of-the-map`.
