//! `keel publish`

use std::path::PathBuf;

use anyhow::{Context, Result};
use keel_client::{Class, Error, Publication, Recency, Timestamp, User};
use keel_proof::limits::PUBLISHED_CHANGES;
use keel_proof::{Condition, Metadata, Refusal};
use keel_sync::{Entry, Listing, LocalFolder, LocalPath, Outdated, Remote, Session, Source, upload};
use serde_json::json;

use super::address::Address;
use super::consent::Consent;
use super::diff::{Difference, changes_to_save};
use super::exit::{self, Reworded, usage};
use super::folder::{Picking, tell_findings};
use super::progress::Progress;
use super::show::{self, Line};
use super::user_ctx::UserCtx;

/// Make a folder in Keel the same as a local one, in one step. Readers see all of the old files or all of the new.
#[derive(clap::Args)]
#[command(
    after_help = "Only what differs is sent. Files that only Keel has are deleted, and what is replaced or deleted \
stays in the history. If the command is killed, or anyone changes the folder meanwhile, nothing is published. One step can \
save or delete 21,000 files, in one ring.

Examples:
  keel diff keel://demo/release release      shows what would change
  keel publish release keel://demo/release"
)]
pub struct Args {
    folder: PathBuf,
    /// keel://project/folder.
    destination: Address,
    #[command(flatten)]
    picking: Picking,
    #[command(flatten)]
    consent: Consent,
}

pub async fn run(user_ctx: &UserCtx, args: &Args) -> Result<()> {
    if !args.folder.is_dir() {
        return usage(format!("{} is no local folder", LocalPath::top(&args.folder)));
    }
    args.consent.to_save(user_ctx, [], &args.destination).await?;
    let began = keel_net::now().into();
    for _ in 1..Outdated::TRIES {
        match try_once(user_ctx, args, began).await {
            Err(error) if error.is::<Outdated>() => {}
            result => return result,
        }
    }
    try_once(user_ctx, args, began).await
}

async fn try_once(user_ctx: &UserCtx, args: &Args, began: Timestamp) -> Result<()> {
    let (to, excludes) =
        (user_ctx.remote_to_save(&args.destination).await?.join(""), args.picking.excludes()?);
    let top = LocalPath::anchored(&args.folder)?;
    let folder = LocalFolder {
        path: &top,
        in_keel: &to.address,
        excludes: &excludes,
        follows_links: args.picking.follow_links,
    };
    let mut local = Listing::of_one_moment(began, folder).context("nothing was published")?;
    if let Some(unstorable) = local.unstorable.pop() {
        return Err(unstorable).context("nothing was published");
    }
    let publication = user_ctx.user.begin_publication(&to.key()).await.context("nothing was published");
    let publication = publication.map_err(|error| explain(error, args))?;
    let result = publish(user_ctx, args, &publication, &top, local, &to).await;
    // What is left of a publication ends by itself in a day.
    if result.as_ref().is_err_and(|error| !exit::is_unavailable(error)) {
        _ = publication.abandon().await;
    }
    result.map_err(|error| explain(error, args))
}

async fn publish(
    user_ctx: &UserCtx,
    args: &Args,
    publication: &Publication,
    top: &LocalPath,
    mut local: Listing,
    to: &Remote,
) -> Result<()> {
    let excludes = args.picking.excludes()?;
    // The publication's certificate has raised the floor, and any later change in the folder ends it.
    let session = Session { recency: Recency::NEVER_BACKWARD, ..user_ctx.session() };
    let mut old = match Listing::of_keel(session, to, &excludes).await {
        Err(error) if matches!(error.downcast_ref(), Some(Error::NotFound(_))) => Listing::default(),
        old => old?,
    };
    old.spare(&local.excluded.secrets);
    old.spare(&local.later);
    local.look_again(top, (&to.address, &old), args.picking.follow_links)?;
    for (name, stray) in old.entries.iter().filter(|(name, _)| !local.entries.contains_key(*name)) {
        local
            .require_not_moved(stray, &user_ctx.user)
            .await
            .with_context(|| format!("nothing was published: {name}"))?;
    }
    require_no_clash(&old, &local, to)?;
    local.excluded.extend(&old.excluded);
    spare_folders_of_excluded(&mut old, &local);
    tell_findings(user_ctx, &excludes, &local.excluded, &local.outward_links, true);
    let [had, files] = [&old, &local].map(|side| side.entries.values().filter(|it| !it.is_folder()).count());
    let mut changes = changes_to_save(user_ctx, old.entries, local.entries).await?;
    // A project's top has no marker, and a folder without one needs no delete.
    changes.retain(|it| {
        let has_version = it.second.is_some() || it.first.as_ref().is_some_and(|old| old.stored().is_some());
        has_version && !to.join(&it.name).address.path.is_empty()
    });
    let count = u32::try_from(changes.len()).ok().filter(|count| *count <= PUBLISHED_CHANGES);
    let count = count.ok_or(Error::Refused(Refusal::TooMuchToPublish))?;
    let is_file = |entry: &Option<Entry>| entry.as_ref().is_some_and(|it| !it.is_folder());
    let saved = changes.iter().filter(|it| is_file(&it.second)).count();
    let deleted = changes.iter().filter(|it| is_file(&it.first) && it.second.is_none()).count();
    ask_before_replacing(user_ctx, args, to, &changes, had, files).await?;

    let stager = publication.stager();
    let published = publication.stage_and_publish(count, stage(user_ctx, &stager, changes, to)).await?;
    let outcome = published.map_err(|error| match error {
        Error::Unknown { report, .. } => Reworded {
            why: format!("either all of it is published or none, and it is not known which; run the command again: {report}"),
            class: Class::Unavailable,
        }
        .into(),
        error => anyhow::Error::new(error),
    })?;
    let (address, unchanged) = (&to.address, files - saved);
    let certificate = show::certificate(&user_ctx.keel.directory(), &outcome);
    user_ctx.show([Line {
        text: format!("published {address}: {saved} saved, {deleted} deleted, {unchanged} unchanged"),
        json: json!({
            "url": address.url(), "outcome": "published", "saved": saved, "deleted": deleted, "unchanged": unchanged,
            "certificate": certificate,
        }),
    }])
}

