//! The names of databases' logs. SQLite and DuckDB replay whichever log they find beside a database, so whatever copies or
//! guards one must do so with its logs. A log's name is the database's with one of these endings.

/// SQLite's log of commits, and its journal of old pages.
pub const SQLITE_LOGS: &[&str] = &["-wal", "-journal"];

/// DuckDB's log, the one for commits during a checkpoint, and the one in which a restart joins those two.
pub const DUCKDB_LOGS: &[&str] = &[".wal", ".wal.checkpoint", ".wal.recovery"];

/// So much of a file tells whether it is a database.
pub const HEADER_BYTES: u64 = 16;

/// The name of the database whose log would have this name.
pub fn database_of(log: &str) -> Option<&str> {
    SQLITE_LOGS.iter().chain(DUCKDB_LOGS).find_map(|ending| log.strip_suffix(ending))
}

/// The endings of the logs of a file that begins with these [`HEADER_BYTES`]. There are none unless it is a database.
pub fn logs_by_header(header: &[u8]) -> &'static [&'static str] {
    if header.starts_with(b"SQLite format 3\0") {
        SQLITE_LOGS
    } else if header.get(8..12) == Some(b"DUCK") {
        DUCKDB_LOGS
    } else {
        &[]
    }
}
