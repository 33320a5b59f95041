# GS7: a guest was denied her folder's past, and a link saw old deletes

**State:** fixed. A model found it.

`--at TIME` now works in a guest's folder.

**GS7a.** The latest version of a deleted name is its delete, and a link was shown that. A denial would tell as much, and break `exists`.
We thought that the members had to know who asks. They need not: the server runs `LatestForLink`, which names the link's key, and whose lookup reads that key's grant. The reader takes it only for her own key, so a liar can hide a delete from nobody else.
A link is also denied a version that does not exist, since that differed from one that it may not see.

A drop box still learns from a save's version number that its name was used before ([LH4a](LH4a.md)). The test is `w29_a_link_cannot_tell_a_name_that_was_deleted_before_it`.
