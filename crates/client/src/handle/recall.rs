//! Rule W21: reaching a cluster that has been recovered from the backups of servers which this client knows to be removed.

use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keel_net::LinkEvent;
use keel_proof::{Epoch, Hash, Order, ProvenLayout, RingId, Role, Server, ServerId, Verifier};
use keel_wire::consensus::ToConsensus;
use keel_wire::reply::Reply;
use keel_wire::{Lane, Message, Tag};
use tokio::sync::mpsc;

use super::Client;
use crate::driver::lock;

impl Client {
    /// Asks a server that the directory does not list, at the address in this record. The caller must set a time limit.
    pub async fn ask_unlisted(&self, server: &Server, question: &Message) -> Option<Reply> {
        self.endpoint().look_up(server).await;
        let (sender, mut events) = mpsc::unbounded_channel();
        let link = self.endpoint().link(server, Lane::Batches, move |event| match event {
            LinkEvent::Message(Message::Reply(_, reply)) => _ = sender.send(Some(reply)),
            LinkEvent::Down(_) => _ = sender.send(None),
            _ => {}
        });
        link.send(question);
        events.recv().await?
    }

    /// Lists these removed servers again, for as long as this client lives.
    pub fn recall(&self, servers: &[ServerId]) {
        let _records = lock(&self.0.records);
        let mut new = (*self.directory()).clone();
        servers.iter().for_each(|server| new.recall(*server));
        self.driver().cluster_view(|cluster_view| cluster_view.amend(Arc::new(new)));
    }

    /// Rule O5: see [`keel_proof::Directory::take_rotations`].
    pub fn take_rotations(&self, rotations: &[Order]) {
        let _records = lock(&self.0.records);
        let mut new = (*self.directory()).clone();
        new.take_rotations(rotations);
        self.driver().cluster_view(|cluster_view| cluster_view.amend(Arc::new(new)));
    }

    /// The layout of a removed primary, if it proves that a recovery has given that server a seat again. The question tells
    /// the server nothing of the user.
    pub(super) async fn layout_of_recalled_servers(&self) -> Option<ProvenLayout> {
        let (directory, mut answers) = (self.directory(), FuturesUnordered::new());
        for server in directory.departed.values().filter(|server| server.role == Role::Primary) {
            answers.push(self.layout_that_recalls(server));
        }
        loop {
            if let layout @ Some(_) = answers.next().await? {
                return layout;
            }
        }
    }

    async fn layout_that_recalls(&self, server: &Server) -> Option<ProvenLayout> {
        let question =
            Message::Consensus(ToConsensus::GetLayout { tag: Tag(1), known: Hash::default(), nth: 0 });
        let Reply::Layout(proof) = self.ask_unlisted(server, &question).await? else { return None };
        let mut directory = (*self.directory()).clone();
        let layout = directory.verify_earlier(&Verifier::default(), proof?).ok()?;
        directory.adopt(Arc::new(layout.clone()));
        directory.servers.get(&server.id)?;
        self.follow(RingId::CATALOG, layout.catalog().since(Epoch(0))).ok()?;
        // ⚠ The keys of an epoch that has ended prove nothing.
        let signers = layout.catalog().committee_at(layout.as_of().0)?;
        (**signers == *self.committee(RingId::CATALOG)).then_some(layout)
    }
}
