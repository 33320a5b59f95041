//! A survey: asking every primary about its rings, and keeping what is proven apart from what is only claimed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use keel_proof::balance::median;
use keel_proof::state::Timeline;
use keel_proof::{
    Certificate, Committee, Endorsement, Epoch, EpochChain, Evidence, Member, PublicKey, QuorumCert, RingId,
    ServerId, VotingKeys,
};
use keel_proof::{Command, Order, SignedTestimony};
use keel_proof::{Directory, EpochChange, ProvenOrder, Reservation, Verified, Verifier, View};
use keel_wire::admin::{Activity, Cursor, Doubt, Handicap, Holdings, Inventory, Report, SeatReport};
use keel_wire::reply::Reply;

use crate::pages::epoch_changes_of;
use crate::{Operator, Question, Transport};

pub struct Survey {
    /// The primaries that answered, and the voting keys that each would bring to a new epoch.
    pub voting: BTreeMap<ServerId, VotingKeys>,
    /// Each of those primaries' signature on its keys.
    pub endorsements: Vec<Endorsement>,
    pub rings: BTreeMap<RingId, RingSurvey>,
    /// For each primary, the other members that it says fail or ignore storage challenges.
    pub doubts: BTreeMap<ServerId, Vec<Doubt>>,
    /// The bytes of content that each primary says it has room for. Only [`Operator::measure_room`] and a recovery fill this in.
    pub room: BTreeMap<ServerId, u64>,
}

#[derive(Clone)]
pub struct RingSurvey {
    /// The longest epoch chain that any server showed, preferring one that agrees with the catalog.
    pub epoch_chain: EpochChain,
    /// Rule O5: the chains that were left out, since retired keys have recovered them and at most f servers show them.
    pub rivals: BTreeMap<ServerId, EpochChain>,
    /// The report of every server that has a replica of the ring, whether or not it is a member.
    pub seats: BTreeMap<ServerId, Seat>,
    pub evidence: BTreeMap<ServerId, Verified<Evidence>>,
    /// The certificate of the newest epoch that each server answers reads from. Only a recovery asks for these.
    pub(crate) followed: BTreeMap<ServerId, Verified<Certificate>>,
    /// Whether the ring certified a new header while it was watched. `None` unless [`Operator::survey_and_watch`]
    /// made this.
    pub(crate) certifies: Option<bool>,
}

/// One server's report on one ring.
#[derive(Clone)]
pub struct Seat {
    pub certificate: Option<Verified<Certificate>>,
    /// The server's held lock (rule F3), if that is of the ring's newest epoch.
    pub held_lock: Option<Verified<Arc<QuorumCert>>>,
    /// The same, if it is of an earlier epoch.
    pub earlier_lock: Option<Verified<Arc<QuorumCert>>>,
    /// The administrators' reservations for the newest epoch's successor that the server shows (rule F4).
    pub reservations: Vec<Reservation>,
    /// The votes that the server has kept for those reservations' headers.
    pub reserved_votes: Vec<Verified<Arc<QuorumCert>>>,
    /// Whether the server shows an order of the administrators that fences it in the newest epoch.
    pub shows_fence: bool,
    /// This field and those below are the server's own claims.
    pub successors: Vec<Committee>,
    pub lost: Option<keel_proof::Position>,
    pub voting: PublicKey,
    pub epoch: Epoch,
    pub view: View,
    pub activity: Activity,
    pub inventory: Option<Inventory>,
    pub handicap: Option<Handicap>,
    pub updates: u64,
    pub is_censored: bool,
    pub unheard: Vec<ServerId>,
    pub absent: Vec<ServerId>,
    pub full_link_mbit_s: Option<u32>,
    pub testimony: Option<SignedTestimony>,
    pub timeline: Timeline,
    pub awaited: Vec<ServerId>,
}

impl<T: Transport> Operator<T> {
    pub async fn survey(&self) -> Survey {
        self.survey_from(Question::Seats).await
    }

    /// A survey that lets the rings with no project rest, since it waits for no new certificate.
    pub(crate) async fn survey_in_passing(&self) -> Survey {
        self.survey_from(Question::MoreSeats(Cursor::EpochChange(Epoch(0), RingId::CATALOG))).await
    }

