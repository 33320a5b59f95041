//! Checks that each file has one total order of versions: no two clients see different versions with one number, or
//! at one place in the file's history.

use std::collections::BTreeMap;

use keel_proof::{Key, RequestId, VersionNumber};

use super::observation::Observation;
use super::verdict::{Violation, require};

/// For each version that any user saw, the request that made it.
pub type Ledger = BTreeMap<(Key, VersionNumber), RequestId>;

pub fn one_order(observations: &[Observation]) -> Result<Ledger, Violation> {
    let mut first = BTreeMap::new();
    for observation in observations.iter().filter(|observation| observation.request.is_some()) {
        let earlier =
            *first.entry((observation.key.clone(), observation.number.count())).or_insert(observation);
        require(
            (earlier.request, earlier.number) == (observation.request, observation.number),
            "one order of versions",
            || format!("{earlier} and {observation}, made by different requests"),
        )?;
    }
    for (earlier, later) in first.values().zip(first.values().skip(1)) {
        require(earlier.key != later.key || earlier.number < later.number, "one order of versions", || {
            format!("{earlier} comes before {later}")
        })?;
    }
    Ok(first.into_values().filter_map(|it| Some(((it.key.clone(), it.number), it.request?))).collect())
}
