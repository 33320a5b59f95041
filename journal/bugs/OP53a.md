# OP53a: a ring that kept a lost `rotate` takes no order under its repetition

**State:** open

A model found it with [OP53](OP53.md). Such a ring saves, and takes the catalog's news. But it cannot be moved or recovered, and a later `rotate` does not reach it. `keel status` reports it.

Its committee names the lost change by a digest alone, and every verifier demands that digest of each order. A handover to the repetition would have to carry the lost order too, in a new form that clients, the catalog and both verifiers check. That was not tried. Its script in `audit/bugs` is expected to fail.
