//! The names of databases' logs. SQLite and DuckDB replay whichever log they find beside a database, so whatever copies or
//! guards one must do so with its logs. A log's name is the database's with one of these endings.

/// SQLite's log of commits, and its journal of old pages.
pub const SQLITE_LOGS: &[&str] = &["-wal", "-journal"];

/// DuckDB's log, the one for commits during a checkpoint, and the one in which a restart joins those two.
pub const DUCKDB_LOGS: &[&str] = &[".wal", ".wal.checkpoint", ".wal.recovery"];

/// The name of the database whose log would have this name.
pub fn database_of(log: &str) -> Option<&str> {
    SQLITE_LOGS.iter().chain(DUCKDB_LOGS).find_map(|ending| log.strip_suffix(ending))
}
