//! A ring of four members, for the examples.

use std::sync::Arc;

use keel_execution::Rules;
use keel_proof::*;

pub fn key(number: u32) -> SecretKey {
    SecretKey::from_seed(Hash::of("example", &number).0)
}

pub fn rules(owner: PublicKey) -> Rules {
    let member = |n| Member {
        server: ServerId(n),
        site: SiteId(n as u16),
        identity: key(n).public(),
        voting: key(n + 4).public(),
    };
    let plan = |ring| RingPlan {
        ring: RingId(ring),
        appointment: None,
        ruleset: Ruleset::NEWEST,
        members: (0..4).map(member).collect(),
    };
    let founding = Founding {
        name: "example".into(),
        time: Time(1 << 50),
        administrators: Administrators { keys: [owner].into(), threshold: 1 },
        sites: Vec::new(),
        servers: Vec::new(),
        rings: [0, 1].map(plan).into(),
    };
    let directory = Arc::new(Directory::new(founding).expect("the founding is sound"));
    Rules { committee: directory.rings[&RingId(1)].clone(), directory, verifier: Verifier::default() }
}