/// What is excluded stays, and keeps its folders. Nobody could download a file and a folder that had one name.
fn require_no_clash(old: &Listing, local: &Listing, to: &Remote) -> Result<()> {
    for name in &old.excluded.names {
        let mut folders = name.match_indices('/').map(|(at, _)| &name[..at]);
        let folder = format!("{name}/");
        let takes_its_name = local.entries.contains_key(&folder) && !old.entries.contains_key(&folder);
        let file = folders.find(|it| local.entries.get(*it).is_some_and(|entry| !entry.is_folder()));
        if let Some(file) = file.or(takes_its_name.then_some(name)) {
            let [file, kept] = [file, name].map(|name| to.join(name).address);
            return usage(format!(
                "nothing was published: {file} would be both a file and a folder, since {kept} is excluded; remove that first"
            ));
        }
    }
    Ok(())
}

/// Takes out of `old` the folders that only it has, if they hold something that stays.
fn spare_folders_of_excluded(old: &mut Listing, local: &Listing) {
    for name in &old.excluded.names {
        let folders = name.match_indices('/').map(|(at, _)| &name[..=at]);
        folders.filter(|it| !local.entries.contains_key(*it)).for_each(|it| _ = old.entries.remove(it));
    }
}

/// Asks if that cannot be undone, or leaves under half as many files, as a wrong folder on either side would.
async fn ask_before_replacing(
    user_ctx: &UserCtx,
    args: &Args,
    to: &Remote,
    changes: &[Difference],
    had: usize,
    files: usize,
) -> Result<()> {
    let replaced = Vec::from_iter(
        changes.iter().filter(|it| !it.has_same_bytes).filter_map(|it| it.first.as_ref()?.stored()),
    );
    let what =
        format!("this leaves {files} in place of the {had} files in {}, and replaces or deletes", to.address);
    let intent = if 2 * files < had { keel::plan::Intent::Unknowing } else { keel::plan::Intent::Usual };
    args.consent.to_destroy(user_ctx, &replaced, what, intent).await
}

/// Stages every change, or stops at the first that fails.
async fn stage(user_ctx: &UserCtx, stager: &User, changes: Vec<Difference>, to: &Remote) -> Result<()> {
    let job = |Difference { name, first, second, has_same_bytes }| {
        let source = match (first, second) {
            (Some(Entry::Keel(old)), Some(new)) if has_same_bytes => Some(Source::Keel(old.made_like(&new))),
            (_, new) => new.and_then(Source::of_entry),
        };
        let to = to.join(&name);
        (source.as_ref().map_or(0, Source::size), async move {
            let staged = match source {
                Some(source) => {
                    upload(stager, &source, &to, Condition::Always, &Metadata::new()).await.map(drop)
                }
                None => stager
                    .delete(&to.key(), Condition::Always)
                    .await
                    .and_then(|it| it.saved())
                    .map(drop)
                    .map_err(Into::into),
            };
            staged.map_err(exit::without_ticket).with_context(|| to.address.to_string())
        })
    };
    let sizes = changes.iter().map(|change| change.second.as_ref().map_or(0, |entry| entry.size()));
    let (progress, (fail, mut failures)) = (Progress::of(sizes), tokio::sync::mpsc::channel(1));
    let all = keel_sync::run_jobs(changes.into_iter().map(job), |result| {
        result.map_or_else(|error| _ = fail.try_send(error), |()| progress.count_one())
    });
    let first_failure = async {
        tokio::select! {
            _ = all => None,
            failure = failures.recv() => failure,
        }
    };
    let failure = progress.shown_during(user_ctx, first_failure).await;
    failure.or(failures.try_recv().ok()).map_or(Ok(()), |error| Err(error.context("nothing was published")))
}

fn explain(error: anyhow::Error, Args { folder, destination, .. }: &Args) -> anyhow::Error {
    let project = &destination.project;
    let snapshot = Address { project: format!("{project}@NAME"), ..destination.clone() };
    let other_way = format!(
        "Use a snapshot instead: run `keel sync --delete {} {destination}` and `keel snapshot create keel://{project} NAME`, \
         and have readers use {snapshot}",
        LocalPath::top(folder)
    );
    let (why, class) = match keel_sync::keel_cause(&error) {
        Some(Error::Refused(Refusal::TooMuchToPublish)) => (
            format!(
                "one step can save or delete {PUBLISHED_CHANGES} files, with 16 MiB of names and metadata. {other_way}"
            ),
            Class::Usage,
        ),
        Some(Error::Refused(Refusal::SpansRings)) => (
            format!(
                "{destination} is held by several rings, which cannot change it in one step. {other_way}"
            ),
            Class::Usage,
        ),
        Some(Error::Refused(Refusal::Overtaken)) => (
            format!(
                "another change or publication of {destination} came first; look at it, and run the command again"
            ),
            Class::Conflict,
        ),
        Some(clash @ Error::InTheWay { .. }) => (clash.to_string(), Class::Conflict),
        _ => return error,
    };
    Reworded { why: format!("nothing was published: {why}"), class }.into()
}
