//! Splitting rings, and finding those that are too big or too busy.

use std::time::Duration;

use keel_proof::limits::ORDER_LIFETIME;
use keel_proof::{Command, Key, ProvenOrder, RingId, Split};
use keel_wire::admin::Instruction;

use crate::{Authority, Error, Operator, RingSurvey, Survey, Transport};

const POLL: Duration = Duration::from_millis(500);
/// How long to wait for a split, which takes one block.
const PATIENCE: Duration = Duration::from_secs(30);
/// How long a ring is watched to measure its rate of updates.
const WATCH: Duration = Duration::from_secs(5);

/// A ring that exceeds either of these limits should be split.
#[derive(Clone, Copy, Debug, Default)]
pub struct Limits {
    pub bytes: Option<u64>,
    pub updates_a_second: Option<u64>,
}

#[derive(Clone, Debug)]
pub struct Halves {
    pub lower: RingId,
    pub upper: RingId,
    /// The upper half's first key.
    pub at: Key,
}

impl<T: Transport> Operator<T> {
    /// Plans a split at this key. Without a key, the ring splits near the middle of its files, and inside a project
    /// only if its owners or the policy in force allow that (rule S6).
    pub fn plan_split(&self, survey: &Survey, ring: RingId, at: Option<Key>) -> Result<Split, Error> {
        let refuse = |why| Err(Error::Unsplittable { ring, why });
        let Some(surveyed) = survey.rings.get(&ring) else { return refuse("there is no such ring") };
        let committee = surveyed.committee();
        if ring == RingId::CATALOG {
            refuse("it is the catalog")
        } else if at.as_ref().is_some_and(|at| committee.halves(at, committee.first_view).is_none()) {
            refuse("one half would have no keys")
        } else if survey.rings.contains_key(&ring.child_ring(&committee.range)) {
            refuse("the new ring's number is taken")
        } else if !surveyed.has_quorum() {
            Err(Error::NoQuorum(ring))
        } else {
            Ok(Split {
                ring,
                range: committee.range.clone(),
                by_name: at.is_none()
                    && self.directory().policy_in_force().is_some_and(|it| it.limits.split_by_name),
                at,
                expires: self.transport.now() + ORDER_LIFETIME,
            })
        }
    }

    /// Plans a split of each ring that is over a limit, judged by the median of its members' reports.
    pub async fn plan_growth(&self, limits: Limits) -> Result<Vec<Split>, Error> {
        let (before, began) = (self.survey().await, self.transport.now());
        if limits.updates_a_second.is_some() {
            self.transport.pause(WATCH).await;
        }
        let (survey, millis) =
            (self.survey_and_watch().await, self.transport.now().since(began).as_millis() as u64);
        let is_over = |(id, ring): &(&RingId, &RingSurvey)| {
            let updates = before.rings.get(id).map_or(0, |before| ring.updates_since(before));
            let busy = limits
                .updates_a_second
                .is_some_and(|most| updates.saturating_mul(1000) / millis.max(1) > most);
            **id != RingId::CATALOG && (busy || limits.bytes.is_some_and(|most| ring.bytes() > most))
        };
        survey.rings.iter().filter(is_over).map(|(id, _)| self.plan_split(&survey, *id, None)).collect()
    }

    /// Splits each ring in turn. A ring that fails to split does not stop the others.
    pub async fn split(
        &self,
        authority: &dyn Authority,
        splits: &[Split],
    ) -> Result<Vec<Result<Halves, Error>>, Error> {
        let proven_orders = self.proven_orders(authority, splits.iter().cloned().map(Command::Split))?;
        let mut results = Vec::new();
        for (split, proven_order) in splits.iter().zip(proven_orders) {
            results.push(self.drive_split(split, proven_order).await);
        }
        Ok(results)
    }

    /// Sends the order until both halves have certified a header, and then announces them to the catalog.
    async fn drive_split(&self, split: &Split, proven_order: ProvenOrder) -> Result<Halves, Error> {
        let (lower, upper, began) = (split.ring, split.ring.child_ring(&split.range), self.transport.now());
        while self.transport.now().since(began) < PATIENCE {
            let survey = self.survey().await;
            match (survey.rings.get(&lower), survey.rings.get(&upper)) {
                (Some(parent), Some(child_ring)) if parent.has_certified() && child_ring.has_certified() => {
                    self.announce_patiently(parent).await?;
                    // The child ring's number does not depend on the boundary, so another order may have made it.
                    let at = child_ring.committee().range.start.clone();
                    if split.at.as_ref().is_some_and(|wanted| *wanted != at) {
                        let why = "another job has split it elsewhere meanwhile; run this command again";
                        return Err(Error::Unsplittable { ring: lower, why });
                    }
                    return Ok(Halves { lower, upper, at });
                }
                (Some(parent), None) => {
                    let (members, epoch_changes) =
                        (Vec::from_iter(parent.committee().servers()), parent.epoch_changes());
                    let instruction = Instruction {
                        ring: lower,
                        proven_order: proven_order.clone(),
                        epoch_changes,
                        prepared: None,
                    };
                    self.instruct(&members, &instruction).await?;
                }
                _ => {}
            }
            self.transport.pause(POLL).await;
        }
        let what = match split.at {
            Some(_) => "it to split; it needs a quorum",
            None => {
                "it to split; it needs a quorum, and files in two projects. A cut inside one project shows everyone the start \
                of a name, so give --at, or have an owner run `keel project set NAME --split-by-name yes`"
            }
        };
        Err(Error::Stuck { ring: lower, what: what.into() })
    }
}
