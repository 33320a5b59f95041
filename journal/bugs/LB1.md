# LB1: a passed holder's SQLite log undid another site's commits

**State:** fixed. A model found it.

A lease guarded only the locked file, and SQLite never locks its logs. So a mount that had slept saved its old log again, and the next open replayed it. See [leases](../leases.md#what-a-lease-guards).

Tests: `a_passed_holders_log_never_comes_back_beside_its_database`, and the three that follow it.
