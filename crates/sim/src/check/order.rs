//! Each file has one total order of versions. No two clients see conflicting versions with one number.

use std::collections::BTreeMap;

use keel_proof::{Key, RequestId, VersionNumber};

use super::sighting::Sighting;
use super::{Violation, require};

/// The request that made each version that anyone saw.
pub type Ledger = BTreeMap<(Key, VersionNumber), RequestId>;

pub fn one_order(sightings: &[Sighting]) -> Result<Ledger, Violation> {
    let mut first = BTreeMap::new();
    for sighting in sightings.iter().filter(|sighting| sighting.request.is_some()) {
        let earlier = *first.entry((sighting.key.clone(), sighting.number)).or_insert(sighting);
        require(earlier.request == sighting.request, "one order of versions", || {
            format!("{earlier} and {sighting}, made by different requests")
        })?;
    }
    Ok(first.into_iter().filter_map(|(version, sighting)| Some((version, sighting.request?))).collect())
}
