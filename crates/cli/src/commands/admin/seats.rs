//! `keel admin replace`, `rebalance` and `announce`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use keel_admin::{Error, LastCopies, Move, Progress, RingSurvey, Stage, Survey};
use keel_proof::{Directory, ServerId};

use super::admin_ctx::AdminCtx;
use super::balance::{self, Exceptions};
use super::words;
use crate::commands::user::exit::{note, unavailable};
use crate::commands::user::show::size;

/// The least time between two lines of progress about one copy.
const QUIET: Duration = Duration::from_secs(10);

/// Move all the seats of some servers, lost or running, to other servers. Run it again to resume.
#[derive(clap::Args)]
pub struct Replace {
    /// Servers, or whole sites.
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
}

/// Bring rings back to full size and near their homes, and even out each site's primaries.
#[derive(clap::Args)]
pub struct Rebalance {
    /// Servers or sites that must get no new seats.
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    except: Vec<String>,
    /// Servers or sites that were drained or replaced, and are to get their share of seats again, from balancing too.
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    include: Vec<String>,
}

pub async fn replace(admin_ctx: &AdminCtx, args: &Replace) -> Result<()> {
    let (leavers, mut unwilling) = (admin_ctx.servers(&args.names)?, Vec::new());
    let excepted = balance::excepted(admin_ctx, &args.names)?;
    loop {
        let mut survey = admin_ctx.operator.survey_and_watch().await;
        survey.voting.retain(|server, _| !unwilling.contains(server));
        let result = replace_by_plan(admin_ctx, survey, &leavers, &excepted).await;
        match result.as_ref().err().and_then(|error| error.downcast_ref()) {
            Some(refusal @ Error::Refused { server, .. }) => {
                note!("keel: {refusal}; planning again without it");
                unwilling.extend(admin_ctx.servers(std::slice::from_ref(server))?);
            }
            _ => return result,
        }
    }
}

async fn replace_by_plan(
    admin_ctx: &AdminCtx,
    mut survey: Survey,
    leavers: &[ServerId],
    excepted: &[ServerId],
) -> Result<()> {
    admin_ctx.operator.measure_room(&mut survey).await;
    let (drained, mut stuck) = (survey.drained(admin_ctx.directory()), 0);
    // A ring that cannot move does not stop the other rings from moving.
    let moves = loop {
        match admin_ctx.operator.plan_replacement(&survey, leavers) {
            Err(error @ (Error::NoJoiner { ring, .. } | Error::NoQuorum(ring))) => {
                note!("keel: {error}");
                survey.rings.remove(&ring);
                stuck += 1;
            }
            planned => break planned?,
        }
    };
    for name in joiners_among(admin_ctx, &drained, &moves) {
        say!("{name} was drained, but no other server can take these seats. Name it too to keep it empty.");
    }
    warn_of_full_joiners(admin_ctx, &survey, &moves);
    if stuck == 0 || !moves.is_empty() {
        carry_out(admin_ctx, &moves, Exceptions::Add(excepted)).await?;
    }
    if stuck > 0 {
        return unavailable(format!("{stuck} rings could not be moved"));
    }
    await_release(admin_ctx, leavers, Duration::MAX).await?;
    say!(
        "No ring that they have left needs the copies on {}.",
        admin_ctx.directory().server_names(leavers.iter().copied())
    );
    warn_of_last_copies(admin_ctx, leavers).await;
    Ok(())
}

/// Names each of these servers whose disk must be kept although no ring needs it. Returns whether there is one.
pub async fn warn_of_last_copies(admin_ctx: &AdminCtx, leavers: &[ServerId]) -> bool {
    let keepers = admin_ctx.operator.last_copies(leavers).await;
    for (server, copies) in &keepers {
        let name = admin_ctx.directory().server_name(*server);
        match copies {
            LastCopies::SetAside => say!(
                "{name} keeps saves that a recovery dropped, or a slow change of leader passed over, in data/set-aside. Keep its disk until their authors have them."
            ),
            LastCopies::NotSetAside => say!(
                "{name} may have the last copies of saves that a recovery dropped. If its disk is left, keep it: the \
                 server sets them aside only while it runs, and is not removed."
            ),
            LastCopies::Older => say!(
                "{name} may have the last older versions of files whose bytes are lost. Export them with \
                 `keel admin salvage --older` before you wipe its disk. If one of its disks is away, bring that back \
                 and restart it before you remove it."
            ),
            LastCopies::Unknown => {
                say!("{name} does not answer. If its disk is left, keep whatever is in its data/set-aside.")
            }
        }
    }
    !keepers.is_empty()
}

/// Waits until the rings that these servers have left can do without their copies.
pub async fn await_release(
    admin_ctx: &AdminCtx,
    leavers: &[ServerId],
    at_most: Duration,
) -> Result<(), Error> {
    let mut shown = Instant::now();
    let waiting = || {
        if shown.elapsed() >= QUIET {
            shown = Instant::now();
            note!("  waiting until enough members have all content, and have read it back");
        }
    };
    admin_ctx.operator.await_release(leavers, at_most, waiting).await
}

