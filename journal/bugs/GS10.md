# GS10: a link's holder could read the catalog

**State:** fixed in a cluster that is founded at level 4, and open in an older one until its level is 5. A model found it.

Anyone could read the catalog, since a client must find rings, projects and keys before it has any right. Until links, only invited people had the servers' addresses.
Rule Q13 ends that. [The catalog's guests](../the-catalogs-guests.md) has the design, and the three other places where the same names were.

Its test is `grants::q13_a_key_that_is_not_enrolled_lists_nobody_and_no_proof_shows_her_a_name`. The planted bugs are named `q13-`.

An older cluster must serve clients of 0.3.0, which read the catalog under keys that they make up. [Opening level 4](../opening-level-4.md) has what was tried. `upgrades::a_link_of_an_upgraded_cluster_lists_no_project` is expected to fail.
