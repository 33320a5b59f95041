//! Repeating an instruction until enough servers have obeyed it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_proof::ServerId;
use keel_wire::admin::Instruction;

use super::{Detour, Recovery};
use crate::{Error, Operator, RingSurvey, Transport};

pub(super) const POLL: Duration = Duration::from_millis(200);

/// How long the survivors have for one step, such as syncing a fence or fetching a few blocks. It begins again while one of
/// them gets on with a copy or a replay, up to the second time.
pub(super) const PATIENCE: Duration = Duration::from_secs(30);
const LONGEST_STEP: Duration = Duration::from_secs(3600);

/// What one step of a recovery waits for.
pub(super) struct Step<'a> {
    pub instruction: Instruction,
    /// The servers that are asked until the step ends.
    pub awaited: &'a [ServerId],
    /// More servers, which are asked again only if they answer the first time.
    pub others: &'a [ServerId],
    /// The wait, in the words of an error.
    pub what: &'a str,
}

impl<T: Transport> Operator<T> {
    /// As [`Self::repeat_until`], for a step that makes sense only while the fenced epoch has not ended.
    pub(super) async fn repeat_in_epoch(
        &self,
        plan: &Recovery,
        step: Step<'_>,
        wanted: impl Fn(&RingSurvey, ServerId) -> bool,
        is_enough: impl Fn(&RingSurvey, &[ServerId]) -> bool,
    ) -> Result<RingSurvey, Detour> {
        let has_ended = |now: &RingSurvey| now.committee().epoch > plan.found.committee().epoch;
        let now = self
            .repeat_until(&plan.found, step, wanted, |now, done| has_ended(now) || is_enough(now, done))
            .await?;
        if has_ended(&now) { Err(Detour::Ended(now.epoch_chain)) } else { Ok(now) }
    }

    /// Repeats a step's instruction until the servers whose reports satisfy `wanted` are enough for `is_enough`.
    pub(super) async fn repeat_until(
        &self,
        found: &RingSurvey,
        Step { instruction, awaited, others, what }: Step<'_>,
        wanted: impl Fn(&RingSurvey, ServerId) -> bool,
        is_enough: impl Fn(&RingSurvey, &[ServerId]) -> bool,
    ) -> Result<RingSurvey, Error> {
        let (started, mut reports) = (self.transport.now(), BTreeMap::new());
        let mut servers = Vec::from_iter(BTreeSet::from_iter(awaited.iter().chain(others).copied()));
        let (mut advanced, mut copied) = (started, BTreeMap::new());
        loop {
            reports.extend(self.instruct(&servers, &instruction).await?);
            servers.retain(|server| awaited.contains(server) || reports.contains_key(server));
            let now = self.combine_reports(found.epoch_chain.clone(), &reports);
            let (done, lagging): (Vec<_>, Vec<_>) = servers.iter().partition(|server| wanted(&now, **server));
            if is_enough(&now, &done) {
                return Ok(now);
            }
            let answering = Vec::from_iter(lagging.iter().copied().filter(|it| now.seats.contains_key(it)));
            for (server, (holdings, _)) in self.holdings(&answering).await {
                let held = holdings.rings.iter().find(|held| held.ring == instruction.ring);
                let bytes = held.and_then(|held| held.copy).map_or(0, |copy| copy.bytes);
                let height = now.seats[&server].certificate.as_ref().map(|it| it.header.height);
                let is_behind = height < now.certificate().map(|it| it.header.height);
                if copied
                    .insert(server, (height, bytes))
                    .is_some_and(|before| is_behind && before < (height, bytes))
                {
                    advanced = self.transport.now();
                }
            }
            let time = self.transport.now();
            if time.since(advanced) > PATIENCE || time.since(started) > LONGEST_STEP {
                return Err(Error::Stuck {
                    ring: instruction.ring,
                    what: format!("{} {what}", self.directory.server_names(lagging)),
                });
            }
            self.transport.pause(POLL).await;
        }
    }
}
