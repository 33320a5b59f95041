//! `keel project show` and `set`: a project's retention and quota.

use std::ops::Range;

use anyhow::Result;
use keel::{Certified, ErrorKind, Project, UnfinishedUpload, plan};
use keel_admin::Operator;
use keel_proof::{Era, Ledger, ProjectId, Setting, Settings, Takeover, Time, Versioning};
use serde_json::json;

use super::address::project_name;
use super::consent::Consent;
use super::show::{self, Line};
use super::user_ctx::UserCtx;
use crate::commands::typed::{self, Limit};

/// Set what a project that you own keeps, and its quota. If tighter limits would erase old versions, it says how many, and asks.
#[derive(clap::Args)]
#[command(
    after_help = "An old version is kept while both limits allow it. A file's latest version is always kept.

Examples:
  keel project set demo --keep-for 7d --quota 500GB
  keel project set demo --keep-for unlimited --keep-versions 10"
)]
pub struct Set {
    #[arg(value_parser = project_name)]
    name: String,
    /// How long a version is kept after it was replaced or deleted, such as 7d or 6months, or `unlimited`. At first it is 30 days.
    #[arg(long, value_name = "TIME", value_parser = typed::retention)]
    keep_for: Option<Limit>,
    /// How many old versions of each file are kept, or `unlimited`.
    #[arg(long, value_name = "N", value_parser = typed::count)]
    keep_versions: Option<Limit>,
    /// The most that all kept versions may take together, or `unlimited`.
    #[arg(long, value_name = "SIZE", value_parser = typed::size_limit)]
    quota: Option<Limit>,
    /// Let Keel spread the project over several rings when it is large or busy. A split is for good. Changes across it are no
    /// longer one step, and it shows everyone the start of one file's name, with its folders. At first it is `no`.
    #[arg(long, value_name = "yes|no", value_parser = clap::builder::BoolishValueParser::new(), hide_possible_values = true)]
    split_by_name: Option<bool>,
    #[command(flatten)]
    consent: Consent,
}

pub async fn show(user_ctx: &UserCtx, name: &str) -> Result<()> {
    report(user_ctx, &user_ctx.named(name).await?).await
}

/// A client knows a ring's epochs only from the last that was announced, so the servers are asked for the earlier ones.
/// `None` if no primary shows them.
async fn losses_of(
    user_ctx: &UserCtx,
    project: ProjectId,
    parts: &[Certified<Ledger>],
) -> Option<Vec<Range<Time>>> {
    let era_of = |part: &Certified<Ledger>| user_ctx.keel.committee_of(part).era;
    if parts.iter().all(|part| era_of(part) == Era(0)) {
        return Some(Vec::new());
    }
    let survey = Operator::remote(user_ctx.prober()).survey().await;
    let surveyed = |ring| survey.rings.get(ring).map_or(Era(0), |it| it.epoch_chain.committee().era);
    parts
        .iter()
        .all(|part| surveyed(&part.certificate.header.ring) >= era_of(part))
        .then(|| survey.losses(project))
}

async fn uploads_of(project: &Project, parts: &[Certified<Ledger>]) -> Result<Vec<UnfinishedUpload>> {
    if parts.iter().all(|part| part.upload_records == 0) {
        return Ok(Vec::new());
    }
    match project.unfinished_uploads().await {
        // An administrator may read a ledger, and no names.
        Err(error) if error.kind() == ErrorKind::Denied => Ok(Vec::new()),
        uploads => Ok(uploads?),
    }
}

async fn report(user_ctx: &UserCtx, project: &Project) -> Result<()> {
    let name = project.name();
    let (parts, takeovers) = tokio::try_join!(project.ledgers(), project.takeovers())?;
    let mut line = line(name, &parts, &uploads_of(project, &parts).await?);
    let owners = user_ctx.keel.identities(takeovers.iter().map(|takeover| takeover.owner).collect()).await;
    let describe = |Takeover { owner, time, .. }: &Takeover| {
        let who = &owners[owner];
        let row = ("takeover", format!("the administrators made {who} an owner at {}", show::date(*time)));
        (row, json!({ "owner": owner.to_string(), "name": who.name(), "time": show::date(*time) }))
    };
    let (mut rows, objects): (Vec<_>, Vec<_>) = takeovers.iter().map(describe).unzip();
    let (periods, mut losses) = (losses_of(user_ctx, project.id(), &parts).await, Vec::new());
    if periods.is_none() {
        rows.push(("loss", "not known: its ring has been recovered, and no primary says how".into()));
    }
    for period in periods.iter().flatten() {
        let (since, time) = (show::date(period.start), show::date(period.end));
        let text = format!(
            "a recovery at {time} may have lost saves since {since}, and the bytes of earlier ones, which `keel verify -r` lists"
        );
        rows.push(("loss", text));
        losses.push(json!({ "since": since, "time": time }));
    }
    let may_have_lost = periods.as_ref().is_none_or(|periods| !periods.is_empty());
    let is_confirmed = !may_have_lost || project.is_confirmed().await?;
    if !is_confirmed {
        rows.push(("members", format!("shut out until an owner runs `keel project confirm {name}`")));
    }
    line.json["confirmed"] = is_confirmed.into();
    line.json["losses"] = periods.map(|_| losses).into();
    line.text = format!("{}\n{}", line.text, show::table(&rows)).trim_end().to_owned();
    line.json["takeovers"] = objects.into();
    line.json["private"] = project.is_private().into();
    if project.is_private() {
        super::private::describe(user_ctx, project, &mut line).await?;
    }
    user_ctx.show([line])
}