    async fn survey_from(&self, first: Question) -> Survey {
        let primaries: Vec<_> = self.directory.primaries().map(|server| server.id).collect();
        let heard = join_all(
            primaries
                .into_iter()
                .map(async |server| Some((server, self.report_of(server, first.clone()).await?))),
        );
        let mut reports = BTreeMap::from_iter(heard.await.into_iter().flatten());
        let offered =
            |(server, report): (&ServerId, &Report)| Some((*server, self.offered(*server, report)?));
        let endorsed: BTreeMap<_, _> = reports.iter().filter_map(offered).collect();
        let voting: BTreeMap<_, _> = endorsed.iter().map(|(server, it)| (*server, it.voting)).collect();
        // A server that offers keys which are not its own counts as silent.
        reports.retain(|server, _| voting.contains_key(server));
        let mut rings = BTreeMap::new();
        // Child rings are normally found through their parents' epoch chains. An announced child ring is traced
        // from its own members' reports only if that fails.
        let founded = self.directory.rings.keys().filter_map(|id| self.directory.epoch_chain(*id));
        let mut pending = Vec::from_iter(founded);
        while let Some(known) = pending.pop().or_else(|| self.trace_another(&rings, &reports)) {
            let ring = self.combine_reports(known, &reports);
            pending.extend(ring.epoch_chain.child_rings(Epoch(0)));
            rings.insert(ring.epoch_chain.ring(), ring);
        }
        let doubts = reports.into_iter().map(|(server, report)| (server, report.doubts)).collect();
        Survey {
            voting,
            endorsements: endorsed.into_values().collect(),
            rings,
            doubts,
            room: BTreeMap::new(),
        }
    }

    /// Adds the primaries' free space, so that a plan can pass over those that have too little.
    pub async fn measure_room(&self, survey: &mut Survey) {
        let holdings = self.holdings(&Vec::from_iter(survey.voting.keys().copied())).await.into_iter();
        survey.room = holdings.filter_map(|(server, (held, _))| Some((server, held.space?.room()))).collect();
    }

    /// The voting keys that a server offers, if it has signed them and proves that it holds them.
    fn offered(&self, server: ServerId, report: &Report) -> Option<Endorsement> {
        let identity = self.directory.servers.get(&server)?.identity;
        let possessed = |offer| self.verifier.offered_key(identity, offer).ok().map(Verified::into_inner);
        let voting = VotingKeys {
            rings: possessed(&report.voting.rings)?,
            catalog: possessed(&report.voting.catalog)?,
        };
        Some(Endorsement { identity, voting, signature: report.endorsement })
            .filter(|it| it.is_valid(&self.verifier))
    }

    /// The epoch chain of one announced ring that some server reports, and that is not in `found` yet.
    fn trace_another(
        &self,
        found: &BTreeMap<RingId, RingSurvey>,
        reports: &BTreeMap<ServerId, Report>,
    ) -> Option<EpochChain> {
        let seats = reports.values().flat_map(|report| report.seats.iter().map(move |seat| (report, seat)));
        seats.filter(|(_, seat)| !found.contains_key(&seat.ring)).find_map(|(report, seat)| {
            let announced = &self.directory.announcements.get(&seat.ring)?.committee;
            let epoch_chain =
                self.directory.trace(&self.verifier, seat.ring, &epoch_changes_of(report, seat)).ok()?;
            let is_current = !self.directory.has_displaced(epoch_chain.committee());
            (is_current && epoch_chain.agrees_with(announced)).then_some(epoch_chain)
        })
    }

    /// What each of these servers says that it holds, and how long it took to answer.
    pub async fn holdings(&self, servers: &[ServerId]) -> BTreeMap<ServerId, (Holdings, Duration)> {
        let heard = self.ask_each(servers, &Question::Holdings).await.into_iter();
        heard
            .filter_map(|(server, heard)| match heard.reply {
                Reply::Holdings(holdings) => Some((server, (holdings, heard.took))),
                _ => None,
            })
            .collect()
    }

    /// Adds what the servers that are not in `lost` have followed, which may be more than any member has left, and their room.
    pub(crate) async fn ask_followers(&self, survey: &mut Survey, lost: &[ServerId]) {
        let servers = Vec::from_iter(self.directory.servers.keys().copied().filter(|it| !lost.contains(it)));
        for (server, (holdings, _)) in self.holdings(&servers).await {
            survey.room.extend(holdings.space.map(|space| (server, space.room())));
            let shown =
                BTreeMap::from_iter(holdings.rings.into_iter().map(|held| (held.ring, held.certificate)));
            for (id, certificate) in shown {
                if let Some(ring) = survey.rings.get_mut(&id)
                    && let Some(Ok(certificate)) =
                        certificate.map(|it| self.verifier.certificate(ring.committee(), it))
                {
                    ring.followed.insert(server, certificate);
                }
            }
        }
    }

