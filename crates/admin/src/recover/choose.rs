//! Choosing a fenced epoch's successor: the highest header (rule F3), and a committee in a new era (rule T1).

use std::sync::Arc;

use keel_execution::Rules;
use keel_proof::map::MemoryNodes;
use keel_proof::{
    Committee, Epoch, Era, Header, KeyRange, ProvenOrder, QuorumCert, Reservation, ServerId, Verified,
};
use keel_wire::admin::Instruction;

use super::shown::{
    handover_of, held_by, highest_firm, highest_proven, lost_predecessor, named_by, names, reservations,
};
use super::step::Step;
use super::{Detour, Proposal, Recovery};
use crate::{Error, Operator, RingSurvey, Transport};

impl<T: Transport> Operator<T> {
    /// Steps 1 to 3.
    pub(super) async fn choose_successor(
        &self,
        plan: &Recovery,
        fence: &ProvenOrder,
    ) -> Result<Proposal, Detour> {
        let (found, committee) = (&plan.found, plan.found.committee());
        let fenced = self.fence(plan, plan.instruction(fence.clone()), |_, _| false).await?;
        plan.may_lose_saves(&fenced)?;
        // A lock above a reservation that loses nothing was never saved. Survivors that fetched it could no longer
        // prove the reserved header to the signers.
        let settled = plan.binding(&fenced).filter(|firm| !firm.may_lose_saves);
        let counts = |server| {
            let mut locks =
                [found, &fenced].into_iter().filter_map(|it| it.seats.get(&server)?.held_lock.as_ref());
            settled.is_none_or(|firm| locks.all(|lock| Some(lock.position()) <= firm.position))
        };
        let highest = highest_proven(&[found, &fenced], counts);
        let (mut earlier, mut next) = (None, plan.next.clone());
        let (highest, now) = match self.fetch_header(plan, fence, &fenced, highest.as_ref()).await {
            Ok(now) => (highest, now),
            // A liar that is named as lost may show a header and withhold its block. If no holder has that header
            // and nobody has its certificate, we go on without it.
            Err(Detour::Failed(stuck @ Error::Stuck { .. })) => {
                let fenced = self.fence(plan, plan.instruction(fence.clone()), |_, _| false).await?;
                let held = highest_proven(&[found, &fenced], |server| plan.holders().contains(&server));
                if highest.is_none() && lost_predecessor(&fenced).is_some() {
                    if plan.witnesses() > 0 {
                        return Err(Error::FewerWitnesses(committee.ring).into());
                    }
                    let (header, range) = self.before_the_handover(plan).await?;
                    (earlier, next.range) = (Some(header), range);
                    (None, fenced)
                } else if held.as_ref().map(|it| it.position()) >= highest.map(|it| it.position()) {
                    return Err(stuck.into());
                } else {
                    let now = self.fetch_header(plan, fence, &fenced, held.as_ref()).await?;
                    (held, now)
                }
            }
            Err(detour) => return Err(detour),
        };
        let last = highest.as_ref().map(|it| it.header.clone()).or(earlier).or_else(|| plan.passed_start());
        let last = last.unwrap_or_else(|| self.start_of_epoch(found));
        let successors = highest.as_ref().and_then(|it| named_by(&it.header, &now)).unwrap_or_default();
        let may_lose_saves = plan.may_lose_saves(&now)?;
        next.is_provisional |= may_lose_saves;
        let recovered = || self.in_new_era(next.recovering_from(last.hash()), fence, &now);
        let ours = || Reservation {
            attempt: 0,
            is_firm: false,
            next: successors.first().cloned().unwrap_or_else(recovered),
            last: last.clone(),
            position: highest.as_ref().map(|it| it.position()),
            may_lose_saves,
        };
        let mut chosen = plan.binding(&now).cloned().unwrap_or_else(ours);
        // A run that repeats the last attempt needs the same orders, whose signatures it may have already.
        chosen.attempt = reservations(&now).max_by_key(|taken| taken.rank()).map_or(0, |taken| {
            taken.attempt.saturating_add(u32::from(taken.successor() != chosen.successor()))
        });
        let announced = self.directory.announcements.get(&committee.ring).map(|it| &it.committee);
        if chosen.next.recovered_from.is_some()
            && !plan.drops_an_epoch
            && announced
                .is_some_and(|announced| announced.epoch > committee.epoch && *announced != chosen.next)
        {
            return Err(Error::BehindTheCatalog(committee.ring).into());
        }
        Ok(Proposal { reservation: chosen, seen: highest_firm(&now).cloned() })
    }

