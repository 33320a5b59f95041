//! Bringing back a ring that has no quorum.
//!
//! 1. Fence the survivors, so that nothing more can be saved in this epoch.
//! 2. Take the highest prepared head that any of them has kept. A saved update has 2f+1 signers, each of
//!    which kept its head or a later one. So if one honest signer survives, nothing saved is lost.
//! 3. Wait until the other survivors hold that head too, since the one that showed it may be a liar.
//! 4. Only now sign that head, with the next members.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keel_proof::map::MemoryNodes;
use keel_proof::{Command, Committee, Epoch, Head, Member, Quorum, ServerId, Verified, View};
use keel_rules::Rules;
use keel_wire::admin::{Activity, Instruction};

use crate::{Authority, Error, Operator, RingSurvey, Survey};

const POLL: Duration = Duration::from_millis(200);

/// For the survivors to sync a fence, or to fetch a few blocks.
const PATIENCE: Duration = Duration::from_secs(30);

/// What was found for one ring, and what would be done about it.
#[derive(Clone)]
pub struct Recovery {
    pub found: RingSurvey,
    /// The members whose word is taken.
    pub survivors: Vec<ServerId>,
    pub next: Committee,
}

impl Recovery {
    /// How many of the signers of any saved update are certain to be among the survivors. Nothing is lost
    /// if one of those is honest. At 0, the latest saves may have been known only to the lost members.
    pub fn witnesses(&self) -> usize {
        self.survivors.len().saturating_sub(self.found.committee().faults())
    }

    /// The highest head found so far. Fencing may find a higher one.
    pub fn highest(&self) -> Option<&Head> {
        highest_kept(&self.found, &self.survivors)
            .map(|kept| &kept.head)
            .or(self.found.certificate().map(|it| &it.head))
    }
}

fn highest_kept<'a>(ring: &'a RingSurvey, among: &[ServerId]) -> Option<&'a Verified<Arc<Quorum>>> {
    among.iter().filter_map(|server| ring.seats.get(server)?.kept.as_ref()).max_by_key(|kept| kept.position())
}

impl Operator {
    /// Plans for every ring that has no quorum without the servers in `lost`. It changes nothing.
    pub fn plan_recovery(&self, survey: &Survey, lost: &[ServerId]) -> Vec<Result<Recovery, Error>> {
        survey
            .rings
            .values()
            .filter(|ring| !ring.has_quorum(lost))
            .map(|ring| self.plan_ring(survey, ring, lost))
            .collect()
    }

    fn plan_ring(&self, survey: &Survey, found: &RingSurvey, lost: &[ServerId]) -> Result<Recovery, Error> {
        let old = found.committee();
        let (ring, survivors) = (old.ring, found.survivors(lost));
        let silent: Vec<_> = old
            .servers()
            .filter(|server| !lost.contains(server) && !survey.voting.contains_key(server))
            .collect();
        if survivors.len() < old.quorum() && !silent.is_empty() {
            return Err(Error::Unaccounted { ring, silent: self.names(silent) });
        }
        if survivors.is_empty() {
            return Err(Error::NoSurvivor(ring));
        }
        let members =
            old.members.iter().filter(|member| survivors.contains(&member.server)).copied().collect();
        let mut next = Committee { members, ..old.successor(View(0)) };
        let distance = |site| self.directory.delay(old.members[0].site, site);
        while next.members.len() < old.members.len() {
            let nearest = self
                .candidates(survey, &next, lost)
                .min_by_key(|server| (distance(server.site), old.member(server.id).is_err()));
            let Some(member) = nearest.map(|server| survey.member(server)) else { break };
            next.members.push(member);
        }
        // With too few sites left, the ring goes on with a smaller f.
        next.members.truncate(3 * next.faults() + 1);
        next.members.sort_by_key(|member: &Member| distance(member.site));
        next.check_shape().map_err(|_| Error::TooFewSites(ring))?;
        Ok(Recovery { found: found.clone(), survivors, next })
    }

    /// Carries out a plan, and returns the head that the ring goes on from. Its new members may still be
    /// copying: the ring saves again once 2f+1 of them have the data.
    pub async fn recover(&self, authority: &dyn Authority, plan: &Recovery) -> Result<Head, Error> {
        let Recovery { found, survivors, next } = plan;
        let (ring, epoch) = (next.ring, found.committee().epoch);
        let mandate = self.mandate(authority, Command::Fence { ring, epoch })?;
        let mut instruction = Instruction { ring, mandate, successions: found.successions(), prepared: None };
        let is_fenced =
            |now: &RingSurvey, server| now.is(server, Activity::Fenced) && now.committee().epoch == epoch;
        let fenced =
            self.insist(found, survivors, &instruction, survivors.len(), "to be fenced", is_fenced).await?;

        let last = match highest_kept(&fenced, survivors) {
            None => self.start_of_epoch(found),
            Some(highest) => {
                instruction.prepared = Some(Arc::clone(highest));
                let holds = |now: &RingSurvey, server| {
                    highest_kept(now, &[server]).is_some_and(|kept| kept.position() >= highest.position())
                };
                let needed = survivors.len().min(found.committee().faults() + 1);
                self.insist(found, survivors, &instruction, needed, "to hold the highest head", holds)
                    .await?;
                highest.head.clone()
            }
        };

        instruction.mandate = self.mandate(
            authority,
            Command::Recover {
                last: Box::new(last.clone()),
                next: Box::new(Committee { recovered_from: Some(last.hash()), ..next.clone() }),
            },
        )?;
        instruction.prepared = None;
        let mut told: Vec<_> = next.servers().collect();
        told.extend(survivors.iter().filter(|server| next.member(**server).is_err()));
        let follows = |now: &RingSurvey, server| {
            next.member(server).is_ok() && now.seats.get(&server).is_some_and(|seat| seat.epoch > epoch)
        };
        self.insist(found, &told, &instruction, next.quorum(), "to enter the new epoch", follows).await?;
        Ok(last)
    }

    /// Repeats an instruction until `needed` of the servers report what `wanted` looks for.
    async fn insist(
        &self,
        found: &RingSurvey,
        servers: &[ServerId],
        instruction: &Instruction,
        needed: usize,
        what: &str,
        wanted: impl Fn(&RingSurvey, ServerId) -> bool,
    ) -> Result<RingSurvey, Error> {
        let (started, mut reports) = (Instant::now(), BTreeMap::new());
        loop {
            reports.extend(self.instruct(servers, instruction).await?);
            let now = RingSurvey::new(&self.verifier, found.lineage.clone(), &reports);
            let lagging: Vec<_> = servers.iter().copied().filter(|server| !wanted(&now, *server)).collect();
            if servers.len() - lagging.len() >= needed {
                return Ok(now);
            }
            if started.elapsed() > PATIENCE {
                return Err(Error::Stuck {
                    ring: instruction.ring,
                    what: format!("{} {what}", self.names(lagging)),
                });
            }
            tokio::time::sleep(POLL).await;
        }
    }

    fn start_of_epoch(&self, ring: &RingSurvey) -> Head {
        ring.lineage.since(Epoch(0)).last().map(|succession| succession.last_head().clone()).unwrap_or_else(
            || {
                let committee = Arc::clone(ring.lineage.committee());
                let rules = Rules {
                    directory: Arc::clone(&self.directory),
                    committee,
                    verifier: self.verifier.clone(),
                };
                rules.genesis(Arc::new(MemoryNodes::default())).head
            },
        )
    }
}
