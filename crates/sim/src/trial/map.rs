//! Makes a simulated cluster with the sites and round trips of the lab's topology.

use std::collections::BTreeMap;

use serde::Deserialize;

use crate::Shape;

#[derive(Deserialize)]
struct Map {
    sites: BTreeMap<String, toml::Table>,
    round_trip_ms: BTreeMap<String, BTreeMap<String, u16>>,
}

impl Map {
    fn round_trip_ms(&self, a: &str, b: &str) -> u16 {
        let listed = |from: &str, to: &str| self.round_trip_ms.get(from)?.get(to).copied();
        listed(a, b).or(listed(b, a)).unwrap_or(0)
    }
}

impl Shape {
    /// The seven sites of `lab/tidewater.toml` that are nearest to `home`, in the order in which they lead ring 1.
    /// The eighth comes next, for a shape that has a site without a member.
    pub fn tidewater(home: &str) -> Self {
        Self::tidewater_tolerating(2, home)
    }

    /// The same with 3f+1 sites, for an f of at most 2.
    pub fn tidewater_tolerating(faults: usize, home: &str) -> Self {
        let map: Map =
            toml::from_str(include_str!("../../../../lab/tidewater.toml")).expect("the map parses");
        assert!(map.sites.contains_key(home), "{home} is not on the map");
        let shape = Self { secondaries: Vec::new(), ..Self::tolerating(faults) };
        let mut sites: Vec<_> = map.sites.keys().collect();
        sites.sort_by_key(|site| map.round_trip_ms(home, site));
        sites[..shape.sites()].rotate_right(1);
        let row = |from: &&String| sites.iter().map(|to| map.round_trip_ms(from, to)).collect();
        Self { round_trips_ms: Some(sites.iter().map(row).collect()), ..shape }
    }
}
