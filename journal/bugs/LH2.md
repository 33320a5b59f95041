# LH2: after wrong clocks, a link read versions from before it

**State:** fixed. A model found it, as a link's holder.

Four places took a version whose time was at least the grant's as made after it. But a ring's time can fall back (H5), and a split project's grant has the first ring's time. So a later ring whose clocks were a minute ahead leaked too, with no fall.

**The rule:** each ring notes the height at which it took the grant, and a version is after it if it was born higher. Heights go on through a split, and a recovery that may have lost blocks voids every grant. Asking the timeline would have mended the fall, but not two rings' clocks.
A listing's moment has a time that the reader chooses, so no check of the query would do. The lookup itself never steps back over a version from before the link.

A later ring takes the grant a little after the first. What is deleted there in between is hidden, which is the safe side.

**LH2a,** found by reading. To let a download end, a link is served the version that was the latest at its start. The search took the first older version that was kept. If the true one had been erased, that was one from before the link, for a holder who knew its hash. The search now stops at a gap.

A link was also told of an old delete of a name above its folder, by `Earlier`. It may no longer ask that.

The tests are `w29_a_link_shows_nothing_old_whatever_the_clocks_were` and `w29_a_link_reads_no_older_version_once_that_of_its_start_is_erased`.
