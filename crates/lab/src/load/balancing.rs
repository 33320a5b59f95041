//! The lab's part in automatic balancing: it signs the policy before the run, and records the decisions
//! afterwards. In between it does nothing, so every split and move is the cluster's own.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use keel_admin::balance::{decisions, new_policy};
use keel_admin::{Operator, Remote, Survey, words};
use keel_client::{Recency, User};
use keel_proof::balance::{Decision, Limits, Status};
use keel_proof::catalog::{Record, decision_key};
use keel_proof::{ServerId, Time};
use keel_wire::admin::Activity;

use super::{audit, new_client};
use crate::clock::Clock;
use crate::formats::run_info::{Balancing, Decided, FinalRing};
use crate::plan::Plan;
use crate::wan::at_site;

/// The longest that the lab waits after the load for the moves to end.
const SETTLING: Duration = Duration::from_secs(120);

/// The catalog counts as settled once it has been idle for this many periods.
const QUIET_PERIODS: u32 = 4;

/// The policy to sign and the site to act from, if the workload balances and this machine runs the first lab.
fn policy_and_site(plan: &Plan) -> Option<(Limits, usize)> {
    let limits = plan.setup.workload.balance?.limits();
    plan.local_labs().find(|lab| *lab == 0).map(|lab| (limits, plan.population.labs[lab].site))
}

async fn administrator(plan: &Plan, site: usize) -> Result<User> {
    let user = new_client(plan, site).user(plan.setup.administrator());
    user.client().refresh_layout().await?;
    Ok(user)
}

pub async fn sign_policy(plan: &'static Plan) -> Result<()> {
    let Some((limits, site)) = policy_and_site(plan) else { return Ok(()) };
    let sign = move || async move {
        let user = administrator(plan, site).await?;
        let policy = Record::Policy(Box::new(new_policy(user.client(), limits)));
        Ok(Operator::remote(user).publish(&vec![plan.setup.administrator()], vec![policy]).await?)
    };
    at_site(plan, site, sign).await.context("cannot publish the policy for balancing")
}

/// Waits until the cluster has settled, or for [`SETTLING`], and then reads what the catalog decided.
pub async fn outcome(plan: &'static Plan, clock: Clock) -> Result<Option<Balancing>> {
    let Some((limits, site)) = policy_and_site(plan) else { return Ok(None) };
    let site = audit::live_site(plan, site)?;
    let watch = move || async move {
        let operator = Operator::remote(administrator(plan, site).await?);
        let (survey, is_settled) = settle(&operator, limits).await?;
        let mut decided = Vec::new();
        for latest in decisions(operator.user(), Recency::Fresh).await? {
            decided.extend(history(&operator, &latest, clock).await?);
        }
        decided.sort_by_key(|decided| decided.at_us);
        Ok(Some(Balancing { is_settled, decided, rings: final_rings(&operator, &survey) }))
    };
    at_site(plan, site, watch).await.context("cannot read what the catalog decided")
}

async fn settle(operator: &Operator<Remote>, limits: Limits) -> Result<(Survey, bool)> {
    let (began, mut quiet_since, mut known) = (Instant::now(), Instant::now(), Vec::new());
    let will_replace = limits.replace_after().is_some_and(|wait| wait < SETTLING);
    loop {
        let (survey, latest) = (operator.survey().await, decisions(operator.user(), Recency::Fresh).await?);
        let is_absent = |server: ServerId| !survey.voting.contains_key(&server);
        let awaits_repair = will_replace
            && survey.rings.values().any(|surveyed| surveyed.committee().servers().any(is_absent));
        if latest != known || awaits_repair || latest.iter().any(|decision| decision.status == Status::Open) {
            (quiet_since, known) = (Instant::now(), latest);
        }
        let is_settled = quiet_since.elapsed() >= limits.period() * QUIET_PERIODS;
        if is_settled || began.elapsed() >= SETTLING {
            return Ok((survey, is_settled));
        }
        tokio::time::sleep(limits.period() / 2).await;
    }
}

/// Every decision about one ring, each with its latest status.
async fn history(operator: &Operator<Remote>, latest: &Decision, clock: Clock) -> Result<Vec<Decided>> {
    let (ring, since_start) = (latest.change.ring(), |time: Time| time.0.cast_signed() - clock.start_unix_us);
    let (mut decided, mut before) = (Vec::<Decided>::new(), None);
    loop {
        let page = operator
            .user()
            .history(&decision_key(ring), before, u32::MAX, Recency::NEVER_BACKWARD)
            .await?
            .value;
        let Some(oldest) = page.last() else { return Ok(decided) };
        before = Some(oldest.number);
        for version in page {
            let Some(Record::Decision(decision)) = Record::from_metadata(&version.metadata) else { continue };
            let at_us = since_start(decision.time);
            if decided.last().is_none_or(|newer| newer.at_us != at_us) {
                let ended_us = (decision.status != Status::Open).then(|| since_start(version.time));
                let what = words::decision(operator.directory(), &decision);
                decided.push(Decided { at_us, ended_us, ring: ring.to_string(), what });
            }
        }
    }
}

fn final_rings(operator: &Operator<Remote>, survey: &Survey) -> Vec<FinalRing> {
    let describe = |ring: &keel_admin::RingSurvey| FinalRing {
        ring: ring.committee().ring.to_string(),
        members: ring.committee().servers().map(|server| operator.directory().server_name(server)).collect(),
        voting: ring.committee().servers().filter(|server| ring.is(*server, Activity::Voting)).count(),
    };
    survey.rings.values().map(describe).collect()
}
