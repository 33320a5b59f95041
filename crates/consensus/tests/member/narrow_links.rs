//! What a member makes of the rate that its own link has shown.

use std::time::Duration;

use keel_machine::{Action, LinkProbe};
use keel_proof::{Op, ServerId};
use keel_wire::Message;
use keel_wire::consensus::ToConsensus;

use crate::peers::key;
use crate::stage::{MOMENT, Stage};
use crate::watch::{certify, request, settled};

fn probe(stage: &Stage, bytes_per_s: u64, queueing: Duration) {
    for other in stage.others() {
        stage.tcp.record_probe(ServerId(other), LinkProbe { bytes_per_s, queueing });
    }
}

/// Nothing is certified, so the members would depose a leader that said so (rule L5).
#[test]
fn a_leader_whose_queue_waits_only_for_the_pacer_does_not_say_that_it_is_busy() {
    let mut stage = Stage::leading_users();
    probe(&stage, 250_000, Duration::from_millis(200));
    for _ in 0..30 {
        let grants = vec![(key("user", 0).public(), None); 500];
        let large = stage.peers.entry(1, stage.now.time, Op::Share { grants });
        stage.submit(large);
    }
    stage.run_for(MOMENT);
    assert!((3..30).contains(&stage.proposed().len()), "no queue stands");
    let said = Vec::from_iter(stage.actions.iter().filter_map(|action| match action {
        Action::Send(_, Message::Consensus(ToConsensus::Heartbeat(rings, _))) => Some(rings[0].busy),
        _ => None,
    }));
    assert!(!said.is_empty() && !said.contains(&true), "{said:?}");
}

/// Rule L7. The padding met no queue, so only the allowance for losses differs.
#[test]
fn a_leader_that_would_fill_our_link_gets_more_time_if_no_lag_explains_the_delay() {
    let patience = |bytes_per_s| {
        let (mut stage, mut tip) = settled();
        probe(&stage, bytes_per_s, Duration::ZERO);
        stage.say_delayed = vec![1, 2];
        let (censored, began) = (request(&mut stage), stage.now.instant);
        stage.submit(censored);
        while stage.complaint().is_none() {
            assert!(stage.now.instant.since(began) < Duration::from_secs(10));
            tip = stage.child(&tip, 0);
            certify(&mut stage, &tip);
            stage.run_for(Duration::from_millis(50));
        }
        stage.now.instant.since(began)
    };
    let [narrow, wide] = [100, 1_000_000_000].map(patience);
    assert!(narrow >= wide + Duration::from_millis(200), "{narrow:?} and {wide:?}");
}
