//! Small secondaries keep to `memory_bytes`. `lab/soak.py` shows that for hours, and with faults.

use crate::bench::{Bench, succeed};

/// Most saves are in the preload, so that a slow machine makes as many.
#[test]
fn small_secondaries_keep_to_their_memory_through_170_000_saves() {
    let bench = Bench::new(
        "seed = 73\nduration_s = 20\nusers = 64\nfiles = 170000
        cluster = { secondary_memory_bytes = 100000000 }
        preload.size = { median = 256 }
        traffic = [
            { op = 'save', per_s = 5000, in_flight = 64, size = { median = 256 } },
            { op = 'read', per_s = 500 },
        ]",
    );
    succeed(&mut bench.run("run"));
    let servers = Vec::from_iter(bench.info("run").resources.into_iter().filter(|it| it.role == "secondary"));
    assert_eq!(servers.len(), 4);
    for server in servers {
        assert!(
            (1..=100_000_000).contains(&server.peak_memory_bytes),
            "{}: {}",
            server.name,
            server.peak_memory_bytes
        );
    }
}
