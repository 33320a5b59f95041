# GS7: a guest was denied her folder's past, and a link sees old deletes

**State:** fixed, but for GS7a. A model found it.

`--at TIME` now works in a guest's folder.

**Open (GS7a):** the latest version of a deleted name is its delete, and a link is shown that. A denial would tell as much, and break `exists`. The cure is for the members to countersign "no such file" in its place, which needs them to know who asks.
