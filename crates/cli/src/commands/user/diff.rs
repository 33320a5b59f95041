//! `keel diff`, and the comparison of two folders that `keel publish` needs too.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::User;
use keel_sync::{Entries, Entry, Excludes, Lack, LocalEntry, LocalPath, Parts, Stored};
use serde_json::json;

use super::address::{Address, Place};
use super::exit::usage;
use super::folder::Picking;
use super::show::{Line, printable};
use super::user_ctx::UserCtx;

/// How many files are compared at once.
const AT_ONCE: usize = 64;

/// List the files that differ between two folders, snapshots or times.
#[derive(clap::Args)]
#[command(
    after_help = "Each line begins with + for a file that only the second has, - for one that only the first \
has, M for other bytes, or ~ for the same bytes with other permissions, labels or modification time. A folder with other \
permissions has ~ too. Nothing is printed if the two are the same, and then `keel publish` changes nothing.

Examples:
  keel diff keel://demo@paper-1 keel://demo
  keel diff keel://demo@2027-03-01T09:00:00Z/results keel://demo/results
  keel diff keel://demo/results results
  diff <(keel cat keel://demo@paper-1/notes.txt) <(keel cat keel://demo/notes.txt)      for the lines of one file"
)]
pub struct Args {
    /// An address, or a local path.
    first: Place,
    second: Place,
    #[command(flatten)]
    picking: Picking,
}

pub struct Difference {
    pub name: String,
    pub first: Option<Entry>,
    pub second: Option<Entry>,
    pub has_same_bytes: bool,
}

pub async fn run(user_ctx: &UserCtx, args: &Args) -> Result<()> {
    let ((Place::Keel(in_keel), _) | (_, Place::Keel(in_keel))) = (&args.first, &args.second) else {
        return usage("one side must be a keel://project/path");
    };
    match tokio::try_join!(file_at(user_ctx, &args.first), file_at(user_ctx, &args.second))? {
        (Some(first), Some(second)) => {
            let alone = |entry| Entries::from([(in_keel.file_name().to_owned(), entry)]);
            user_ctx.show(
                compare(user_ctx, args, alone(first), alone(second)).await?.iter().map(Difference::line),
            )
        }
        (None, None) => compare_folders(user_ctx, args, in_keel).await,
        _ => usage("only one of the two is a file; to compare folders of that name, end both with /"),
    }
}

async fn compare_folders(user_ctx: &UserCtx, args: &Args, in_keel: &Address) -> Result<()> {
    let excludes = args.picking.excludes()?;
    let open = |place| parts_of(user_ctx, place, in_keel, &excludes, args.picking.follow_links);
    let (mut first, mut second) = tokio::try_join!(open(&args.first), open(&args.second))?;
    // The last difference is held back, until the next shows whether it needs a line.
    let mut held = None::<Difference>;
    loop {
        let part = first.next_beside(&mut second).await?;
        if let Some(unlisted) = first.findings().unstorable.pop().or(second.findings().unstorable.pop()) {
            return Err(unlisted.into());
        }
        let Some((in_first, in_second)) = part else { return user_ctx.show(held.map(|last| last.line())) };
        let mut lines = Vec::new();
        for next in compare(user_ctx, args, in_first, in_second).await? {
            lines.extend(held.filter(|last| !last.shows_by(&next)).map(|last| last.line()));
            held = Some(next);
        }
        if !lines.is_empty() {
            user_ctx.show(lines)?;
        }
    }
}

async fn compare(
    user_ctx: &UserCtx,
    args: &Args,
    first: Entries,
    second: Entries,
) -> Result<Vec<Difference>> {
    let mut differences = match (&args.first, &args.second) {
        (Place::Keel(_), Place::Keel(_)) => {
            differences(&user_ctx.user, first, second, lack_in_either).await?
        }
        (Place::Keel(_), _) => changes_to_save(user_ctx, first, second).await?,
        _ => changes_to_save(user_ctx, second, first).await?.into_iter().map(Difference::reversed).collect(),
    };
    // A project's top has no permissions.
    if [&args.first, &args.second].iter().any(|place| matches!(place, Place::Keel(at) if at.path.is_empty()))
    {
        differences.retain(|it| !it.name.is_empty());
    }
    Ok(differences)
}

fn lack_in_either(first: &Entry, second: &Entry) -> Option<Lack> {
    first.lasting_lack_in(second).or(second.lasting_lack_in(first))
}

