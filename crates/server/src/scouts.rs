//! Reading the map ahead of the parts, while it is cold.
//!
//! A part has one thread, and so reads one node at a time, where a disk can read dozens. So as a message is taken
//! in, other threads look its files up in the ring's last checkpoint, which has every node that is only on disk.
//!
//! Scouts decide nothing, and nobody waits for them. They leave the nodes in the cache. A part that falls behind
//! gives them a longer lead, and so catches up.

use std::collections::HashMap;
use std::sync::Arc;

use keel_machine::{Peer, Snapshot};
use keel_proof::limits::PATH_BYTES;
use keel_proof::state::State;
use keel_proof::{Entry, Key, Query, RingId};
use keel_wire::Message;
use keel_wire::ring::{ToMember, ToRing};
use keel_wire::tree::{ToHolder, ToTree};
use parking_lot::RwLock;
use tokio::runtime::{self, Runtime};
use tokio::sync::Semaphore;

use crate::Error;

/// They are started when there is work, and end when there has been none for a while.
const THREADS: usize = 16;

/// More lookups than this are left to the parts. Clients have a share of their own, so that they crowd out no block.
const WAITING: usize = 2048;

pub(crate) struct Scouts {
    /// Only its threads for blocking work are used. `None` once it is dropped.
    runtime: Option<Runtime>,
    checkpoints: RwLock<HashMap<RingId, State>>,
    client_room: Arc<Semaphore>,
    server_room: Arc<Semaphore>,
}

#[derive(Clone, Copy)]
enum Errand {
    Read,
    Update,
}

impl Scouts {
    pub fn new() -> Result<Self, Error> {
        let mut builder = runtime::Builder::new_current_thread();
        let runtime =
            builder.max_blocking_threads(THREADS).thread_name("scout").build().map_err(Error::Thread)?;
        let [client_room, server_room] = [WAITING; 2].map(|room| Arc::new(Semaphore::new(room)));
        Ok(Self { runtime: Some(runtime), checkpoints: RwLock::default(), client_room, server_room })
    }

    pub fn note_checkpoints(&self, snapshots: &[Snapshot]) {
        self.checkpoints.write().extend(snapshots.iter().map(|it| (it.ring(), it.state.clone())));
    }

    /// Returns at once.
    pub fn read_ahead(&self, from: Peer, message: &Message) {
        let Some((ring, errand, keys)) = errands(from, message) else { return };
        let Some(state) = self.checkpoints.read().get(&ring).cloned() else { return };
        let room = if matches!(from, Peer::Client(_)) { &self.client_room } else { &self.server_room };
        for key in keys.into_iter().filter(|key| key.path.len() <= PATH_BYTES) {
            let (Some(runtime), Ok(place)) = (&self.runtime, Arc::clone(room).try_acquire_owned()) else {
                return;
            };
            let (state, key) = (state.clone(), key.clone());
            // A missing node is for the part to find, and to mend.
            runtime.spawn_blocking(move || {
                let _place = place;
                match errand {
                    Errand::Read => drop(state.latest(&key)),
                    Errand::Update => drop(state.fetch_for_update(&key)),
                }
            });
        }
    }
}

impl Drop for Scouts {
    /// A disk that hangs must not keep the server from ending.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

fn errands(from: Peer, message: &Message) -> Option<(RingId, Errand, Vec<&Key>)> {
    let (ring, entries): (_, Vec<&Entry>) = match (from, message) {
        (Peer::Client(_), Message::Tree(ToTree::Read(read))) => {
            let (Query::Latest(key) | Query::Version(key, _)) = &read.query else { return None };
            return Some((read.ring, Errand::Read, vec![key]));
        }
        (Peer::Client(_), Message::Ring(ToRing::Submit { asker, update })) => {
            (asker.ring, vec![&update.entry])
        }
        (Peer::Server(_), Message::Ring(ToRing::Member { ring, message, .. })) => match message {
            ToMember::Forward { update, .. } => (*ring, vec![&update.entry]),
            ToMember::Propose { parcel, .. } => (*ring, parcel.block.batch.entries.iter().collect()),
            ToMember::Fetched { parcels, .. } => {
                (*ring, parcels.iter().flat_map(|parcel| &parcel.block.batch.entries).collect())
            }
            _ => return None,
        },
        (Peer::Server(_), Message::Tree(ToTree::Holder { ring, message: ToHolder::Push(push) })) => {
            (*ring, push.blocks.iter().flat_map(|block| &block.batch.entries).collect())
        }
        _ => return None,
    };
    Some((ring, Errand::Update, entries.into_iter().map(|entry| &entry.signed.request.key).collect()))
}
