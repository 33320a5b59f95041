//! The chunks part by itself, which needs this program's scripted ring.

use std::sync::Arc;

use keel_chunks::ChunkServer;
use keel_machine::*;
use keel_proof::content::ChunkId;
use keel_proof::map::{MemoryNodes, NodeSource};
use keel_proof::*;

use crate::ring::key;
use crate::world::{RING, World, ms};

struct OneChunk(ChunkId);

impl Disk for OneChunk {
    fn nodes(&self, _: RingId) -> Arc<dyn NodeSource> {
        Arc::new(MemoryNodes::default())
    }

    fn chunk(&self, id: &ChunkId) -> Option<Blob> {
        (*id == self.0).then(|| vec![7].into())
    }

    fn kept(&self, id: &ChunkId) -> Option<Kept> {
        (*id == self.0).then_some(Kept { size: 1, lease: None, owner: None })
    }

    fn kept_after(&self, after: Option<ChunkId>, _: usize) -> Vec<(ChunkId, Kept)> {
        Vec::from_iter(Some(self.0).zip(self.kept(&self.0)).filter(|_| after < Some(self.0)))
    }

    fn scrub(&self, _: Option<Blob>, _: &[KeyRange]) -> Scrubbed {
        Scrubbed::default()
    }

    fn nearly_full(&self) -> bool {
        false
    }
}

/// The server leaves the child ring while its state of the parent is still from before the split.
#[test]
fn chunks_that_were_left_to_a_ring_are_deleted_once_it_no_longer_has_their_project() {
    let mut world = World::new(0);
    let (before, me) = (world.ring.snapshot.clone().unwrap(), world.ring.members()[0]);
    let split = Split {
        ring: RING,
        range: before.epoch_chain.committee().range.clone(),
        at: Some(Key::new(ProjectId(world.project.0 - 1), "")),
        by_name: false,
        expires: world.now().time + ms(60_000),
    };
    let order =
        Order::new(world.directory.cluster, Command::Split(split)).signed_by(&key("administrator", 0));
    let order = ProvenOrder::new(world.directory.founding.founding_summary(), Vec::new(), order);
    let entry = world.entry(&key("identity", me.0.into()), world.file(""), Op::Split(Box::new(order)));
    world.certify(vec![entry]);
    let child = world.ring.epoch_chain.child_rings(Epoch(0)).next().unwrap();

    let chunk = ChunkId { project: world.project, hash: Hash::of_bytes(&[7]) };
    let context = Context { me, disk: Arc::new(OneChunk(chunk)), ..crate::unlisted::context(&world) };
    let (mut server, mut now) = (ChunkServer::new(context, world.now(), world.periods), world.now());
    let discards_after = |event| {
        let mut out = Vec::new();
        server.handle(now, Input::Event(event), &mut out);
        for _ in 0..100 {
            now = Now { instant: now.instant + ms(25), time: now.time + ms(25) };
            server.poll(now, &mut out);
            for action in Vec::from_iter(out.extract_if(.., |it| matches!(it, Action::Prefetch(..)))) {
                let Action::Prefetch(ticket, _, lookups) = action else { unreachable!() };
                lookups.iter().for_each(|lookup| lookup.run(&OneChunk(chunk)));
                server.handle(now, Input::Prefetched(ticket), &mut out);
            }
        }
        // A reconciliation discards too, but only what has no lease.
        out.iter()
            .any(|action| matches!(action, Action::Write(Write::Discard(id, Time(u64::MAX))) if *id == chunk))
    };
    let certified = |snapshot| Event::Certified { snapshot, blocks: Vec::new() };
    let events = [certified(before), Event::Left(child), certified(world.ring.snapshot.unwrap())];
    assert_eq!(events.map(discards_after), [false, false, true]);
}
