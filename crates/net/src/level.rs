//! The level of the running program, and whom it talks to (rule E11).

use std::ops::RangeInclusive;
use std::sync::LazyLock;

use keel_proof::{Founding, Ruleset};
use keel_wire::version_at;

/// With this variable set to `rehearse`, a development build acts as a build of [`Ruleset::MADE_UP`]. A release ignores it.
pub const MADE_UP_VARIABLE: &str = "KEEL_MADE_UP_LEVEL";

pub fn build_level() -> Ruleset {
    static LEVEL: LazyLock<Ruleset> = LazyLock::new(|| {
        if cfg!(debug_assertions) && std::env::var_os(MADE_UP_VARIABLE).is_some_and(|it| it == "rehearse") {
            Ruleset::MADE_UP
        } else {
            Ruleset::NEWEST
        }
    });
    *LEVEL
}

/// The versions that a server of this build takes links from. A later build sends only what the cluster's level has. An
/// earlier server could not execute the blocks, but a client only reads them, and so lasts one level longer.
pub(crate) fn versions_taken(
    build: Ruleset,
    founding: &Founding,
    cluster: Ruleset,
    is_server: bool,
) -> RangeInclusive<u16> {
    let oldest = if is_server { cluster } else { founding.oldest_clients(cluster) };
    version_at(oldest)..=version_at(build.next())
}

#[cfg(test)]
mod tests {
    use keel_proof::{Administrators, RingId, RingPlan, Time};

    use super::*;

    fn founded_at(ruleset: Ruleset) -> Founding {
        let catalog = RingPlan { ring: RingId::CATALOG, appointment: None, ruleset, members: Vec::new() };
        Founding {
            name: "test".into(),
            time: Time(0),
            administrators: Administrators { keys: Default::default(), threshold: 1 },
            sites: Vec::new(),
            servers: Vec::new(),
            rings: vec![catalog],
        }
    }

    #[test]
    fn a_cluster_serves_no_client_of_a_level_that_it_never_had() {
        let founding = founded_at(Ruleset::V4);
        assert_eq!(versions_taken(Ruleset(4), &founding, Ruleset(4), false), 9..=10);
        assert_eq!(versions_taken(Ruleset(5), &founding, Ruleset(5), false), 9..=11);
    }

    #[test]
    fn a_client_outlasts_a_server_by_one_level() {
        let founding = founded_at(Ruleset::V0);
        let taken = |build, cluster| {
            [true, false].map(|it| versions_taken(Ruleset(build), &founding, Ruleset(cluster), it))
        };
        assert_eq!(taken(3, 3), [8..=9, 8..=9]);
        assert_eq!(taken(4, 3), [8..=10, 8..=10]);
        assert_eq!(taken(4, 4), [9..=10, 8..=10]);
        assert_eq!(taken(5, 5), [10..=11, 9..=11]);
    }
}
