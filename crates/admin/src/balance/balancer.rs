//! The job that every member of the catalog runs while there is a policy.
//!
//! The job has no authority, and makes no choices. It reports what it observes, and hands the catalog's decisions
//! to the servers that they concern. Decisions need reports from any 2f+1 members, and any one member is enough to
//! hand them out.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::{join, join_all};
use keel_client::{Pick, Recency, User};
use keel_proof::balance::{Change, Decision, Policy, Status};
use keel_proof::catalog::{Record, decision_key, in_runs, policy_order_key};
use keel_proof::{Command, Directory, Epoch, Op, Order, ProvenOrder, RingId, Time};
use keel_wire::admin::Instruction;

use super::news::News;
use super::{Observer, decisions};
use crate::{Error, Operator, Remote, RingSurvey, Survey, Transport};

/// How many rings are sent the catalog's epoch chain in one round.
const SHOWN_AT_ONCE: usize = 64;
/// How long a round waits for each of those requests.
const SHOW_PATIENCE: Duration = Duration::from_secs(2);
/// Rounds are brisk for this many periods after a decision. A move that takes longer is copying, and needs no haste.
const BRISK_PERIODS: u32 = 3;
/// A survey costs its member time for each primary. So a round waits this long for each, up to a limit.
const WAIT_FOR_EACH_PRIMARY: Duration = Duration::from_millis(40);
const LONGEST_WAIT_FOR_PRIMARIES: Duration = Duration::from_secs(8);

pub struct Balancer {
    operator: Operator<Remote>,
    observer: Observer,
    news: News,
    /// The newest epoch of the catalog that this job has shown to each ring.
    shown: BTreeMap<RingId, Epoch>,
    last_decided: Time,
}

impl Balancer {
    /// The user's key is the server's identity.
    pub fn new(user: User) -> Self {
        Self {
            operator: Operator::remote(user),
            observer: Observer::default(),
            news: News::default(),
            shown: BTreeMap::new(),
            last_decided: Time(0),
        }
    }

    /// How long this server waits before its first round, so that the catalog's members take turns.
    pub fn first_wait(&self, policy: &Policy) -> Duration {
        let (user, members) = (self.operator.user().key(), &policy.catalog.members);
        let place = members.iter().position(|member| member.identity == user).unwrap_or(0);
        policy.limits.period() * place as u32 / members.len().max(1) as u32
    }

    /// The time from the start of one round to that of the next.
    pub fn spacing(&self, policy: &Policy) -> Duration {
        let (period, operator) = (policy.limits.period(), &self.operator);
        if operator.transport.now().since(self.last_decided) < period * BRISK_PERIODS {
            return policy.limits.brisk_period();
        }
        usual_spacing(policy, &operator.directory)
    }

    /// One round. A round that fails leaves nothing to clean up.
    pub async fn round(&mut self) -> Result<(), Error> {
        self.operator.user().client().refresh_layout().await?;
        self.operator.take_directory_of_client();
        let (operator, user) = (&self.operator, self.operator.user());
        let catalog = user.client().committee(RingId::CATALOG);
        let is_member = catalog.members.iter().any(|member| member.identity == user.key());
        let Some(policy) = operator.directory.policy_in_force().filter(|_| is_member) else { return Ok(()) };

        let (asked, primaries) = (
            operator.transport.now(),
            Vec::from_iter(operator.directory.primaries().map(|server| server.id)),
        );
        let (survey, holdings) = join(operator.survey_in_passing(), operator.holdings(&primaries)).await;
        let observation = self.observer.observe(&operator.directory, (asked, &survey), &holdings);
        self.news.take_in(asked, policy, &survey, &observation);
        let is_due = self.news.is_report_due(asked, usual_spacing(policy, &operator.directory));
        let report_and_carry_out = async {
            let reported = if is_due {
                operator.transport.submit(Op::Observe(Box::new(observation))).await.map(drop)
            } else {
                Ok(())
            };
            // Our own report may have led to a decision.
            let all = decisions(user, Recency::NEVER_BACKWARD).await?;
            let carried = self.carry_out(policy, &survey, &all).await;
            Ok::<_, Error>((all, carried.and(reported.map_err(Error::from))))
        };
        let (done, shown) = join(report_and_carry_out, self.show_catalog(catalog.epoch, &survey)).await;
        self.shown.extend(shown.into_iter().map(|ring| (ring, catalog.epoch)));
        let (all, result) = done?;
        let now = self.operator.transport.now();
        self.last_decided =
            all.iter().map(|it| it.time).filter(|time| *time <= now).max().unwrap_or_default();
        let is_any_open = all.iter().any(|it| it.status == Status::Open);
        self.news.note(if is_any_open { now } else { self.last_decided });
        result
    }