pub async fn set(user_ctx: &UserCtx, args: &Set) -> Result<()> {
    let project = user_ctx.named(&args.name).await?;
    let changes = [
        args.keep_for.map(|Limit(seconds)| Setting::KeepSeconds(seconds)),
        args.keep_versions.map(|Limit(count)| Setting::KeepVersions(count)),
        args.quota.map(|Limit(bytes)| Setting::Quota(bytes)),
        args.split_by_name.map(Setting::SplitByName),
    ];
    let changes = Vec::from_iter(changes.into_iter().flatten());
    args.consent.to_all(user_ctx, project.need_to_configure(&changes).await?)?;
    project.configure(changes, plan::Consent::Given).await?;
    report(user_ctx, &project.fresh()).await
}

/// The ledgers of a project's rings, added up.
fn whole(parts: &[Certified<Ledger>]) -> Ledger {
    parts[0].value.plus(parts[1..].iter().map(|part| &part.value))
}

/// `parts` has a ledger for each of the project's rings.
fn line(name: &str, parts: &[Certified<Ledger>], uploads: &[UnfinishedUpload]) -> Line {
    let Ledger { settings, cap, files, live_bytes, old_versions, old_bytes, snapshots, .. } = whole(parts);
    let upload_bytes = uploads.iter().map(|upload| upload.bytes).sum();
    let live_bytes = live_bytes.saturating_sub(upload_bytes);
    let (record_bytes, shared_bytes) = (whole(parts).records.counted(), whole(parts).shared_bytes);
    let Settings { keep_seconds, keep_versions, quota, versioning, split_by_name, .. } = settings;
    let versioning = match versioning {
        Versioning::Never => "never enabled",
        Versioning::Enabled => "enabled",
        Versioning::Suspended => "suspended",
    };
    let room = Vec::from_iter(
        parts.iter().filter_map(|ledger| Some(ledger.allowance()?.saturating_sub(ledger.bytes()))),
    );
    let divided = match Vec::from_iter(room.iter().copied().map(show::size)).join(", ") {
        sizes if room.len() > 1 => {
            format!("; its rings have room for {sizes}, which a save moves where it is needed")
        }
        _ => String::new(),
    };
    let or_none = |limit: Option<String>| limit.unwrap_or("unlimited".into());
    let mut rows = vec![
        ("files", format!("{files}, {}", show::size(live_bytes))),
        ("history", format!("{old_versions} old versions, {}", show::size(old_bytes))),
        ("kept for", or_none(keep_seconds.map(show::age))),
        (
            "at most",
            format!("{} old versions of each file", or_none(keep_versions.map(|count| count.to_string()))),
        ),
        ("quota", quota_in_words(quota, cap.bytes) + &divided),
        ("S3 versioning", versioning.into()),
        ("split by name", if split_by_name { "yes" } else { "no" }.into()),
    ];
    if let Some(oldest) = uploads.iter().map(UnfinishedUpload::begun).min() {
        let (amount, oldest) =
            (show::amount(uploads.len() as u64, "S3 upload", upload_bytes), show::date(oldest));
        rows.insert(2, ("unfinished", format!("{amount}, since {oldest}; see `keel project abort-uploads`")));
    }
    if record_bytes > 0 {
        rows.insert(2, ("names", format!("{} of names and metadata", show::size(record_bytes))));
    }
    if shared_bytes > 0 {
        let shared = show::size(shared_bytes);
        rows.insert(
            2,
            ("shared", format!("{shared} of old versions are the starts of later ones, and do not count")),
        );
    }
    if snapshots.count + snapshots.pinned_versions > 0 {
        let pinned = show::amount(snapshots.pinned_versions, "more version", snapshots.pinned_bytes);
        rows.insert(2, ("snapshots", format!("{}, keeping {pinned}", snapshots.count)));
    }
    let in_step = parts.iter().all(|part| part.settings == settings);
    if !in_step {
        let advice = format!(
            "some rings still have older settings; if that lasts, see `keel status`, or `keel project set {name}` them again"
        );
        rows.push(("warning", advice));
    }
    let caps_agree = parts.iter().all(|part| part.cap.bytes == cap.bytes);
    if !caps_agree {
        let advice = format!(
            "some rings lack the administrators' last quota; if that lasts, they must run `keel admin set-quota {name}` again"
        );
        rows.push(("warning", advice));
    }
    let frozen = parts.iter().any(|part| part.frozen);
    if frozen {
        rows.push((
            "warning",
            "a removal has begun; the next save cancels it, unless it has been decided".into(),
        ));
    }
    let is_settling = parts.iter().any(|part| part.correction.is_some_and(|it| it.is_shedding));
    if is_settling {
        rows.push(("split", "its rings are still dropping each other's files".into()));
    }
    let json = json!({
        "name": name, "files": files, "live_bytes": live_bytes, "old_versions": old_versions, "old_bytes": old_bytes,
        "snapshots": snapshots.count, "pinned_versions": snapshots.pinned_versions, "pinned_bytes": snapshots.pinned_bytes,
        "record_bytes": record_bytes, "shared_bytes": shared_bytes, "used_bytes": whole(parts).bytes(),
        "keep_seconds": keep_seconds, "keep_versions": keep_versions, "quota": quota, "cap": cap.bytes, "room": room,
        "versioning": versioning, "split_by_name": split_by_name, "in_step": in_step && caps_agree, "frozen": frozen,
        "settling": is_settling, "uploads": uploads.len(), "upload_bytes": upload_bytes,
    });
    Line { text: show::table(&rows), json }
}

pub fn quota_in_words(quota: Option<u64>, cap: Option<u64>) -> String {
    match (quota.map(show::size), cap.map(show::size)) {
        (quota, None) => quota.unwrap_or("unlimited".into()),
        (None, Some(cap)) => format!("{cap} (set by the administrators)"),
        (Some(quota), Some(cap)) => format!("{quota} (the administrators allow {cap})"),
    }
}
