//! `keel admin split`.

use anyhow::Result;
use keel_admin::{Halves, Limits};
use keel_client::Recency;
use keel_proof::{Key, RingId, Split};

use super::admin_ctx::AdminCtx;
use super::words;
use crate::commands::typed;
use crate::commands::user::exit::{note, usage};

/// Split a ring's keys between it and a new ring of the same members. `rebalance` can then move either.
#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("which").required(true).multiple(true)))]
pub struct Args {
    /// Split this ring near the middle of its files. That is between two projects, unless `--split-by-name` is set for
    /// the project there, or in the policy for balancing.
    #[arg(group = "which", conflicts_with_all = ["at", "larger_than", "busier_than"])]
    ring: Option<RingId>,
    /// Split the ring that holds this name, so that the new ring begins with it.
    #[arg(long, group = "which", value_name = "PROJECT/PATH", conflicts_with_all = ["larger_than", "busier_than"])]
    at: Option<String>,
    /// Split every ring whose versions take more than this, such as 2TB.
    #[arg(long, group = "which", value_name = "SIZE", value_parser = typed::size)]
    larger_than: Option<u64>,
    /// Split every ring that takes more updates a second than this, over the next five seconds.
    #[arg(long, group = "which", value_name = "RATE")]
    busier_than: Option<u64>,
}

pub async fn run(admin_ctx: &AdminCtx, args: &Args) -> Result<()> {
    let splits = plan(admin_ctx, args).await?;
    if splits.is_empty() {
        say!("No ring has to split.");
        return Ok(());
    }
    let rings = Vec::from_iter(splits.iter().map(|split| words::ring(admin_ctx.directory(), split.ring)));
    admin_ctx
        .confirm(&format!("Split {}? No data moves, and a split cannot be undone.", rings.join(", ")))?;
    let mut failure = None;
    for result in admin_ctx.operator.split(&admin_ctx.keyring, &splits).await? {
        match result {
            Ok(Halves { lower, upper, at }) => {
                say!("Ring {lower} has split: ring {upper} begins at {}.", name(admin_ctx, &at).await);
            }
            Err(error) => failure.replace(error).into_iter().for_each(|earlier| note!("keel: {earlier}")),
        }
    }
    failure.map_or(Ok(()), |error| Err(error.into()))
}

async fn plan(admin_ctx: &AdminCtx, args: &Args) -> Result<Vec<Split>> {
    let operator = &admin_ctx.operator;
    if let Some(ring) = args.ring {
        return Ok(vec![operator.plan_split(&operator.survey_and_watch().await, ring, None)?]);
    }
    let Some(at) = &args.at else {
        let limits = Limits { bytes: args.larger_than, updates_a_second: args.busier_than };
        return Ok(operator.plan_growth(limits).await?);
    };
    let (project, path) = at.split_once('/').unwrap_or((at, ""));
    let key = Key::new(admin_ctx.user_ctx.user.client().project(project).await?.id, path);
    let survey = operator.survey_and_watch().await;
    let Some((ring, _)) = survey.rings.iter().find(|(_, ring)| ring.committee().range.contains(&key)) else {
        return usage(format!("no member of the ring that holds {at} answers; see `keel status`"));
    };
    Ok(vec![operator.plan_split(&survey, *ring, Some(key))?])
}

async fn name(admin_ctx: &AdminCtx, key: &Key) -> String {
    let projects = admin_ctx.user_ctx.user.projects(Recency::NEVER_BACKWARD).await.unwrap_or_default();
    let project = projects.into_iter().find(|project| project.id == key.project);
    let project = project.map_or_else(|| key.project.to_string(), |project| project.name);
    format!("{project}/{}", key.path.escape_debug())
}
