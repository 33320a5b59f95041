//! `keel admin recover`

use std::time::Duration;

use anyhow::{Result, ensure};
use keel_admin::{Bytes, Joiners, Recovered, Recovery, Withdrawal};
use keel_proof::catalog::Record;
use keel_proof::{Directory, RingId, ServerId};

use super::admin_ctx::AdminCtx;
use super::reconcile::restore_layout;
use super::{seats, words};
use crate::commands::user::exit::{is_unavailable, note, unavailable, usage};
use crate::commands::user::show::date;

/// Bring back the rings that have stopped saving for good. It says what is at risk before it acts.
#[derive(Clone, clap::Args)]
pub struct Args {
    /// The servers or sites that are gone for good, or are known to lie. They lose their seats, and are not waited for.
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    lost: Vec<String>,
    /// Only these rings.
    #[arg(long, value_name = "NUMBERS", value_delimiter = ',')]
    ring: Vec<RingId>,
    /// If the catalog may have lost saves: let it give out names again without having read these rings, which are down.
    /// Their projects lose any name that is taken before they are back and this command is run again.
    #[arg(long, value_name = "NUMBERS", value_delimiter = ',')]
    pass_over: Vec<RingId>,
    /// The missing servers' machines have been powered off or rebooted. Without this, a recovery that gives up a quorum waits
    /// for a minute.
    #[arg(long)]
    powered_off: bool,
}

impl Args {
    fn covers(&self, ring: RingId) -> bool {
        self.ring.is_empty() || self.ring.contains(&ring)
    }
}

pub async fn run(admin_ctx: &mut AdminCtx, args: &Args) -> Result<()> {
    recall_removed_servers(admin_ctx, args).await?;
    admin_ctx.take_kept_rotations().await?;
    let mut joiners = Joiners::default();
    if admin_ctx.face_a_lost_rotation().await {
        recover_catalog_first(admin_ctx, args, &mut joiners).await?;
    }
    // A ring's members take no order for it while the catalog does not list it.
    if !admin_ctx.directory().lost().is_empty() {
        match restore_layout(admin_ctx, &[]).await {
            Err(error) if !is_unavailable(&error) => return Err(error),
            _ => {}
        }
    }
    let is_refused = |outcome: &Result<()>| outcome.as_ref().is_err_and(|error| !is_unavailable(error));
    let mut recovered = recover_listed(admin_ctx, args, &mut joiners).await;
    if is_refused(&recovered) {
        return recovered;
    }
    // The rings that serve again need the lost orders, even if another is still down.
    let may_be_down = recovered.is_err() || !args.covers(RingId::CATALOG);
    if may_be_down && !admin_ctx.operator.survey().await.rings[&RingId::CATALOG].has_quorum() {
        return recovered;
    }
    _ = admin_ctx.refresh().await;
    // A server may know of rings that this profile does not.
    match restore_layout(admin_ctx, &[]).await {
        Ok(true) => recovered = recover_listed(admin_ctx, args, &mut joiners).await,
        Ok(false) => {}
        Err(error) => recovered = first_failure(recovered, Err(error)),
    }
    let recovered = first_failure(recovered, super::lost_orders::repeat(admin_ctx).await);
    if let Err(error) = super::confirm::say_what_waits(admin_ctx).await {
        note!("keel: some projects may wait for `keel project confirm`; see `keel status`: {error:#}");
    }
    first_failure(recovered, await_content(admin_ctx, args, joiners).await)
}

/// Rule O5. What this profile knows of the other rings is from a history that was dropped. A plan that went by that would
/// take them back to it.
async fn recover_catalog_first(admin_ctx: &mut AdminCtx, args: &Args, joiners: &mut Joiners) -> Result<()> {
    if !args.covers(RingId::CATALOG) {
        return usage(
            "the catalog has lost a change of administrators, and must come first; add 0 to --ring",
        );
    }
    let (operator, survey) = (&admin_ctx.operator, admin_ctx.operator.survey().await);
    if !operator.has_lost_a_rotation(&survey.rings[&RingId::CATALOG])
        && !operator.catalog_has_stopped(&survey).await
    {
        return Err(keel_admin::Error::LostRotation.into());
    }
    let catalog = Args { ring: vec![RingId::CATALOG], pass_over: Vec::new(), ..args.clone() };
    recover_rings(admin_ctx, &catalog, &admin_ctx.servers(&args.lost)?, joiners).await?;
    admin_ctx.refresh().await
}

