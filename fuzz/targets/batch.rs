//! Whatever users and administrators sign, execution ends, and a member agrees with the leader.
#![no_main]

use keel_fuzz::{CLUSTER, Step, decode, key, write_seeds};
use keel_proof::{Op, Order, encode};

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    CLUSTER.steps.windows(2).map(encode)
}

fn check(bytes: &[u8]) {
    let Some(mut steps) = decode::<Vec<Step>>(bytes) else { return };
    for (author, _, op) in &mut steps {
        if let Op::Order(order) = op {
            **order = Order::new(order.cluster, order.command.clone()).signed_by(&key(*author));
        }
    }
    for ring in [&CLUSTER.catalog, &CLUSTER.ring] {
        let (block, drafted) = ring.execute(&steps);
        let checked =
            ring.rules.check(&ring.tip.header, &ring.tip.state, &block).expect("the leader was honest");
        assert_eq!(checked.outcomes, drafted.outcomes);
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds("batch", seeds()), |bytes: &[u8]| check(bytes));