    /// Sends the catalog's epoch chain to the rings. A ring accepts decisions that are signed with the keys of any
    /// catalog epoch, until it is shown that the epoch has ended. Returns the rings that have now been shown
    /// `epoch`.
    async fn show_catalog(&self, epoch: Epoch, survey: &Survey) -> Vec<RingId> {
        let user = &self.operator.user().with_patience(SHOW_PATIENCE);
        let runs = &in_runs(user.client().catalog_epoch_changes());
        let is_due = |(id, ring): &(&RingId, &RingSurvey)| {
            let shown = self.shown.get(id).copied().unwrap_or(Epoch(0));
            **id != RingId::CATALOG && shown < epoch && ring.has_quorum()
        };
        let show = async |(id, ring): (&RingId, &RingSurvey)| {
            for run in runs {
                let op = Op::FollowCatalog(run.clone());
                user.submit_across(&ring.committee().range, op).await.ok()?.saved().ok()?;
            }
            Some(*id)
        };
        let due = survey.rings.iter().filter(is_due).take(SHOWN_AT_ONCE);
        join_all(due.map(show)).await.into_iter().flatten().collect()
    }

    async fn carry_out(&self, policy: &Policy, survey: &Survey, all: &[Decision]) -> Result<(), Error> {
        let open = all.iter().filter(|decision| decision.status == Status::Open && !policy.paused);
        join_all(open.map(|decision| self.hand_out(survey, decision.change.clone())))
            .await
            .into_iter()
            .collect()
    }

    async fn hand_out(&self, survey: &Survey, change: Change) -> Result<(), Error> {
        let (ring, now) = (change.ring(), self.operator.transport.now());
        let Some(surveyed) = survey.rings.get(&ring) else { return Ok(()) };
        let committee = surveyed.committee();
        let mut servers: Vec<_> = match &change {
            Change::Split(split) if split.applies_to(committee, now) => committee.servers().collect(),
            Change::Seat(member_change) if member_change.applies_to(committee, now) => {
                member_change.joiners().map(|joiner| joiner.server).collect()
            }
            // The ring's own members would wait some seconds with this, and the next step waits for it.
            _ if surveyed.has_certified() => return self.operator.announce(surveyed).await.map(drop),
            _ => return Ok(()),
        };
        let proven_order = self.proven_order(surveyed, change).await?;
        if let Command::MoveAnchor(_) = proven_order.command() {
            servers = committee.servers().collect();
        }
        let instruction =
            Instruction { ring, proven_order, epoch_changes: surveyed.epoch_changes(), prepared: None };
        self.operator.instruct(&servers, &instruction).await.map(drop)
    }

    /// The administrators' order for the policy, with the catalog's proof that it decided on this change. If that
    /// proof is too long, this round only moves the ring's anchor.
    async fn proven_order(&self, ring: &RingSurvey, change: Change) -> Result<ProvenOrder, Error> {
        let user = self.operator.user();
        let found = user.stat(&policy_order_key(), Pick::Latest, Recency::NEVER_BACKWARD).await?.value;
        let order = match found.and_then(|version| Record::from_metadata(&version.metadata)) {
            Some(Record::PolicyOrder(order)) => borsh::from_slice::<Order>(&order).ok(),
            _ => self.operator.directory.founding.policy_order(),
        };
        let order = order.ok_or_else(|| Error::Signing("the catalog has no signed policy".into()))?;
        let answer = user.prove(decision_key(change.ring()), Recency::NEVER_BACKWARD).await?.answer;
        let next =
            self.operator.proven_order(order)?.deciding(&ring.epoch_chain, change.into_command(), answer);
        next.ok_or_else(|| {
            Error::Signing("a decision's proof is too large; run `keel admin balance set`".into())
        })
    }
}

fn usual_spacing(policy: &Policy, directory: &Directory) -> Duration {
    let for_primaries = WAIT_FOR_EACH_PRIMARY * directory.primaries().count() as u32;
    policy.limits.period().max(for_primaries.min(LONGEST_WAIT_FOR_PRIMARIES))
}