/// Rule W21.
async fn recall_removed_servers(admin_ctx: &mut AdminCtx, args: &Args) -> Result<()> {
    // The names may be of servers that only the restored layout has.
    let lost =
        Vec::from_iter(args.lost.chunks(1).flat_map(|name| admin_ctx.servers(name).unwrap_or_default()));
    admin_ctx.operator.give_up_on(&lost).await;
    let removed = admin_ctx.operator.removed_with_backups(&lost).await;
    if !removed.is_empty() {
        say!(
            "Some rings have no data on any server in the cluster. These servers were removed, and answer: {}.",
            admin_ctx.directory().server_names(removed.iter().copied())
        );
        say!(
            "Those that get a seat are in the cluster again. Name with --lost any whose key may have been stolen."
        );
        admin_ctx.confirm("Plan with them?")?;
        admin_ctx.user_ctx.user.client().recall(&removed);
        admin_ctx.renew_operator();
    }
    Ok(())
}

/// This may take days, so it comes last.
async fn await_content(admin_ctx: &AdminCtx, args: &Args, joiners: Joiners) -> Result<()> {
    let (operator, directory, lost) =
        (&admin_ctx.operator, admin_ctx.directory(), admin_ctx.servers(&args.lost)?);
    let (covers, ticker) = (|ring| args.covers(ring), seats::ticker(directory));
    for (ring, versions) in
        operator.finish_recoveries(&admin_ctx.keyring, joiners, covers, &lost, ticker).await?
    {
        say!(
            "{} lacks content.\n  The bytes of {versions} versions reached no new member. Unless a disk is full or a server \
             that has them comes back, they are lost, and reading one says so. `keel admin salvage --older` \
             exports what an old member has in their place.",
            words::ring(directory, ring)
        );
    }
    Ok(())
}

/// Prints the second failure if there are two.
fn first_failure(first: Result<()>, second: Result<()>) -> Result<()> {
    if let (Err(_), Err(error)) = (&first, &second) {
        note!("keel: {error:#}");
    }
    first.and(second)
}

async fn recover_listed(admin_ctx: &AdminCtx, args: &Args, joiners: &mut Joiners) -> Result<()> {
    let lost = admin_ctx.servers(&args.lost)?;
    let recovered = recover_rings(admin_ctx, args, &lost, joiners).await;
    // The rings that were recovered must not stay provisional because another was not.
    let reconciled = match &recovered {
        Err(error) if !is_unavailable(error) => return recovered,
        _ => super::reconcile::run(admin_ctx, &args.pass_over, |ring| args.covers(ring)).await,
    };
    recovered?;
    if withdraw_moves(admin_ctx, args, &lost).await? == Withdrawal::TooLate {
        say!("A server that you named has taken a seat meanwhile, so its ring needs a recovery too.\n");
        recover_rings(admin_ctx, args, &lost, joiners).await?;
        return super::reconcile::run(admin_ctx, &args.pass_over, |ring| args.covers(ring)).await;
    }
    reconciled
}

/// Rule F8.
async fn withdraw_moves(admin_ctx: &AdminCtx, args: &Args, lost: &[ServerId]) -> Result<Withdrawal> {
    let operator = &admin_ctx.operator;
    let mut planned = operator.plan_withdrawal(&operator.survey().await, lost);
    planned.retain(|change| args.covers(change.ring));
    if planned.is_empty() {
        return Ok(Withdrawal::Done);
    }
    say!("Some rings need no recovery, but would stop if an unfinished move seated a server that you named.");
    for change in &planned {
        say!("  {}", words::change(admin_ctx.directory(), change));
    }
    // The usual error says that nothing was changed, but other rings may have been recovered by now.
    let agreed = admin_ctx.confirm("Withdraw their moves? The rings go on saving.").is_ok();
    ensure!(agreed, "no move was withdrawn; run this command again, and answer y or add --yes");
    Ok(operator.withdraw(&admin_ctx.keyring, &planned, lost).await?)
}

