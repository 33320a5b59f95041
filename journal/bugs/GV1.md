# GV1: an adder's database came back beside its old log

**State:** fixed. A model found it.

`sync` looked only at the source's names, and `cp` took a denied lookup for "no log". So a closed SQLite database was saved beside the log of its last open state, and had 10 rows of 210.

Both now ask the ring for each log that the source lacks, by a save whose condition cannot hold. She may not delete one, so she saves an empty file over it, in the database's bundle. Another's log, or an excluded one, holds the database back.
The empty log is saved again with each version of the database. Otherwise it would be over a day old, and no longer hers, when the database next has a log.

She may begin no publication, so a database that is the only job of its pass gets a bundle of its own. Her sync also did not tie a database to its logs, and now does.

**Limits.** A dry run calls the emptying a delete. A change over a day after the last is refused (GS9).
If a split runs through the database's own folder, she has no bundle. She then checks every condition, empties the logs, saves the database, and fills the logs. A failure in between leaves a database without its log, and an error.

The test is `whoever_may_only_add_empties_the_log_that_her_database_has_lost`.

GV1a is what is left: where a split parts a database from its log, the two have no bundle, and a failure between the saves leaves the database without its log.
