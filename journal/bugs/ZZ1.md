# ZZ1: a passed holder's DuckDB log was saved beside a newer database

**State:** fixed. A model found it.

[LB1](LB1.md)'s cure knew only SQLite's names for a log. `NAME.wal` now rests on its database's lease too.