pub async fn rebalance(admin_ctx: &AdminCtx, args: &Rebalance) -> Result<()> {
    let (barred, mut survey) =
        (admin_ctx.servers(&args.except)?, admin_ctx.operator.survey_and_watch().await);
    admin_ctx.operator.measure_room(&mut survey).await;
    let (included, mut spared) = (admin_ctx.servers(&args.include)?, survey.drained(admin_ctx.directory()));
    spared.retain(|server| !included.contains(server) && !barred.contains(server));
    let moves = admin_ctx.operator.plan_rebalance(&survey, &barred, &spared);
    let needed = joiners_among(admin_ctx, &spared, &moves);
    for name in spared.iter().map(|server| admin_ctx.directory().server_name(*server)) {
        if needed.contains(&name) {
            say!(
                "{name} was drained, but no other server can take these seats. `--except {name}` keeps it empty."
            );
        } else {
            say!("{name} was drained, and stays empty. `--include {name}` gives it seats again.");
        }
    }
    warn_of_full_joiners(admin_ctx, &survey, &moves);
    let mut in_use = balance::excepted(admin_ctx, &args.include)?;
    in_use.retain(|id| !barred.contains(id));
    carry_out(admin_ctx, &moves, Exceptions::Remove(&in_use)).await
}

fn warn_of_full_joiners(admin_ctx: &AdminCtx, survey: &Survey, moves: &[Move]) {
    for server in survey.voting.keys() {
        let changes = moves.iter().map(|planned| &planned.member_change);
        let joined = changes.filter(|change| change.joiners().any(|joiner| joiner.server == *server));
        if !survey.has_room(*server, joined.map(|change| change.ring)) {
            let name = admin_ctx.directory().server_name(*server);
            say!(
                "{name} may lack the room for its new seats, and takes none until the ring fits. No other server can."
            );
        }
    }
}

fn joiners_among(admin_ctx: &AdminCtx, servers: &[ServerId], moves: &[Move]) -> Vec<String> {
    let joins = |server: &&ServerId| {
        moves
            .iter()
            .flat_map(|planned| planned.member_change.joiners())
            .any(|joiner| joiner.server == **server)
    };
    servers.iter().filter(joins).map(|server| admin_ctx.directory().server_name(*server)).collect()
}

pub async fn announce(admin_ctx: &AdminCtx) -> Result<()> {
    if admin_ctx.directory().appointment().is_some() {
        super::users::retire_administrators(admin_ctx).await?;
    }
    admin_ctx.operator.carry_out(&admin_ctx.keyring, &[], |_| {}).await?;
    say!("The catalog knows the members of every ring that is running.");
    Ok(())
}

/// Confirms and makes these moves, and has balancing go by them.
async fn carry_out(admin_ctx: &AdminCtx, moves: &[Move], exceptions: Exceptions<'_>) -> Result<()> {
    if moves.is_empty() {
        say!("No seat has to move.");
        balance::amend(admin_ctx, exceptions).await;
        return announce(admin_ctx).await;
    }
    let directory = admin_ctx.directory();
    for planned in moves {
        say!("{}, {}", words::change(directory, &planned.member_change), size(planned.bytes));
    }
    let copies = Vec::from_iter(
        moves.iter().flat_map(|planned| planned.member_change.joiners().map(|_| planned.bytes)),
    );
    let (seats, bytes) = (copies.len(), size(copies.into_iter().fold(0, u64::saturating_add)));
    admin_ctx.confirm(&format!("Copy {bytes} for {seats} seats?"))?;
    balance::amend(admin_ctx, exceptions).await;
    admin_ctx.operator.carry_out(&admin_ctx.keyring, moves, ticker(directory)).await?;
    let survey = admin_ctx.operator.survey().await;
    let rings = moves.iter().filter_map(|planned| survey.rings.get(&planned.member_change.ring));
    let but = match rings.map(RingSurvey::lost_versions).max() {
        Some(1..) => " but the bytes that `keel status` says are lost",
        _ => "",
    };
    say!("Done: all {seats} new members vote, and have all their rings' content{but}.");
    Ok(())
}

/// Prints a line when a joining server reaches a new stage, and now and then while it copies.
pub fn ticker(directory: &Directory) -> impl FnMut(&[Progress]) {
    let mut shown = BTreeMap::<_, (Stage, Instant)>::new();
    move |all| {
        for progress @ &Progress { ring, server, stage, .. } in all {
            let known = shown.get(&(ring, server)).is_some_and(|(before, at)| match (before, stage) {
                (Stage::Copying(_), Stage::Copying(_)) => at.elapsed() < QUIET,
                // A new member checks its content once more in its first epoch, which is not worth a line.
                (Stage::Voting, Stage::Checking) => true,
                _ => *before == stage,
            });
            if !known && stage != Stage::Idle {
                shown.insert((ring, server), (stage, Instant::now()));
                note!("  ring {ring}: {} {}", directory.server_name(server), words::stage(progress));
            }
        }
    }
}
