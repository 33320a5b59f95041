//! Keeps the directory up to date with the catalog's layout records, and reports what is new in the catalog's log.

use std::sync::Arc;

use keel_machine::{Action, Context, Notice, Snapshot};
use keel_proof::catalog::Record;
use keel_proof::map::MissingNode;
use keel_proof::propagation::News;
use keel_proof::{Directory, Epoch, EpochChain, Hash, Header, LayoutProof, ProjectId, ProvenLayout};
use keel_proof::{PublicKey, Server};

#[derive(Default)]
pub struct Layout {
    /// The catalog's epoch and root when it was last read, and the layout records that it held.
    epoch: Epoch,
    root: Hash,
    records: Vec<Record>,
    /// The end of the catalog's log at that root.
    end_of_news: u64,
    /// The epoch and the end of the log that were last reported.
    reported: (Epoch, u64),
    /// How far the log has been searched for revocations. Its numbers rise across recoveries too.
    searched: u64,
    /// The root of the last unserved state that was searched for servers.
    unserved: Hash,
}

impl Layout {
    /// The notice to raise after [`Self::read`], if the catalog's epoch or the end of its log has changed.
    pub fn report(&mut self, Snapshot { epoch_chain, .. }: &Snapshot) -> Option<Notice> {
        let now @ (_, end_of_news) = (epoch_chain.committee().epoch, self.end_of_news);
        (std::mem::replace(&mut self.reported, now) != now)
            .then(|| Notice::Catalog { epoch_chain: epoch_chain.clone(), end_of_news })
    }

    /// After [`Self::read`], reports those whom the next page of the catalog's log revokes. One call reads one page, so
    /// that a long log does not hold up reads after a restart. Returns whether another page can be read at once.
    pub fn report_revocations(&mut self, catalog: &Snapshot, out: &mut Vec<Action>) -> bool {
        if self.searched >= self.end_of_news {
            return false;
        }
        let (mut keys, before) = (Vec::new(), self.searched);
        for (number, news) in catalog.state.news(self.searched).unwrap_or_default() {
            self.searched = number;
            if let News::Revoked(key) | News::DeviceEnded { key, .. } = news {
                keys.push(key);
            }
        }
        out.extend((!keys.is_empty()).then_some(Action::Notice(Notice::Revoked(keys))));
        before < self.searched && self.searched < self.end_of_news
    }

    /// The amended directory, if this state, which is not current, is newer and lists a server that the directory lacks.
    /// After a recovery, a member may need that very server to become current.
    pub fn find_servers(&mut self, catalog: &Snapshot, directory: &Directory) -> Option<Directory> {
        let Snapshot { epoch_chain, certificate, state } = catalog;
        if std::mem::replace(&mut self.unserved, certificate.header.root) == certificate.header.root {
            return None;
        }
        let is_known = |id| directory.servers.contains_key(&id) || directory.departed.contains_key(&id);
        state
            .layout()
            .ok()?
            .iter()
            .find(|record| matches!(record, Record::Server(it) if !is_known(it.id)))?;
        let layout = ProvenLayout::from_state(epoch_chain.clone(), certificate, state).ok()?;
        let mut directory = directory.clone();
        directory.adopt(Arc::new(layout)).then_some(directory)
    }

    /// The amended directory, if this state of the catalog changes it. A new epoch changes its proof, since a
    /// client that has heard of that epoch takes no proof from an earlier one.
    pub fn read(
        &mut self,
        catalog: &Snapshot,
        directory: &Directory,
    ) -> Result<Option<Directory>, MissingNode> {
        let header = &catalog.certificate.header;
        if (header.epoch, header.root) == (self.epoch, self.root) {
            return Ok(None);
        }
        self.end_of_news = catalog.state.watermarks(ProjectId::CATALOG)?.news;
        // The directory's file may be newer than this server's copy of the catalog.
        if directory.layouts().last().is_some_and(|held| held.as_of() > (header.epoch, header.height)) {
            return Ok(None);
        }
        let records = catalog.state.layout()?;
        let is_news = records != self.records
            || header.ruleset > directory.level()
            || (header.epoch != self.epoch && !records.is_empty());
        let prove =
            || ProvenLayout::from_state(catalog.epoch_chain.clone(), &catalog.certificate, &catalog.state);
        let layout = is_news.then(prove).transpose()?;
        (self.epoch, self.root, self.records) = (header.epoch, header.root, records);
        Ok(layout.map(|layout| {
            let mut directory = directory.clone();
            directory.adopt(Arc::new(layout));
            directory
        }))
    }
}

/// Rule R5: the amended directory, if this proof is news to us, and adds the caller. `epoch_chain` and `last` are how far
/// our own copy of the catalog has come.
pub fn take_shown(
    Context { directory, verifier, .. }: &Context,
    (epoch_chain, last): (&EpochChain, Option<&Header>),
    caller: PublicKey,
    proof: &LayoutProof,
) -> Option<Directory> {
    if directory.servers.values().any(|it| it.identity == caller) {
        return None;
    }
    // The proof must go on from the newest epoch that we know, or the keys of a retired one could give a false layout.
    let held = directory.layouts().last();
    let known = held.map(|it| it.catalog()).filter(|it| it.committee().epoch > epoch_chain.committee().epoch);
    let known = known.unwrap_or(epoch_chain);
    let reached = held.map(|it| it.as_of()).max(last.map(|it| (it.epoch, it.height)));
    let places = Vec::from_iter(proof.pages.iter().map(|(it, _)| (it.header.epoch, it.header.height)));
    if places.iter().any(|place| place.0 < known.committee().epoch || Some(*place) <= reached) {
        return None;
    }
    let layout = verifier.layout(known.clone(), proof.clone()).ok()?;
    if places.iter().any(|(epoch, height)| layout.catalog().has_lost(*epoch, *height)) {
        return None;
    }
    let mut new = Directory::clone(directory);
    new.adopt(Arc::new(layout));
    // A lost history may list another server under the id of one that ours has, or has removed.
    let clashes = |server: &Server| {
        new.departed.contains_key(&server.id)
            || directory.servers.get(&server.id).is_some_and(|ours| ours.identity != server.identity)
    };
    let is_listed = new.servers.values().any(|it| it.identity == caller);
    (is_listed && !new.servers.values().any(clashes)).then_some(new)
}
