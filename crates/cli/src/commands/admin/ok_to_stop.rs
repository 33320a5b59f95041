//! `keel admin ok-to-stop`: whether every ring would go on saving without some servers.

use std::process::ExitCode;

use anyhow::Result;
use keel_admin::RingSurvey;
use serde_json::json;

use super::admin_ctx::AdminCtx;
use super::status::NEEDS_ATTENTION;
use crate::commands::user::show::Line;

/// Say whether every ring would keep its quorum without these servers. Exits with 8 if not. It stops nothing.
#[derive(clap::Args)]
pub struct Args {
    /// Servers, or sites, that are to stop together.
    #[arg(required = true, value_name = "SERVER|SITE")]
    names: Vec<String>,
}

pub async fn run(admin_ctx: &AdminCtx, Args { names }: &Args) -> Result<ExitCode> {
    let (stopping, survey) = (admin_ctx.servers(names)?, admin_ctx.operator.survey_from_now().await);
    let is_touched = |ring: &&RingSurvey| ring.committee().servers().any(|server| stopping.contains(&server));
    // ⚠ A ring that shows no quorum may have other members by now, or may have split.
    let rings = survey.rings.values().filter(|ring| is_touched(ring) || !survey.shows_quorum(ring));
    let spares =
        Vec::from_iter(rings.map(|ring| (ring.committee().ring, survey.spare_without(ring, &stopping))));
    let short =
        Vec::from_iter(spares.iter().filter(|(_, spare)| *spare < 0).map(|(ring, _)| ring.to_string()));
    let (least, named) = (spares.iter().map(|(_, spare)| *spare).min(), names.join(", "));
    let text = match least {
        None => format!("Yes: no ring has a member among {named}."),
        Some(0) => format!("Yes, but without {named} some rings stop if one more member fails."),
        Some(spare @ 1..) => {
            format!("Yes: without {named}, each of those rings can still lose {spare} more.")
        }
        Some(_) => format!(
            "No: without {named}, these rings would have no quorum that can save and has all content: {}. See `keel status`.",
            short.join(", ")
        ),
    };
    let json = json!({ "ok": short.is_empty(), "spare": least, "without_quorum": short });
    admin_ctx.user_ctx.show([Line { text, json }])?;
    Ok(ExitCode::from(if short.is_empty() { 0 } else { NEEDS_ATTENTION }))
}
