# GS10: a link's holder could read the catalog

**State:** fixed. A model found it.

Anyone could read the catalog, since a client must find rings, projects and keys before it has any right. Until links, only invited people had the servers' addresses.
Rule Q13 ends that. [The catalog's guests](../the-catalogs-guests.md) has the design, and the three other places where the same names were.

Its test is `grants::q13_a_key_that_is_not_enrolled_lists_nobody_and_no_proof_shows_her_a_name`. The planted bugs are named `q13-`.
