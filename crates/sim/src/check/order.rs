//! Checks that each file has one total order of versions: no two clients see different versions with one number.

use std::collections::BTreeMap;

use keel_proof::{Key, RequestId, VersionNumber};

use super::observation::Observation;
use super::verdict::{Violation, require};

/// For each version that any user saw, the request that made it.
pub type Ledger = BTreeMap<(Key, VersionNumber), RequestId>;

pub fn one_order(observations: &[Observation]) -> Result<Ledger, Violation> {
    let mut first = BTreeMap::new();
    for observation in observations.iter().filter(|observation| observation.request.is_some()) {
        let earlier = *first.entry((observation.key.clone(), observation.number)).or_insert(observation);
        require(earlier.request == observation.request, "one order of versions", || {
            format!("{earlier} and {observation}, made by different requests")
        })?;
    }
    Ok(first.into_iter().filter_map(|(version, observation)| Some((version, observation.request?))).collect())
}