async fn recover_rings(
    admin_ctx: &AdminCtx,
    args: &Args,
    lost: &[ServerId],
    joiners: &mut Joiners,
) -> Result<()> {
    let (operator, directory) = (&admin_ctx.operator, admin_ctx.directory());
    let survey = operator.survey().await;
    if let Some(ring) = args.ring.iter().find(|ring| !survey.rings.contains_key(ring)) {
        return usage(format!(
            "no server that answers knows of a ring {ring}; `keel status` lists the rings"
        ));
    }
    let mut planned = operator.plan_recovery(&survey, lost).await;
    planned.retain(|ring, _| args.covers(*ring));
    if planned.is_empty() {
        say!("Every ring asked about is saving, so there is nothing to recover.");
        return seats::announce(admin_ctx).await;
    }
    let (mut plans, stopped) = (Vec::new(), planned.len());
    for plan in planned.into_values() {
        match plan {
            Ok(plan) => say!("{}\n", findings(directory, plans.push_mut(plan))),
            Err(error) => note!("keel: {error}"),
        }
    }
    let mut failed = stopped - plans.len();
    if !plans.is_empty() {
        admin_ctx.confirm(&format!("Fence and recover {} rings? This cannot be undone.", plans.len()))?;
        if !args.powered_off {
            operator.await_lapse(&plans, announce_wait).await;
        }
        introduce_changed_addresses(admin_ctx, &plans).await?;
        for outcome in operator.seat_successors(&admin_ctx.keyring, &plans, joiners).await? {
            match outcome {
                Ok(Recovered { ring, last, is_provisional, .. }) => {
                    let does = if is_provisional { "has a quorum" } else { "saves" };
                    say!("{} {does} again, from height {}.", words::ring(directory, ring), last.height);
                    if is_provisional && ring == RingId::CATALOG {
                        say!(
                            "  Orders since {} may be lost, so a key that was revoked or rotated out since may have its rights again. Each \
                             administrator should run this command, check `keel admin users`, and repeat any other orders that docs/run/runbook.md lists.",
                            date(last.time)
                        );
                    }
                }
                Err(error) => {
                    failed += 1;
                    note!("keel: {error}");
                }
            }
        }
    }
    if failed > 0 {
        return unavailable(format!("{failed} of {} rings still have no quorum", stopped.max(failed)));
    }
    Ok(())
}

fn announce_wait(left: Duration) {
    say!(
        "Waiting {} s, after which the missing servers can no longer confirm saves on their own.",
        left.as_secs()
    );
}

/// If the catalog goes back, its members may dial addresses that have been changed since.
async fn introduce_changed_addresses(admin_ctx: &AdminCtx, plans: &[Recovery]) -> Result<()> {
    let Some(plan) = plans.iter().find(|it| it.next.ring == RingId::CATALOG) else { return Ok(()) };
    let (directory, kept) = (admin_ctx.directory(), plan.highest().map(|it| it.time));
    let versions = directory.layouts().last().into_iter().flat_map(|layout| layout.versions());
    // A founder has no record until its address changes.
    let is_founder = |id| directory.founding.servers.iter().any(|it| it.id == id);
    let changed = versions.filter(|it| Some(it.time) > kept);
    let records =
        Vec::from_iter(changed.filter_map(|version| match Record::from_metadata(&version.metadata)? {
            Record::Server(server) if version.number.count() > 1 || is_founder(server.id) => {
                directory.servers.get(&server.id).cloned().map(Record::Server)
            }
            _ => None,
        }));
    admin_ctx.operator.introduce(&admin_ctx.keyring, records).await?;
    admin_ctx.user_ctx.remember()
}

