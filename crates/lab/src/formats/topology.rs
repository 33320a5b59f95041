//! Sites, the round trips between them, and the time that an operation needs for its messages alone.
//!
//! The arithmetic is that of `lab/floor.py`. A site is identified by its index in the file.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::document::{self, InvalidKey, require};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Topology {
    pub sites: Vec<String>,
    /// Symmetric, with zeros on the diagonal.
    pub round_trips_ms: Vec<Vec<f64>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    sites: toml::Table,
    #[serde(default)]
    round_trip_ms: BTreeMap<String, BTreeMap<String, f64>>,
}

impl Topology {
    pub fn load(file: &Path) -> Result<Self> {
        Self::parse(&file.display().to_string(), &document::read(file)?)
    }

    /// The consortium's eight sites.
    pub fn tidewater() -> Self {
        Self::parse("tidewater.toml", include_str!("../../../../lab/tidewater.toml"))
            .expect("the built-in topology is valid")
    }

    pub fn parse(name: &str, text: &str) -> Result<Self> {
        document::decode(document::parse(name, text)?)
            .and_then(Self::of)
            .map_err(|invalid| invalid.in_file(name))
    }

    fn of(file: File) -> Result<Self, InvalidKey> {
        let sites: Vec<String> = file.sites.keys().cloned().collect();
        require(!sites.is_empty(), "sites", "names no site")?;
        let listed = |a: &String, b: &String| file.round_trip_ms.get(a)?.get(b).copied();
        for (a, row) in &file.round_trip_ms {
            for (b, ms) in row {
                let key = format!("round_trip_ms.{a}.{b}");
                require(sites.contains(a) && sites.contains(b), &key, "is not a pair from [sites]")?;
                require((0.0..=10_000.0).contains(ms), &key, "must be from 0 to 10000")?;
                require(listed(b, a).is_none_or(|back| back == *ms), &key, "differs from the way back")?;
            }
        }
        let between = |a: &String, b: &String| {
            let ms = if a == b { Some(0.0) } else { listed(a, b).or_else(|| listed(b, a)) };
            ms.ok_or_else(|| InvalidKey {
                key: format!("round_trip_ms.{a}.{b}"),
                reason: "is missing".into(),
            })
        };
        let row = |a| sites.iter().map(|b| between(a, b)).collect::<Result<_, _>>();
        Ok(Self { round_trips_ms: sites.iter().map(row).collect::<Result<_, _>>()?, sites })
    }

    /// Multiplies every round trip by a workload's `delay_scale`.
    pub fn scaled(mut self, delay_scale: f64) -> Self {
        self.round_trips_ms.iter_mut().flatten().for_each(|ms| *ms *= delay_scale);
        self
    }

    pub fn site(&self, name: &str) -> Option<usize> {
        self.sites.iter().position(|site| site == name)
    }

    /// The one-way delay between two sites.
    pub fn delay_ms(&self, a: usize, b: usize) -> f64 {
        self.round_trips_ms[a][b] / 2.0
    }

    /// The 3f+1 sites nearest to `home`, home first.
    pub fn ring(&self, home: usize, f: usize) -> Vec<usize> {
        let mut sites: Vec<usize> = (0..self.sites.len()).collect();
        sites.sort_by(|a, b| self.delay_ms(home, *a).total_cmp(&self.delay_ms(home, *b)));
        sites.sort_by_key(|site| *site != home);
        sites.truncate(3 * f + 1);
        sites
    }

    /// One round trip to the client's (2f+1)th nearest member. No protocol can be faster.
    pub fn limit_ms(&self, client: usize, home: usize, f: usize) -> f64 {
        let ring = self.ring(home, f);
        let asked: Vec<f64> = ring.iter().map(|member| self.delay_ms(client, *member)).collect();
        self.heard(&ring, &asked, client, f)
    }

    /// The time that a save needs for its messages: to the leader, the proposal, the prepare votes, and the commit
    /// votes straight to the client.
    pub fn path_ms(&self, client: usize, home: usize, f: usize) -> f64 {
        let ring = self.ring(home, f);
        let proposed: Vec<f64> =
            ring.iter().map(|member| self.delay_ms(client, home) + self.delay_ms(home, *member)).collect();
        let prepared: Vec<f64> = ring
            .iter()
            .zip(&proposed)
            .map(|(member, at)| at.max(self.heard(&ring, &proposed, *member, f)))
            .collect();
        self.heard(&ring, &prepared, client, f)
    }

    /// When `listener` has 2f+1 of the messages that the members sent at these times.
    fn heard(&self, ring: &[usize], sent: &[f64], listener: usize, f: usize) -> f64 {
        let mut arrivals: Vec<f64> =
            ring.iter().zip(sent).map(|(member, at)| at + self.delay_ms(*member, listener)).collect();
        arrivals.sort_by(f64::total_cmp);
        arrivals[(2 * f).min(arrivals.len() - 1)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_floor_matches_floor_py() {
        let topology = Topology::tidewater();
        let hamburg = topology.site("hamburg").unwrap();
        assert_eq!(topology.sites[0], "boston");
        assert_eq!(topology.path_ms(hamburg, hamburg, 1), 66.0);
        assert_eq!(topology.limit_ms(hamburg, hamburg, 1), 44.0);
    }

    #[test]
    fn a_missing_pair_is_named() {
        let error = Topology::parse("t.toml", "[sites]\na = {}\nb = {}").unwrap_err();
        assert_eq!(error.to_string(), "t.toml: round_trip_ms.a.b: is missing");
    }
}
