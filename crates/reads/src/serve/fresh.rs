//! Merges fresh reads into rounds, so that the ring's work grows with the number of sites, and not of readers.
//!
//! A round puts its readers' nonces under one Merkle root, and asks every member to attest to that root. So a
//! reader shares only a round that began after its read did. The round ends when any 2f+1 attestations are at or
//! below the certificate that we hold. A member that attests to a higher position is left out, like a silent
//! member. Rules Q3 and Q4 say why the answer is then fresh.
//!
//! A site's member runs its rounds, over the links that carry its votes. A secondary runs them at a site with no
//! member, or while that member is faulty or crowded.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::{Action, Instant, Snapshot};
use keel_proof::{Attestation, Epoch, Freshness, Hash, Height, MerklePath, RingId, ServerId, merkle_paths};
use keel_wire::Message;
use keel_wire::consensus::ToConsensus;
use keel_wire::reply::Declined;

use super::reader::Reader;
use crate::ctx::Ctx;

/// A new round starts at most this often. That bounds what any number of readers can make the members sign.
const PACE: Duration = Duration::from_millis(16);
/// While a round has been open for longer than this, the members or their links are overloaded, and more rounds would
/// add to that. The next round then waits for as long again as the oldest is late, up to [`ASK_AGAIN`].
const LATE: Duration = Duration::from_millis(300);
/// When silent members are asked again. It is longer than the slowest round trip plus a signature.
const ASK_AGAIN: Duration = Duration::from_millis(500);
/// A round that has not ended after this long declines its readers.
const GIVE_UP: Duration = Duration::from_secs(3);
/// A secondary that stands in for a member asks for attestations this often, even with no reader, to keep its links to
/// the members open. Opening them takes up to four round trips, and an unused link is closed after a minute.
const KEEP_LINKS: Duration = Duration::from_secs(40);

#[derive(Default)]
pub struct Rounds {
    /// The readers that wait for the next round.
    gathered: Vec<Reader>,
    rests_until: Instant,
    open: Vec<Round>,
    readers: usize,
    /// The epoch whose members were last asked, and when to ask them again for the links' sake.
    links_kept: (Epoch, Instant),
    /// The lowest height that a round has come to lack, and lacks nothing else.
    pub wanted: Option<Height>,
}

struct Round {
    root: Hash,
    readers: Vec<(Reader, MerklePath)>,
    /// The attestations so far. They are verified only once they would end the round.
    heard: BTreeMap<ServerId, (Epoch, Attestation)>,
    /// Whether an attestation or a certificate has arrived since the attestations were last counted.
    news: bool,
    asks_again: Instant,
    began: Instant,
}

impl Rounds {
    pub fn readers(&self) -> usize {
        self.readers
    }

    pub fn join(&mut self, reader: Reader) {
        self.gathered.push(reader);
        self.readers += 1;
    }

    /// The caller has checked that `attestation` is from the member that it names.
    pub fn on_attested(&mut self, epoch: Epoch, nonce: Hash, attestation: Attestation) {
        let Some(round) = self.open.iter_mut().find(|round| round.root == nonce) else { return };
        if round.heard.get(&attestation.server).is_none_or(|(before, _)| *before < epoch) {
            round.heard.insert(attestation.server, (epoch, attestation));
            round.news = true;
        }
    }

    pub fn on_advance(&mut self) {
        self.open.iter_mut().for_each(|round| round.news = true);
    }

    pub fn deadline(&self) -> Option<Instant> {
        let next = (!self.gathered.is_empty()).then_some(self.rests_until);
        self.open.iter().map(|round| round.asks_again).chain(next).min()
    }

    /// Starts and ends rounds. Returns the readers for whom this snapshot is now proved fresh.
    pub fn poll(&mut self, ctx: &mut Ctx, snapshot: &Snapshot) -> Vec<(Reader, Freshness)> {
        if !self.gathered.is_empty() && ctx.passed(self.rests_until) {
            // Every ring's rounds start on the same ticks of the clock, so that they share packets and signatures.
            let past_tick = Duration::from_micros(ctx.now.time.0 % PACE.as_micros() as u64);
            let late_by = self.open.first().map(|oldest| ctx.now.instant.since(oldest.began + LATE));
            self.rests_until = ctx.after(PACE - past_tick + late_by.unwrap_or_default().min(ASK_AGAIN));
            self.open.push(Round::new(ctx, std::mem::take(&mut self.gathered)));
        }
        self.keep_links(ctx, snapshot);
        let mut fresh = Vec::new();
        self.open.retain_mut(|round| {
            self.wanted = self.wanted.into_iter().chain(round.lacking(snapshot)).min();
            if let Some(attestations) = round.settle(ctx, snapshot) {
                self.readers -= round.readers.len();
                let freshness = |path| Freshness { path, attestations: attestations.clone() };
                fresh.extend(round.readers.drain(..).map(|(reader, path)| (reader, freshness(path))));
            } else if ctx.passed(round.began + GIVE_UP) {
                self.readers -= round.readers.len();
                round.give_up(ctx, snapshot);
            } else if ctx.passed(round.asks_again) {
                round.ask(ctx, snapshot);
            }
            !round.readers.is_empty()
        });
        fresh
    }