fn findings(directory: &Directory, plan: &Recovery) -> String {
    let (old, next) = (plan.found.committee(), plan.reserved().unwrap_or(&plan.next));
    let header =
        plan.highest().map(|header| format!("height {}, stamped {}", header.height, date(header.time)));
    let unchecked = if plan.bytes() == Bytes::Presumed {
        ", or content has gone from their disks, which they have not checked since they started"
    } else {
        ""
    };
    let risk = match plan.witnesses() {
        _ if plan.drops_an_epoch => {
            "SAVES MAY BE LOST: all since a change of its members, which no server that answers has heard of"
                .into()
        }
        0 => match plan.held_until() {
            Some(time) => format!(
                "SAVES MAY BE LOST: any since {}, and any earlier one whose bytes no member that is left has",
                date(time)
            ),
            None => "SAVES MAY BE LOST: ALL that it ever had, since no member that is left has a sound state"
                .into(),
        },
        _ if plan.bytes() == Bytes::Unproven => {
            "SAVES MAY BE LOST: the bytes of any that only the missing members had, since too few survivors have found \
             all content on their disks. Their names and numbers are kept"
                .into()
        }
        1 => format!("nothing saved is lost, unless a survivor lies{unchecked}"),
        many => format!("nothing saved is lost, unless {many} of the survivors lie{unchecked}"),
    };
    let why = match plan.survivors.len() {
        _ if !plan.fenced().is_empty() => {
            format!(
                "has a recovery that was not finished, which fenced {}",
                directory.server_names(plan.fenced())
            )
        }
        _ if directory.is_before_a_lost_rotation(&plan.found.epoch_chain) => {
            "has lost a change of administrators, and was recovered by retired keys".into()
        }
        _ if old.ring == RingId::CATALOG
            && directory.is_ahead_of_the_catalog()
            && directory.has_retired_administrators_of(old) =>
        {
            "lacks a change of administrators".into()
        }
        few if few < old.quorum() => format!("has {few} of the {} members it needs", old.quorum()),
        enough => format!("saves nothing, though {enough} members say that they can vote"),
    };
    let (running, missing): (Vec<_>, Vec<_>) =
        (old.servers().filter(|server| !plan.holders().contains(server)))
            .partition(|server| plan.lost.contains(server) && plan.answered.contains(server));
    let names = |servers: &[ServerId]| match servers {
        [] => "none".into(),
        _ => directory.server_names(servers.iter().copied()),
    };
    let nothing = if plan.witnesses() > 0 { "nothing was ever saved" } else { "no state" };
    let mut lines = vec![
        format!("{} {why}.", words::ring(directory, old.ring)),
        format!("  survivors  {}", names(&plan.survivors)),
        format!("  no key     {}", names(&plan.keyless)),
        format!("  missing    {}", names(&missing)),
        format!("  found      {}", header.unwrap_or(nothing.into())),
        format!("  at risk    {risk}"),
        format!("  next       {}", directory.server_names(next.servers())),
    ];
    if !plan.stateless().is_empty() {
        lines.push(format!(
            "  NO STATE   {}: may have signed saves that they can no longer read. See their logs, and mend their disks first if you can",
            names(&plan.stateless())
        ));
    }
    if !running.is_empty() {
        lines.push(format!(
            "  RUNNING    {}: named as lost, but answering; check the names. They are fenced too, and what they prove is kept",
            names(&running)
        ));
    }
    if missing.len() >= old.quorum() {
        lines.push(format!(
            "  KEEP OFF   {}: if they still run, they can confirm saves that this ring never gets. Stop any that is only cut off",
            names(&missing)
        ));
    }
    if !plan.absentees.is_empty() {
        let absentees = names(&plan.absentees);
        lines.push(format!("  absent     {absentees}, kept because no other site is free; `keel admin replace` mends that later"));
    }
    if !plan.unfit.is_empty() {
        let unfit = names(&plan.unfit);
        lines.push(format!(
            "  BAD DISK   {unfit}: hung, or short of room, and no other server is free. Mend that or add a server first if you can"
        ));
    }
    if next.faults() < old.faults() {
        lines.push(format!(
            "  smaller    too few sites are left, so f falls from {} to {}; `keel admin rebalance` undoes that later",
            old.faults(),
            next.faults()
        ));
    }
    lines.join("\n")
}
