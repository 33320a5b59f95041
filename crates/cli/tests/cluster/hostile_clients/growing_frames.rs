//! Frames that take many times their size once they are decoded.

use std::sync::mpsc;

use keel_net::{Endpoint, Frame, LinkEvent};
use keel_proof::catalog::Record;
use keel_proof::*;
use keel_server::Folder;
use keel_wire::admin::Instruction;
use keel_wire::consensus::ToConsensus;
use keel_wire::{Lane, Message, Tag};

use super::peak_memory_mib;
use crate::harness::{Cluster, eventually};

/// 8 MiB on the wire, and about 100 MiB in memory.
fn order() -> Frame {
    let records = vec![(VersionNumber(0), Record::PolicyOrder(Blob::default())); 645_000];
    let order = Order::new(ClusterId::default(), Command::Publish(records));
    let administrators = Administrators { keys: Default::default(), threshold: 1 };
    let founding_summary = FoundingSummary { administrators, layout: Hash::default() };
    let proven_order = ProvenOrder::new(founding_summary, Vec::new(), order);
    let instruction =
        Instruction { ring: RingId(1), proven_order, epoch_changes: Vec::new(), prepared: None };
    Frame::new(&Message::Consensus(ToConsensus::AdminOrder(Tag(0), instruction.into()))).unwrap()
}

#[test]
fn lying_servers_do_not_take_a_small_secondary_past_its_memory() {
    let (cluster, runtime) = (Cluster::start(), tokio::runtime::Runtime::new().unwrap());
    let (profile, order, _within) = (cluster.profile(), order(), runtime.enter());
    let directory = profile.directory();
    let server = |name| directory.servers.values().find(|server| server.name == name).unwrap();
    let (victim, mut links) = (server("bergen-secondary"), Vec::new());
    for liar in ["tokyo-secondary", "tokyo-primary"] {
        let identity = Folder::new(cluster.server(liar)).identity().unwrap();
        let endpoint = Endpoint::server(directory.cluster, &identity, server(liar)).without_stamps();
        // Otherwise the real server's links would displace these.
        cluster.kill(&[liar]);
        for lane in [Lane::Batches, Lane::Bulk] {
            let (closed, closings) = mpsc::channel();
            let link = endpoint
                .link(victim, lane, move |event| _ = closed.send(matches!(event, LinkEvent::Down(_))));
            (0..6).for_each(|_| _ = link.send_frame(order.clone()));
            links.push((link, closings));
        }
    }
    for (_, closings) in &links {
        eventually("the secondary closes the link", || {
            let (is_closed, used) = (closings.try_iter().any(|it| it), peak_memory_mib(&cluster, victim));
            assert!((1..=256).contains(&used), "the secondary took {used} MiB");
            is_closed
        });
    }
}