    /// Combines the reports on one ring. Anything that does not verify is ignored.
    pub(crate) fn combine_reports(
        &self,
        known: EpochChain,
        reports: &BTreeMap<ServerId, Report>,
    ) -> RingSurvey {
        let (ring, verifier) = (known.committee().ring, &self.verifier);
        let said = || {
            reports.iter().filter_map(|(server, report)| {
                Some((*server, report.seats.iter().find(|seat| seat.ring == ring)?))
            })
        };
        let shown = reports.iter().map(|(server, report)| {
            let mut epoch_chain = known.clone();
            let mut own = report.epoch_changes.iter().filter(|epoch_change| epoch_change.ring() == Ok(ring));
            _ = own.try_for_each(|epoch_change| {
                epoch_chain.extend(verifier, std::slice::from_ref(epoch_change))
            });
            (*server, epoch_chain)
        });
        let mut shown = BTreeMap::from_iter(shown);
        let rivals = self.unconfirmed_rivals(&shown);
        shown.retain(|server, _| !rivals.contains_key(server));
        // Stolen keys could make a longer chain, but not one that agrees with the catalog's announcement.
        let announced = self.directory.announcements.get(&ring).map(|announcement| &announcement.committee);
        let agrees_with_catalog =
            |epoch_chain: &EpochChain| announced.is_some_and(|announced| epoch_chain.agrees_with(announced));
        let best = shown.into_values().max_by_key(|epoch_chain| {
            (agrees_with_catalog(epoch_chain), epoch_chain.committee().epoch, epoch_chain.committees().len())
        });
        let epoch_chain = best.unwrap_or_else(|| known.clone());
        let evidence = said()
            .flat_map(|(_, seat)| &seat.evidence)
            .filter_map(|proof| verifier.evidence(&epoch_chain, proof.clone()).ok());
        RingSurvey {
            evidence: evidence.map(|proof| (proof.culprit, proof)).collect(),
            seats: said()
                .map(|(server, seat)| (server, Seat::new(verifier, &self.directory, &epoch_chain, seat)))
                .collect(),
            epoch_chain,
            rivals,
            followed: BTreeMap::new(),
            certifies: None,
        }
    }

    /// See [`RingSurvey::rivals`]. One liar with retired keys can show such a chain.
    fn unconfirmed_rivals(&self, shown: &BTreeMap<ServerId, EpochChain>) -> BTreeMap<ServerId, EpochChain> {
        let Some(ours) = self.directory.layouts().last().map(|it| it.catalog()) else {
            return BTreeMap::new();
        };
        let is_unconfirmed = |chain: &EpochChain| {
            let Some(recovered) = chain.committees().iter().rfind(|it| it.recovered_from.is_some()) else {
                return false;
            };
            shown.values().filter(|it| it.committees().contains(recovered)).count()
                <= ours.committee().faults()
        };
        let rivals = shown.iter().filter(|(_, chain)| {
            self.directory.is_contradicted_by(chain) && chain.conflicts_with(ours) && is_unconfirmed(chain)
        });
        rivals.map(|(server, chain)| (*server, chain.clone())).collect()
    }
}

impl Survey {
    /// Rule H5: whether some ring takes this order for expired, since its time has been past the order's expiry and has
    /// fallen back. That takes the word of f+1 members.
    pub fn has_outlived(&self, order: &Order, now: keel_proof::Time) -> bool {
        self.rings.values().any(|ring| {
            let seats = ring.committee().servers().filter_map(|server| ring.seats.get(&server));
            let past = seats.filter(|seat| order.has_expired(seat.timeline.latest_since(order.planned, now)));
            past.count() > ring.committee().faults()
        })
    }

    /// Rule F6: whether a recovery has dropped the split which made this committee's ring.
    pub(crate) fn has_displaced(&self, committee: &Committee) -> bool {
        self.rings.values().flat_map(|ring| ring.epoch_chain.committees()).any(|it| it.displaces(committee))
    }

    /// In how many rings this server is a member.
    pub fn seats_of(&self, server: ServerId) -> usize {
        self.rings.values().filter(|ring| ring.committee().member(server).is_ok()).count()
    }

    /// The primaries that answered and have lost their last seat, if the administrators ordered that or their policy excepts them.
    pub fn drained(&self, directory: &Directory) -> Vec<ServerId> {
        self.all_drained(directory).into_iter().filter(|server| self.voting.contains_key(server)).collect()
    }

    /// As [`Self::drained`], with those that are silent.
    pub fn all_drained(&self, directory: &Directory) -> Vec<ServerId> {
        let is_excepted = |server| directory.policy.as_ref().is_some_and(|policy| policy.excepts(server));
        directory.primaries().filter(|it| self.is_drained(it.id, is_excepted(*it))).map(|it| it.id).collect()
    }

