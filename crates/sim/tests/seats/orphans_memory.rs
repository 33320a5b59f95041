//! What a lying leader sends, and nobody has verified, must take little memory. Linux only.

use std::sync::Arc;
use std::time::Duration;

use keel_proof::{Batch, Block, Condition, Epoch, Hash, Header, Height, RingId, ServerId, View};
use keel_sim::{Ask, Detail, Node, Shape, Sim, Told};
use keel_wire::consensus::{FullBlock, ToConsensus, ToMember};
use keel_wire::{FRAME_BYTES, Message};

fn resident_mb() -> u64 {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    statm.split(' ').nth(1).unwrap().parse::<u64>().unwrap() * 4096 / 1_000_000
}

/// Server 1 leads rings 1, 5 and 9, and serves them well. It also sends server 2 nine proposals for each, which have no
/// parent and no request, and two million empty contents.
fn megabytes_held_after_orphans() -> u64 {
    let mut sim = Sim::new(1, Shape { projects: 9, ..Shape::tolerating(1) }, Detail::Nothing);
    let (liar, before) = (ServerId(1), resident_mb());
    for (ring, project) in [1, 5, 9].map(|nth| (RingId(nth), sim.projects[nth as usize - 1])) {
        let save = Ask::Save(keel_proof::Key::new(project, "file"), vec![1].into(), Condition::Always);
        let Some(Told::Outcome(told)) = sim.call(0, save).told().cloned() else { panic!() };
        for nth in 0..9 {
            let height = Height(told.certificate.header.height.0 + 500 + nth);
            let header = Header { height, parent: Hash::default(), ..told.certificate.header.clone() };
            let block = Arc::new(Block { header, batch: Batch::default() });
            let full_block = FullBlock { block, contents: vec![Default::default(); 2_000_000] };
            let message = ToMember::Propose { view: View(0), full_block };
            let bytes =
                borsh::to_vec(&Message::Consensus(ToConsensus::Member { ring, epoch: Epoch(0), message }))
                    .unwrap();
            assert!(bytes.len() <= FRAME_BYTES);
            sim.forge(liar, Node::Server(ServerId(2)), borsh::from_slice(&bytes).unwrap());
            sim.run_for(Duration::from_millis(200));
        }
    }
    sim.run_for(Duration::from_secs(120));
    resident_mb().saturating_sub(before)
}

/// It runs itself again as a process of its own, since other tests' memory would count too.
#[test]
fn a_leader_cannot_fill_a_members_memory_with_orphans() {
    if std::env::var_os("IS_ALONE").is_some() {
        return println!("<{}>", megabytes_held_after_orphans());
    }
    let mut alone = std::process::Command::new(std::env::current_exe().unwrap());
    alone.args([
        "--nocapture",
        "--exact",
        "orphans_memory::a_leader_cannot_fill_a_members_memory_with_orphans",
    ]);
    let output = alone.env("IS_ALONE", "1").output().unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    let held: u64 = said.split(['<', '>']).nth(1).expect(&said).parse().unwrap();
    assert!(held < 500, "two minutes after 216 MB were sent, one member holds {held} MB");
}