    /// It needs no timer, since a follower is polled for each push. A ring that has never had a file has no readers yet.
    fn keep_links(&mut self, ctx: &mut Ctx, snapshot: &Snapshot) {
        let committee = snapshot.epoch_chain.committee();
        let has_files = snapshot.certificate.header.updates > 0 || ctx.ring == RingId::CATALOG;
        if has_files && self.links_kept <= (committee.epoch, ctx.now.instant) {
            self.links_kept = (committee.epoch, ctx.after(KEEP_LINKS));
            if ctx.topology.stands_in_for_member(committee) {
                let attest = ToConsensus::Attest { ring: ctx.ring, nonce: Hash::default() };
                ctx.out.push(Action::Broadcast(committee.servers().collect(), Message::Consensus(attest)));
            }
        }
    }

    /// Declines every reader.
    pub fn abandon(&mut self, ctx: &mut Ctx) {
        let asked = self.open.drain(..).flat_map(|round| round.readers).map(|(reader, _)| reader);
        asked.chain(self.gathered.drain(..)).for_each(|reader| reader.decline(ctx, Declined::Behind(None)));
        self.readers = 0;
    }
}

impl Round {
    fn new(ctx: &Ctx, readers: Vec<Reader>) -> Self {
        let nonces: Vec<_> = readers.iter().filter_map(|reader| reader.read.nonce).collect();
        let (root, paths) = merkle_paths(&nonces);
        let readers = readers.into_iter().zip(paths).collect();
        let began = ctx.now.instant;
        Self { root, readers, heard: BTreeMap::new(), news: false, asks_again: began, began }
    }

    /// Asks the members that have not attested in this epoch. The same nonce is still valid after a handover.
    fn ask(&mut self, ctx: &mut Ctx, snapshot: &Snapshot) {
        let committee = snapshot.epoch_chain.committee();
        let silent = |member: &_| self.heard.get(member).is_none_or(|(epoch, _)| *epoch != committee.epoch);
        let attest = Message::Consensus(ToConsensus::Attest { ring: ctx.ring, nonce: self.root });
        ctx.out.push(Action::Broadcast(committee.servers().filter(silent).collect(), attest));
        self.asks_again = ctx.after(ASK_AGAIN);
    }

    /// The height that would end the round, if there is news, 2f+1 members have attested, and the snapshot is lower.
    fn lacking(&self, snapshot: &Snapshot) -> Option<Height> {
        let quorum = snapshot.epoch_chain.committee().quorum();
        let heights = || self.heard.values().map(|(_, attestation)| attestation.position.height);
        let is_enough = |height: &Height| heights().filter(|other| other <= height).count() >= quorum;
        let least = self.news.then(|| heights().filter(is_enough).min())?;
        least.filter(|height| *height > snapshot.certificate.header.height)
    }

    /// 2f+1 valid attestations at or below the snapshot's position, sorted by server. `None` until there are
    /// enough.
    fn settle(&mut self, ctx: &mut Ctx, snapshot: &Snapshot) -> Option<Vec<Attestation>> {
        let (committee, certificate) = (snapshot.epoch_chain.committee(), &snapshot.certificate);
        if !std::mem::take(&mut self.news) || certificate.header.epoch != committee.epoch {
            return None;
        }
        loop {
            let met = self.heard.values().filter(|(epoch, attestation)| {
                *epoch == committee.epoch && attestation.position <= certificate.position()
            });
            if met.clone().count() < committee.quorum() {
                return None;
            }
            let chosen: Vec<_> =
                met.take(committee.quorum()).map(|(_, attestation)| attestation.clone()).collect();
            let verifier = &ctx.topology.context.verifier;
            let forged = verifier.attestations(committee, self.root, &chosen).err().and_then(|_| {
                chosen.iter().find_map(|attestation| {
                    Some((attestation.server, verifier.attestation(committee, self.root, attestation).err()?))
                })
            });
            let Some((liar, why)) = forged else { return Some(chosen) };
            ctx.blame(liar, why);
            self.heard.remove(&liar);
        }
    }

    fn give_up(&mut self, ctx: &mut Ctx, snapshot: &Snapshot) {
        let why = if self.heard.len() < snapshot.epoch_chain.committee().quorum() {
            Declined::NoQuorum
        } else {
            Declined::Behind(Some(snapshot.certificate.header.time))
        };
        self.readers.drain(..).for_each(|(reader, _)| reader.decline(ctx, why.clone()));
    }
}
