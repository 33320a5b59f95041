//! `keel admin upgrade`: who is behind, and the order that raises the cluster's level.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use keel_admin::{Builds, Operator, Survey};
use keel_proof::{Ruleset, ServerId};
use serde_json::json;

use super::admin_ctx::AdminCtx;
use super::projects::administrator;
use super::status::NEEDS_ATTENTION;
use super::users::everyone;
use crate::commands::user::show::{Line, printable};

/// So many users are named on a terminal. `--json` has all.
const NAMED_USERS: usize = 20;

/// End an upgrade. Run it with the new release, once every server has that.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Name the servers and the users that are behind this release. Exits with 8 if a server is. It changes nothing.
    Check,
    /// Raise the cluster to this release's level. No server can go back afterwards. Clients of the release before go on.
    Finish {
        /// Go on although these servers, or sites, are behind or silent. They cannot run until they are upgraded.
        #[arg(long, value_name = "SERVER|SITE", value_delimiter = ',')]
        without: Vec<String>,
    },
}

pub async fn run(admin_ctx: &mut AdminCtx, command: &Command) -> Result<ExitCode> {
    let (cluster, ours) = (admin_ctx.directory().level(), keel_net::build_level());
    ensure!(
        cluster <= ours,
        "the cluster is at level {cluster}, and this version of Keel only at {ours}; upgrade it"
    );
    let builds = match administrator(admin_ctx) {
        Ok(user) => Operator::remote(user).builds().await,
        Err(_) => admin_ctx.operator.builds().await,
    };
    report(admin_ctx, &builds, ours).await?;
    match command {
        Command::Check if builds.behind(ours).is_empty() => Ok(ExitCode::SUCCESS),
        Command::Check => Ok(ExitCode::from(NEEDS_ATTENTION)),
        Command::Finish { without } => {
            finish(admin_ctx, ours, &builds, &admin_ctx.servers(without)?).await?;
            admin_ctx.refresh().await?;
            Ok(ExitCode::SUCCESS)
        }
    }
}

async fn report(admin_ctx: &AdminCtx, builds: &Builds, ours: Ruleset) -> Result<()> {
    let (directory, cluster) = (admin_ctx.directory(), admin_ctx.directory().level());
    let (mut behind, mut silent, mut ahead) = (Vec::new(), Vec::new(), Vec::new());
    for (server, build) in &builds.servers {
        match build {
            None => silent.push(directory.server_name(*server)),
            Some(build) if *build < ours => behind.push(directory.server_name(*server)),
            Some(build) if *build > ours => ahead.push(directory.server_name(*server)),
            Some(_) => {}
        }
    }
    let mut lines = vec![format!("The cluster is at level {cluster}, and this release at level {ours}.")];
    for (names, what) in [
        (&behind, "Servers that are behind"),
        (&silent, "Servers that do not answer"),
        (&ahead, "Servers with a later release, which you need too to finish their upgrade"),
    ] {
        if !names.is_empty() {
            lines.push(format!("{what}: {}.", names.join(", ")));
        }
    }
    if behind.is_empty() && silent.is_empty() {
        lines.push(format!("Every server knows level {ours}."));
    }
    let users = old_clients(admin_ctx, builds).await?;
    match &users {
        // Such servers count the users of this very release.
        _ if !ahead.is_empty() => {}
        Some(users) if !users.is_empty() => {
            let more = if users.len() > NAMED_USERS { ", and others" } else { "" };
            lines.push(format!(
                "Users who came with the release before in the last day ({}): {}{more}. It works until the next upgrade is finished.",
                users.len(),
                printable(&users[..users.len().min(NAMED_USERS)].join(", "))
            ));
        }
        Some(_) => {}
        None => lines
            .push("Only an administrator's key is told which users are behind; give it with --key.".into()),
    }
    let json = json!({
        "cluster_level": cluster.0, "release_level": ours.0,
        "behind": behind, "silent": silent, "ahead": ahead, "old_clients": users,
    });
    admin_ctx.user_ctx.show([Line { text: lines.join("\n"), json }])
}

/// The names of the users who are behind, if the servers tell this command.
async fn old_clients(admin_ctx: &AdminCtx, builds: &Builds) -> Result<Option<Vec<String>>> {
    if administrator(admin_ctx).is_err() {
        return Ok(None);
    }
    let mut names = Vec::new();
    if !builds.old_clients.is_empty() {
        let users = everyone(admin_ctx).await?.into_iter();
        names.extend(users.filter(|user| builds.old_clients.contains(&user.key)).map(|user| user.name));
    }
    names.sort();
    Ok(Some(names))
}

async fn finish(admin_ctx: &AdminCtx, level: Ruleset, builds: &Builds, without: &[ServerId]) -> Result<()> {
    let (directory, operator) = (admin_ctx.directory(), &admin_ctx.operator);
    let survey = operator.survey_from_now().await;
    if directory.level() == level && survey.rings.values().all(|ring| ring.committee().ruleset >= level) {
        ensure!(
            builds.ahead(level).is_empty(),
            "nothing was changed; install the servers' later release on this machine, and run this again"
        );
        return done(admin_ctx, level, "There is nothing to finish.");
    }
    let is_first = directory.level() < level;
    if is_first {
        require_readiness(admin_ctx, level, without).await?;
        admin_ctx
            .confirm(&format!("Raise the cluster to level {level}? No server can go back afterwards."))?;
    }
    let order = operator.sign_level(&admin_ctx.keyring, level)?;
    if is_first {
        // ⚠ A site may have gone back while this waited for its answer and its signatures.
        require_readiness(admin_ctx, level, without).await?;
    }
    operator.submit_level(order, level).await?;
    done(admin_ctx, level, &format!("Every ring is at level {level}."))
}

/// Every server but these must know the level, and none of them may be about to stop.
async fn require_readiness(admin_ctx: &AdminCtx, level: Ruleset, without: &[ServerId]) -> Result<()> {
    let (directory, operator) = (admin_ctx.directory(), &admin_ctx.operator);
    let survey = operator.survey_from_now().await;
    let mut behind = operator.builds().await.behind(level);
    let unnamed = Vec::from_iter(behind.iter().copied().filter(|server| !without.contains(server)));
    ensure!(
        unnamed.is_empty(),
        "nothing was changed; upgrade and start {} first, or name them with --without",
        directory.server_names(unnamed)
    );
    if let Some(turn) = operator.turn().await? {
        ensure!(
            turn.servers.iter().all(|server| without.contains(server)),
            "nothing was changed, since {} may be going back; wait until their turn has ended",
            directory.server_names(turn.servers)
        );
        behind.extend(turn.servers);
    }
    require_quorums(&survey, &behind)
}

fn require_quorums(survey: &Survey, behind: &[ServerId]) -> Result<()> {
    let short = survey.rings.iter().filter(|(_, ring)| survey.spare_without(ring, behind) < 0);
    let short = Vec::from_iter(short.map(|(id, _)| id.to_string()));
    ensure!(
        short.is_empty(),
        "nothing was changed, since these rings would have no quorum of upgraded servers: {}; see `keel status`",
        short.join(", ")
    );
    Ok(())
}

fn done(admin_ctx: &AdminCtx, level: Ruleset, text: &str) -> Result<()> {
    admin_ctx.user_ctx.show([Line { text: text.into(), json: json!({ "cluster_level": level.0 }) }])
}