    fn is_drained(&self, server: ServerId, is_excepted: bool) -> bool {
        let departure = |ring: &RingSurvey| {
            let change = ring.epoch_chain.since(ring.epoch_chain.last_epoch_with(server)?).first()?;
            Some(match change {
                EpochChange::Recovery(it) => (it.order.planned, false),
                // Balancing empties a server only because it is silent, or has too much to do.
                EpochChange::Handover { certificate, order, .. } => {
                    (certificate.header.time, order.as_ref().is_none_or(|it| it.decision.is_none()))
                }
            })
        };
        self.seats_of(server) == 0
            && self
                .rings
                .values()
                .filter_map(departure)
                .max()
                .is_some_and(|(_, was_ordered)| was_ordered || is_excepted)
    }

    /// The members that are not in `lost` and report nothing of this ring, but show the key that its committee names.
    /// A liar may have hidden the epoch from them. They can vote as soon as they hear of it (rule F1).
    pub(crate) fn unaware_members(&self, ring: &RingSurvey, lost: &[ServerId]) -> Vec<ServerId> {
        let aware = [ring.survivors(lost), ring.keyless(lost)].concat();
        let has_its_key = |Member { server, voting, .. }: &&Member| {
            let offered = self.voting.get(server).map(|keys| keys.of(ring.committee().ring));
            let in_use = self.rings.values().filter_map(|other| Some(other.seats.get(server)?.voting));
            offered.into_iter().chain(in_use).any(|key| key == *voting)
        };
        let with_keys = ring.committee().members.iter().filter(has_its_key).map(|member| member.server);
        with_keys.filter(|server| !lost.contains(server) && !aware.contains(server)).collect()
    }

    /// The ring's other members that report this server for its storage challenges, in a way that `kind` accepts.
    pub fn doubters(&self, ring: &RingSurvey, server: ServerId, kind: fn(&Doubt) -> bool) -> Vec<ServerId> {
        let votes_in = |ring: &RingId| self.rings.get(ring).is_some_and(|it| it.is(server, Activity::Voting));
        let doubts = |member: &ServerId| {
            let mut reported = self.doubts.get(member).into_iter().flatten().filter(|it| it.server == server);
            reported.any(|doubt| {
                let evasive = doubt.evasive.filter(votes_in);
                (doubt.failed > 0 || evasive.is_some()) && kind(&Doubt { evasive, ..*doubt })
            })
        };
        ring.committee().servers().filter(|member| *member != server).filter(doubts).collect()
    }
}

impl RingSurvey {
    pub fn committee(&self) -> &Committee {
        self.epoch_chain.committee()
    }

    pub(crate) fn epoch_changes(&self) -> Vec<EpochChange> {
        self.epoch_chain.since(Epoch(0)).to_vec()
    }

    /// The highest certificate that any server showed.
    pub fn certificate(&self) -> Option<&Verified<Certificate>> {
        self.seats
            .values()
            .filter_map(|seat| seat.certificate.as_ref())
            .max_by_key(|certificate| (certificate.header.epoch, certificate.header.height))
    }

    /// Whether the newest epoch is proven to have begun.
    pub fn has_certified(&self) -> bool {
        self.certificate().is_some_and(|certificate| certificate.header.epoch == self.committee().epoch)
    }

    /// What the ring's projects use, as the median of its members' reports. 0 if no member has counted
    /// yet.
    pub fn bytes(&self) -> u64 {
        let counted = self.committee().servers().filter_map(|server| self.seats.get(&server)?.inventory);
        median(counted.map(|inventory| inventory.bytes)).unwrap_or(0)
    }

    /// How many updates the ring has taken since an earlier survey, as the median of its members' reports.
    pub fn updates_since(&self, before: &Self) -> u64 {
        let grown = |server: ServerId| {
            self.seats.get(&server)?.updates.checked_sub(before.seats.get(&server)?.updates)
        };
        median(self.committee().servers().filter_map(grown)).unwrap_or(0)
    }

    /// Whether f+1 members, and so an honest member, say that the ring has decided requests since an earlier survey.
    pub(crate) fn has_decided_requests_since(&self, before: &Self) -> bool {
        let updates = |survey: &Self, server| survey.seats.get(&server).map(|seat| seat.updates);
        let has_grown = |server: &ServerId| {
            updates(before, *server).zip(updates(self, *server)).is_some_and(|(then, now)| then < now)
        };
        self.committee().servers().filter(has_grown).count() > self.committee().faults()
    }

