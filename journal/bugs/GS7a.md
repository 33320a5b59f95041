# GS7a: a link of an upgraded cluster sees old deletes

**State:** open in a cluster that was founded before 0.4.0, until its level is 5. A model found it.

[GS7](GS7.md) and [LH1](LH1.md) have the cause and the fix: a link's lookups name it. A client of 0.3.0 takes only the result of the very query that it asked, so the fix waits until no such client is served. [Opening level 4](../opening-level-4.md) has the options.

`w29_a_link_of_an_upgraded_cluster_cannot_tell_a_name_that_was_deleted_before_it` is expected to fail.
