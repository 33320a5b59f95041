//! `keel admin ok-to-stop`: whether every ring would go on saving without some servers, and whose turn it is.

use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use keel_admin::{RingSurvey, Survey};
use keel_proof::catalog::Turn;
use keel_proof::{RingId, ServerId, Time};
use serde_json::json;

use super::admin_ctx::AdminCtx;
use super::status::NEEDS_ATTENTION;
use crate::commands::typed;
use crate::commands::user::exit::usage;
use crate::commands::user::show::{Line, date};

/// Say whether every ring would keep its quorum without these servers. Exits with 8 if not, or if it is another's turn. It
/// stops nothing.
#[derive(clap::Args)]
#[command(after_help = "Example:
  keel admin ok-to-stop oslo --hold 30m && sudo systemctl restart keel
  until keel status; do sleep 5; done; keel admin ok-to-stop oslo --done")]
pub struct Args {
    /// Servers, or sites, that are to stop together.
    #[arg(required = true, value_name = "SERVER|SITE")]
    names: Vec<String>,
    /// On a yes, take the turn: for this long, or until --done, no other server may stop. At most 12h. It needs an enrolled profile.
    #[arg(long, value_name = "TIME", value_parser = typed::duration)]
    hold: Option<Duration>,
    /// End your turn, if it is for any of these servers.
    #[arg(long, conflicts_with = "hold")]
    done: bool,
}

/// How the rings would do without some servers.
struct Verdict {
    /// How many more members the weakest ring could lose. `None` if no ring has a member among them.
    spare: Option<isize>,
    without_quorum: Vec<String>,
}

pub async fn run(admin_ctx: &AdminCtx, args: &Args) -> Result<ExitCode> {
    let (stopping, named) = (admin_ctx.servers(&args.names)?, args.names.join(", "));
    if args.done {
        return end_turn(admin_ctx, &stopping, &named).await;
    }
    if args.hold.is_some_and(|time| time.is_zero() || time > Turn::LONGEST) {
        return usage("a turn lasts from 1s to 12h; run the command again to renew it");
    }
    let survey = admin_ctx.operator.survey_from_now().await;
    let mut verdict = Verdict::of(&survey, &stopping);
    let mut until = None;
    if survey.shows_quorum(&survey.rings[&RingId::CATALOG]) {
        let servers = BTreeSet::from_iter(stopping.iter().copied());
        let held = admin_ctx.operator.turn().await.context("cannot tell whose turn it is")?;
        if let Some(other) = held.as_ref().filter(|held| !servers.is_subset(&held.servers)) {
            return refuse(admin_ctx, other).await;
        }
        if let Some(time) = args.hold.filter(|_| verdict.is_yes()) {
            let turn = own_turn(admin_ctx, &stopping, keel_net::now() + time).await?;
            if let Some(other) = admin_ctx.operator.save_turn(&turn).await.context("cannot take the turn")? {
                return refuse(admin_ctx, &other).await;
            }
            // ⚠ Another site may have had a whole turn since the first survey.
            verdict = Verdict::of(&admin_ctx.operator.survey_from_now().await, &stopping);
            if verdict.is_yes() {
                until = Some(turn.until);
            } else if held.is_none() {
                admin_ctx.operator.save_turn(&Turn { until: Time(0), ..turn }).await?;
            }
        }
    }
    let mut text = verdict.in_words(&named);
    if let Some(until) = until {
        text += &format!(" The turn is yours until {}, or until you run this with --done.", date(until));
    }
    let json = json!({
        "ok": verdict.is_yes(), "spare": verdict.spare, "without_quorum": verdict.without_quorum,
        "held_until": until.map(date),
    });
    admin_ctx.user_ctx.show([Line { text, json }])?;
    Ok(ExitCode::from(if verdict.is_yes() { 0 } else { NEEDS_ATTENTION }))
}

impl Verdict {
    fn of(survey: &Survey, stopping: &[ServerId]) -> Self {
        // ⚠ A ring that shows no quorum may have other members by now, or may have split.
        let is_concerned = |ring: &&RingSurvey| {
            ring.committee().servers().any(|server| stopping.contains(&server)) || !survey.shows_quorum(ring)
        };
        let rings = survey.rings.values().filter(is_concerned);
        let spares =
            Vec::from_iter(rings.map(|it| (it.committee().ring, survey.spare_without(it, stopping))));
        Self {
            spare: spares.iter().map(|(_, spare)| *spare).min(),
            without_quorum: spares
                .iter()
                .filter(|(_, spare)| *spare < 0)
                .map(|(it, _)| it.to_string())
                .collect(),
        }
    }

    fn is_yes(&self) -> bool {
        self.without_quorum.is_empty()
    }

    fn in_words(&self, named: &str) -> String {
        match self.spare {
            None => format!("Yes: no ring has a member among {named}."),
            Some(0) => format!("Yes, but without {named} some rings stop if one more member fails."),
            Some(spare @ 1..) => {
                format!("Yes: without {named}, each of those rings can still lose {spare} more.")
            }
            Some(_) => format!(
                "No: without {named}, these rings would have no quorum that can save and has all content: {}. See `keel status`.",
                self.without_quorum.join(", ")
            ),
        }
    }
}

async fn own_turn(admin_ctx: &AdminCtx, servers: &[ServerId], until: Time) -> Result<Turn> {
    let holder = admin_ctx.user_ctx.user.person_of(admin_ctx.user_ctx.user.key()).await?.key();
    Ok(Turn { holder, servers: servers.iter().copied().collect(), until })
}

async fn end_turn(admin_ctx: &AdminCtx, servers: &[ServerId], named: &str) -> Result<ExitCode> {
    let mut ended = own_turn(admin_ctx, servers, Time(0)).await?;
    // A site may have gained or lost a server during its turn.
    if let Some(held) = admin_ctx.operator.turn().await?
        && !held.servers.is_disjoint(&ended.servers)
    {
        ended.servers = held.servers;
    }
    if let Some(other) = admin_ctx.operator.save_turn(&ended).await? {
        return refuse(admin_ctx, &other).await;
    }
    let text = format!("The turn of {named} has ended.");
    admin_ctx.user_ctx.show([Line { text, json: json!({ "ok": true }) }])?;
    Ok(ExitCode::SUCCESS)
}

async fn refuse(admin_ctx: &AdminCtx, turn: &Turn) -> Result<ExitCode> {
    let holder = admin_ctx.user_ctx.keel.identities(vec![turn.holder]).await[&turn.holder].to_string();
    let (servers, until) =
        (admin_ctx.directory().server_names(turn.servers.iter().copied()), date(turn.until));
    let text = format!(
        "No: {holder} has the turn to stop {servers}, until {until} at the latest. It ends with her --done, or if she is revoked."
    );
    let json = json!({ "ok": false, "turn": { "holder": holder, "servers": servers, "until": until } });
    admin_ctx.user_ctx.show([Line { text, json }])?;
    Ok(ExitCode::from(NEEDS_ATTENTION))
}