    /// The members that answered, are not in `lost`, and still have their voting key, and so their vote log.
    pub fn survivors(&self, lost: &[ServerId]) -> Vec<ServerId> {
        let members = self.committee().members.iter().filter(|member| !lost.contains(&member.server));
        let remembers = |member: &&Member| {
            self.seats.get(&member.server).is_some_and(|seat| seat.voting == member.voting)
        };
        members.filter(remembers).map(|member| member.server).collect()
    }

    /// The members that answered, are not in `lost`, and have some of the ring's data but not their voting key.
    pub fn keyless(&self, lost: &[ServerId]) -> Vec<ServerId> {
        let survivors = self.survivors(lost);
        let has_data = |server: &ServerId| {
            self.seats.get(server).is_some_and(|seat| seat.certificate.is_some() || seat.held_lock.is_some())
        };
        let others =
            self.committee().servers().filter(|server| !lost.contains(server) && !survivors.contains(server));
        others.filter(has_data).collect()
    }

    /// Whether the ring can certify. If the ring was watched, a new certificate decides. Otherwise 2f+1 members
    /// must say that they can vote.
    pub fn has_quorum(&self) -> bool {
        let unfenced = self.survivors(&[]).into_iter().filter(|server| !self.is(*server, Activity::Fenced));
        self.certifies.unwrap_or(unfenced.count() >= self.committee().quorum())
    }

    /// Whether f+1 members, and so an honest member, have had no vote from this member while the ring went on.
    pub fn is_absent(&self, member: ServerId) -> bool {
        let others = self.committee().servers().filter(|other| *other != member);
        let seats = others.filter_map(|other| self.seats.get(&other));
        seats.filter(|seat| seat.absent.contains(&member)).count() > self.committee().faults()
    }

    /// Whether this server says that it is doing this, in the newest epoch.
    pub fn is(&self, server: ServerId, activity: Activity) -> bool {
        self.seats
            .get(&server)
            .is_some_and(|seat| seat.activity == activity && seat.epoch == self.committee().epoch)
    }
}

impl Seat {
    fn new(
        verifier: &Verifier,
        directory: &Directory,
        epoch_chain: &EpochChain,
        report: &SeatReport,
    ) -> Self {
        let certificate = |certificate: Certificate| {
            verifier.certificate(epoch_chain.committee_at(certificate.header.epoch)?, certificate).ok()
        };
        let committee = epoch_chain.committee();
        let is_signed = |proven_order: &&ProvenOrder| {
            [directory.appointment(), committee.appointment]
                .into_iter()
                .all(|known| verifier.proven_order(directory.cluster, known, proven_order).is_ok())
        };
        let reservations = report.reservations.iter().take(2).filter(is_signed);
        // A fence holds for good, even if its signers have been replaced since.
        let fences = |fenced: &Arc<Committee>| {
            let Some(order) = &report.fence else { return false };
            let is_for_it = match order.command() {
                Command::Fence { ring, epoch } => (*ring, *epoch) == (fenced.ring, fenced.epoch),
                Command::Reserve(it) => it.next.ring == fenced.ring && it.next.succeeds(fenced.epoch),
                _ => false,
            };
            is_for_it && verifier.proven_order(directory.cluster, fenced.appointment, order).is_ok()
        };
        Self {
            shows_fence: fences(committee),
            reservations: (reservations.filter_map(ProvenOrder::reservation))
                .filter(|it| it.next.ring == committee.ring && it.next.succeeds(committee.epoch))
                .cloned()
                .collect(),
            reserved_votes: (report.reserved_votes.iter().rev().take(2))
                .filter_map(|votes| verifier.quorum(committee, Arc::clone(votes)).ok())
                .collect(),
            certificate: report.certificate.clone().and_then(certificate),
            held_lock: report
                .held_lock
                .clone()
                .and_then(|lock| verifier.quorum(epoch_chain.committee(), lock).ok()),
            earlier_lock: (report.held_lock.clone().filter(|lock| lock.header.epoch < committee.epoch))
                .and_then(|lock| verifier.quorum(epoch_chain.committee_at(lock.header.epoch)?, lock).ok()),
            successors: report.successors.clone(),
            lost: report.lost.filter(|_| report.epoch == committee.epoch),
            voting: report.voting,
            epoch: report.epoch,
            view: report.view,
            activity: report.activity,
            inventory: report.inventory,
            handicap: report.handicap,
            updates: report.updates,
            is_censored: report.is_censored,
            unheard: report.unheard.clone(),
            absent: report.absent.clone(),
            full_link_mbit_s: report.full_link_mbit_s,
            testimony: report.testimony,
            timeline: report.timeline.clone(),
            awaited: report.awaited.clone(),
        }
    }
}
