# LH3b: a ring's watermarks name a removal that the catalog lost

**State:** open. The model that found [LH3](LH3.md) saw it by reading.

`Watermarks` needs no right. Its result has the first removal from a group that a recovery of the catalog has lost, and its proof has a leaf of them. The section is empty at all other times, and once a manager has removed her again.

Only `keel admin status` uses that field, and it could read the ring's register, which Q13 guards. But released clients run this lookup over its proof, so the cure needs a new query, and the old one closed to strangers. The expected failure is `q13_a_rings_watermarks_name_nobody`.
