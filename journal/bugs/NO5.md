# NO5: one damaged node made `salvage` leave out every later file

**State:** fixed. A model found it, trying to break the command.

## Cause

The export used a cursor, which cannot step over a node that it cannot read.

## Fix

It walks the tree from its root, and leaves out only what is below a damaged node. The files below a damaged branch are still left out, since nothing proves their leaves.

An earlier whole state was also preferred however little it had, even one from before the project. A damaged state now wins if more of its files can be read.

## Tests

`salvage::a_damaged_node_costs_only_its_own_files`.
