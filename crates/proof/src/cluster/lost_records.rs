//! Rule W21: which records of an earlier layout a catalog gets back, and what proves them.

use crate::catalog::Record;
use crate::{Directory, Epoch, Hash, Invalid, LayoutProof, ProvenLayout, RingId, Server, Verifier};

impl Record {
    /// Whether this record gives out an id or takes one away, which no loss may undo.
    pub fn is_lasting(&self) -> bool {
        matches!(self, Self::Site(_) | Self::Server(_) | Self::Ring(_) | Self::Departure(_))
    }
}

impl Server {
    /// Whether this record gives a second id to the server of `first`. That happens if the catalog has lost `first`, and
    /// `first` is from a release whose ids counted up, which are lower than those that are made from keys.
    pub fn repeats(&self, first: &Self) -> bool {
        self.identity == first.identity && self.id > first.id
    }
}

impl Directory {
    /// Whether this is a lasting record that the directory does not have, and that clashes with none that it has.
    pub fn lacks(&self, record: &Record) -> bool {
        let mut servers = self.servers.values().chain(self.departed.values());
        match record {
            Record::Site(site) => {
                self.sites.values().all(|it| it.id != site.id && (it.name != site.name || it.id > site.id))
            }
            Record::Server(server) => {
                let is_other = |it: &Server| it.id != server.id && it.identity != server.identity;
                let fits = |it: &Server| it.repeats(server) || is_other(it) && it.name != server.name;
                self.sites.contains_key(&server.site)
                    && self.servers.values().all(fits)
                    && self.departed.values().all(is_other)
            }
            Record::Ring(plan) => !self.rings.contains_key(&plan.ring),
            Record::Departure(server) => {
                !self.departed.contains_key(&server.id)
                    && servers.all(|it| it.id != server.id || it.identity == server.identity)
            }
            _ => false,
        }
    }

    /// Two directories with the same digest [lack](Self::lacks) none of each other's records.
    pub fn digest_of_ids(&self) -> Hash {
        let [servers, departed] = [&self.servers, &self.departed].map(|it| Vec::from_iter(it.keys()));
        let (sites, rings) = (Vec::from_iter(self.sites.keys()), Vec::from_iter(self.rings.keys()));
        Hash::of("keel/layout-ids/1", &(sites, servers, departed, rings))
    }

    /// Verifies a layout that may be of a history which the catalog has dropped.
    ///
    /// ⚠ Retired administrators could sign a recovery from the founding on, and so certify any layout. So each recovery
    /// must be one that we know, or be by our administrators or later ones.
    pub fn verify_earlier(&self, verifier: &Verifier, proof: LayoutProof) -> Result<ProvenLayout, Invalid> {
        let known = self.layouts().last().map_or(&[][..], |layout| layout.catalog().since(Epoch(0)));
        for order in
            proof.epoch_changes.iter().filter(|it| !known.contains(it)).filter_map(|it| it.recovery_order())
        {
            verifier.proven_order(self.cluster, self.appointment(), order)?;
        }
        verifier.layout(self.epoch_chain(RingId::CATALOG).expect("a directory has a catalog"), proof)
    }
}
