//! Rule W21: which records of an earlier layout a catalog gets back, and what proves them.

use crate::catalog::Record;
use crate::{Committee, Directory, Epoch, EpochChain, Era, Hash, Invalid, LayoutProof, ProvenLayout};
use crate::{Member, Order, RingId, Role, Server, ServerId, Time, Verifier};

impl Record {
    /// Whether this record gives out an id or takes one away, which no loss may undo.
    pub fn is_lasting(&self) -> bool {
        matches!(self, Self::Site(_) | Self::Server(_) | Self::Ring(_) | Self::Departure(_))
    }

    pub(super) fn rotation(&self) -> Option<(u64, Order)> {
        let Self::Rotation { generation, order } = self else { return None };
        Some((*generation, borsh::from_slice(order).ok()?))
    }
}

impl Server {
    /// Whether this record gives a second id to the server of `first`. That happens if the catalog has lost `first`, and
    /// `first` is from a release whose ids counted up, which are lower than those that are made from keys.
    pub fn repeats(&self, first: &Self) -> bool {
        self.identity == first.identity && self.id > first.id
    }
}

impl ProvenLayout {
    /// All the catalog's committees, and each other ring's announced one.
    fn committees(&self) -> Vec<Committee> {
        let announced = self.records().filter_map(|record| match record {
            Record::Announcement(it) => Some(it.committee),
            _ => None,
        });
        self.catalog().committees().iter().map(|it| Committee::clone(it)).chain(announced).collect()
    }

    fn removals(&self) -> impl Iterator<Item = (Server, Time)> {
        self.versions().iter().filter_map(|version| match Record::from_metadata(&version.metadata)? {
            Record::Departure(server) => Some((server, version.time)),
            _ => None,
        })
    }
}

impl Directory {
    /// The servers whose removals this newer layout has lost, and to which a recovery has given a seat since.
    ///
    /// ⚠ A seat alone is not enough. The catalog may have gone back to a committee from before the removal, and anyone can
    /// announce the next. Only the administrators begin an era.
    pub(super) fn seated_again(&self, layout: &ProvenLayout) -> Vec<ServerId> {
        let (mut seated, committees) = (Vec::new(), layout.committees());
        let kept = Vec::from_iter(layout.removals().map(|(server, _)| server.id));
        for held in self.layouts() {
            for (server, time) in held.removals().filter(|(it, _)| !kept.contains(&it.id)) {
                let (then, known) = (Era(time.since(self.founding.time).as_secs() / 60), held.committees());
                let seats_it = |it: &Committee| {
                    it.member(server.id).is_ok_and(|member| member.identity == server.identity)
                        && it.era >= then
                        && it.era
                            > known
                                .iter()
                                .filter(|old| old.ring == it.ring)
                                .fold(Era(0), |era, old| era.max(old.era))
                };
                if self.departed.contains_key(&server.id) && committees.iter().any(seats_it) {
                    seated.push(server.id);
                }
            }
        }
        seated
    }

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

    /// Whether this chain of the catalog is of a later era than ours, and does not follow from ours.
    pub fn is_contradicted_by(&self, chain: &EpochChain) -> bool {
        let Some(known) = self.layouts().last().map(|it| it.catalog()) else { return false };
        let (ours, committee) = (known.committee(), chain.committee());
        committee.ring == RingId::CATALOG
            && ours.era < committee.era
            && (self.has_retired_administrators_of(committee) || chain.conflicts_with(known))
    }

    /// Rule O5: whether retired administrators have recovered this chain of the catalog, and ours can recover it again.
    pub fn is_before_a_lost_rotation(&self, chain: &EpochChain) -> bool {
        let committee = chain.committee();
        self.is_contradicted_by(chain)
            && (self.has_retired_administrators_of(committee)
                || committee.appointment == self.appointment()
                || self.is_appointed_again_by(&chain.rotations()))
            && committee.members.iter().filter(|it| self.lists(it)).count() >= committee.quorum()
    }

    /// Whether this member is one of our primaries. Retired keys can make up any other.
    pub fn lists(&self, member: &Member) -> bool {
        self.servers
            .get(&member.server)
            .is_some_and(|it| (it.identity, it.role) == (member.identity, Role::Primary))
    }

    /// Whether these changes of administrators are valid, and [appoint ours again](Order::appoint_again).
    pub fn is_appointed_again_by(&self, rotations: &[Order]) -> bool {
        Order::appoint_again(rotations, &Vec::from_iter(self.rotations.values().cloned()))
            && Verifier::default()
                .rotations(self.cluster, &self.founding.administrators, None, rotations)
                .is_ok()
    }

    /// Takes these changes of administrators, from the founders on, if they go on from ours or appoint ours again. The
    /// directory's file does not have that.
    pub fn take_rotations(&mut self, rotations: &[Order]) {
        let (verifier, founders) = (Verifier::default(), &self.founding.administrators);
        if verifier.rotations(self.cluster, founders, self.appointment(), rotations).is_ok()
            || self.is_appointed_again_by(rotations)
        {
            for order in rotations {
                let generation = order.generation().expect("the changes were verified");
                self.amend(Record::Rotation { generation, order: crate::encode(order).into() });
            }
        }
    }

    /// Rule O5: whether the catalog lacked our last change of administrators when it was last read.
    pub fn is_ahead_of_the_catalog(&self) -> bool {
        let published = self.layouts().last().and_then(|layout| Self::appointment_in(layout.records()));
        published != self.appointment()
    }

    /// Each change of administrators that the catalog is known to have published, even if it has lost it since.
    pub fn all_rotations(&self) -> impl Iterator<Item = Order> {
        let proven = self.layouts().iter().flat_map(|layout| layout.records());
        self.rotations.values().cloned().chain(proven.filter_map(|record| Some(record.rotation()?.1)))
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