/// What must change for Keel to have all that is local, and no more.
pub async fn changes_to_save(
    user_ctx: &UserCtx,
    mut saved: Entries,
    local: Entries,
) -> Result<Vec<Difference>> {
    forget_lost(&user_ctx.user, &mut saved, &local).await?;
    differences(&user_ctx.user, saved, local, |saved, local| local.lack_in_keel(saved, user_ctx.umask)).await
}

/// Rule T6: takes out of `saved` the files whose bytes a recovery has lost, so that they are saved again.
async fn forget_lost(user: &User, saved: &mut Entries, local: &Entries) -> Result<()> {
    let files = local.keys().filter_map(|name| Some((name, saved.get(name)?.stored()?)));
    let checks = files.map(async |(name, file)| anyhow::Ok(file.is_lost(user).await?.then_some(name)));
    let lost: Vec<_> = stream::iter(checks).buffer_unordered(AT_ONCE).try_collect().await?;
    lost.into_iter().flatten().for_each(|name| _ = saved.remove(name));
    Ok(())
}

/// The names at which the two differ, in order. `lack` compares two entries that have the same bytes.
async fn differences(
    user: &User,
    first: Entries,
    second: Entries,
    lack: impl Fn(&Entry, &Entry) -> Option<Lack>,
) -> Result<Vec<Difference>> {
    let mut pairs = BTreeMap::from_iter(first.into_iter().map(|(name, entry)| (name, (Some(entry), None))));
    second.into_iter().for_each(|(name, entry)| pairs.entry(name).or_default().1 = Some(entry));
    let compare = async |(name, (first, second)): (String, (Option<Entry>, Option<Entry>))| {
        let (mut has_same_bytes, mut is_same) = (false, false);
        if let Some((first, second)) = first.as_ref().zip(second.as_ref()) {
            has_same_bytes =
                first.shared_content(second, user).await.with_context(|| printable(&name))?.is_some();
            is_same = has_same_bytes && lack(first, second).is_none();
        }
        anyhow::Ok((!is_same).then_some(Difference { name, first, second, has_same_bytes }))
    };
    stream::iter(pairs).map(compare).buffered(AT_ONCE).try_filter_map(async |it| Ok(it)).try_collect().await
}

/// `None` if there is a folder, or nothing.
async fn file_at(user_ctx: &UserCtx, place: &Place) -> Result<Option<Entry>> {
    match place {
        Place::Keel(address) if address.is_folder() => Ok(None),
        Place::Keel(address) => {
            let project = user_ctx.project_of(address).await?;
            let version = project.look_up(&address.path, None).await.with_context(|| address.to_string())?;
            Ok(version.value.and_then(|it| Stored::of(address.clone(), project.id(), it)).map(Entry::Keel))
        }
        Place::Local(path) if path.is_dir() => Ok(None),
        Place::Local(path) => Ok(LocalEntry::at(&LocalPath::typed(path)?)?.map(Entry::Local)),
        Place::Standard => usage("- is no file or folder"),
    }
}

async fn parts_of<'a>(
    user_ctx: &'a UserCtx,
    place: &Place,
    in_keel: &'a Address,
    excludes: &'a Excludes,
    follows_links: bool,
) -> Result<Parts<'a>> {
    match place {
        Place::Keel(folder) => {
            Parts::of_keel(user_ctx.session(), &user_ctx.remote(folder).await?, excludes).await
        }
        Place::Local(top) => {
            Parts::of_all_local(&LocalPath::anchored(top)?, in_keel, excludes, follows_links)
        }
        Place::Standard => unreachable!("it was refused as a file"),
    }
}

impl Difference {
    fn reversed(self) -> Self {
        Self { first: self.second, second: self.first, ..self }
    }

    /// Whether this is a folder that only one side has, and `next` is in it.
    fn shows_by(&self, next: &Self) -> bool {
        let is_on_one_side = self.first.is_none() || self.second.is_none();
        is_on_one_side && self.name.ends_with('/') && next.name.starts_with(&self.name)
    }

    fn line(&self) -> Line {
        let name = if self.name.is_empty() { "./" } else { &self.name };
        let (sign, change) = match (&self.first, &self.second) {
            (None, _) => ('+', "added"),
            (_, None) => ('-', "removed"),
            (Some(first), _) if self.has_same_bytes || first.is_folder() => ('~', "attributes"),
            _ => ('M', "changed"),
        };
        let side = |entry: &Option<Entry>| {
            entry
                .as_ref()
                .map(|it| json!({ "size": it.size(), "version": it.stored().map(|file| file.number.0) }))
        };
        Line {
            text: format!("{sign} {}", printable(name)),
            json: json!({ "path": name, "change": change, "first": side(&self.first), "second": side(&self.second) }),
        }
    }
}