    /// Rule F6: the highest header of which a state is left, and the keys that the ring then has. It takes back those that
    /// it has given to child rings since, unless any state of those is left.
    async fn before_the_handover(&self, plan: &Recovery) -> Result<(Header, KeyRange), Error> {
        let (mut survey, ring) = (self.survey().await, plan.next.ring);
        self.ask_followers(&mut survey, &plan.lost).await;
        let seats = survey.rings.get(&ring).into_iter().flat_map(|it| &it.seats);
        let held = seats.filter(|(server, _)| !plan.lost.contains(server));
        // A client may have the only certificate of a held lock.
        let held = held.flat_map(|(_, seat)| {
            [seat.certificate.as_ref().map(|it| &it.header), seat.earlier_lock.as_ref().map(|it| &it.header)]
        });
        let header = (held.flatten())
            .filter(|it| !plan.found.epoch_chain.has_lost(it.epoch, it.height))
            .max_by_key(|it| (it.epoch, it.height))
            .ok_or(Error::NoSurvivor(ring))?;
        let is_gone = |child: &RingSurvey| {
            let is_accounted_for = |it| plan.lost.contains(&it) || survey.voting.contains_key(&it);
            let announced = self.directory.newest_committee(child.committee().ring);
            child.certificate().is_none()
                && child.followed.is_empty()
                && announced
                    .into_iter()
                    .chain([child.committee()])
                    .flat_map(Committee::servers)
                    .all(is_accounted_for)
        };
        let is_child =
            |it: &&RingSurvey| it.committee().ring != ring && header.range.covers(&it.committee().range);
        let takes_back = header.ring == ring && survey.rings.values().filter(is_child).all(is_gone);
        Ok((header.clone(), if takes_back { &header.range } else { &plan.next.range }.clone()))
    }

    /// Rule T1: this committee, in an era that no other history has.
    fn in_new_era(&self, least: Committee, fence: &ProvenOrder, now: &RingSurvey) -> Committee {
        let in_era = |era| least.in_era(era);
        // A run that repeats the last attempt needs the same orders, whose signatures it may have already.
        let repeated = reservations(now).max_by_key(|taken| taken.rank()).map(|taken| &taken.next);
        if let Some(repeated) = repeated.filter(|it| **it == in_era(it.era)) {
            return repeated.clone();
        }
        let announced = self.directory.announcements.values().map(|it| &it.committee);
        let announced = announced.chain(self.directory.newest_committee(least.ring));
        let family = announced.filter(|it| it.ring.founded() == least.ring.founded());
        let seen = reservations(now).map(|taken| &taken.next).chain(family).map(|it| Era(it.era.0 + 1));
        // The date tells apart two recoveries that know nothing of each other. A fence's stays the same while it is valid.
        let minutes = fence.order.planned.since(self.directory.founding.time).as_secs() / 60;
        in_era(seen.fold(least.era.max(Era(minutes)), Era::max))
    }

    /// Step 3. Returns the holders' latest reports.
    async fn fetch_header(
        &self,
        plan: &Recovery,
        fence: &ProvenOrder,
        fenced: &RingSurvey,
        highest: Option<&Verified<Arc<QuorumCert>>>,
    ) -> Result<RingSurvey, Detour> {
        // An epoch that has prepared nothing builds on its handover, which perhaps only a leaver holds.
        let start = handover_of(&plan.found).map(|it| it.height);
        if highest.is_none() && start.is_none() {
            return Ok(fenced.clone());
        }
        let holders = plan.holders();
        let holds = |now: &RingSurvey, server| {
            now.seats.get(&server).is_some_and(|seat| {
                let Some(highest) = highest else {
                    return seat.certificate.as_ref().map(|it| it.header.height) >= start;
                };
                held_by(now, seat, true).is_some_and(|lock| lock.position() >= highest.position())
                    && (highest.header.handover.is_none() || names(&highest.header, &seat.successors))
            })
        };
        let has_shown = |server: &ServerId| {
            let followed = plan.found.followed.get(server).map(|certificate| certificate.position());
            holds(fenced, *server)
                || holds(&plan.found, *server)
                || highest.is_some_and(|highest| followed >= Some(highest.position()))
        };
        let sources = self.directory.server_names(self.directory.servers.keys().copied().filter(has_shown));
        let what =
            format!("to fetch the highest header from {sources} (name with --lost any that is faulty)");
        let needed = holders.len().min(plan.found.committee().faults() + 1);
        let is_enough = |_: &RingSurvey, done: &[ServerId]| {
            done.iter().filter(|server| holders.contains(server)).count() >= needed
        };
        let instruction =
            Instruction { prepared: highest.map(|it| Arc::clone(it)), ..plan.instruction(fence.clone()) };
        let step = Step { instruction, awaited: &holders, others: &plan.running(), what: &what };
        let mut now = self.repeat_in_epoch(plan, step, holds, is_enough).await?;
        for (server, seat) in &fenced.seats {
            now.seats.entry(*server).or_insert_with(|| seat.clone());
        }
        Ok(now)
    }

    /// The header that the ring's newest epoch builds on.
    fn start_of_epoch(&self, ring: &RingSurvey) -> Header {
        ring.epoch_chain
            .since(Epoch(0))
            .last()
            .map(|epoch_change| epoch_change.last_header().clone())
            .unwrap_or_else(|| {
                let committee = Arc::clone(ring.epoch_chain.committee());
                let rules = Rules {
                    directory: Arc::clone(&self.directory),
                    committee,
                    verifier: self.verifier.clone(),
                };
                rules.genesis(Arc::new(MemoryNodes::default())).header
            })
    }
}
