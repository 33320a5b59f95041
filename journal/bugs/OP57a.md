# OP57a: while the catalog is down, a new server's address cannot be corrected

**State:** open

It is what the fix of [OP57](OP57.md) left. An introduced address would give way to the first order's, once the catalog publishes that.

**Tests.** `audit/bugs/OP57a.sh`, which is expected to fail.
