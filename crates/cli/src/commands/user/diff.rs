//! `keel diff`, and the comparison of two folders that `keel publish` needs too.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Pick, User};
use keel_sync::{Entry, Lack, Listing, LocalEntry, LocalPath, Stored};
use serde_json::json;

use super::address::{Address, Place};
use super::exit::usage;
use super::folder::Picking;
use super::show::{Line, printable};
use super::user_ctx::UserCtx;

/// How many files are compared at once.
pub const AT_ONCE: usize = 64;

/// List the files that differ between two folders, snapshots or times.
#[derive(clap::Args)]
#[command(
    after_help = "Each line begins with + for a file that only the second has, - for one that only the first \
has, M for other bytes, or ~ for the same bytes with other permissions, labels or modification time. A subfolder with other \
permissions has ~ too. Nothing is printed if the two are the same.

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

type Entries = BTreeMap<String, Entry>;

pub async fn run(user_ctx: &UserCtx, args: &Args) -> Result<()> {
    let ((Place::Keel(in_keel), _) | (_, Place::Keel(in_keel))) = (&args.first, &args.second) else {
        return usage("one side must be a keel://project/path");
    };
    let (first, second) =
        match tokio::try_join!(file_at(user_ctx, &args.first), file_at(user_ctx, &args.second))? {
            (Some(first), Some(second)) => {
                let alone = |entry| Entries::from([(in_keel.file_name().to_owned(), entry)]);
                (alone(first), alone(second))
            }
            (None, None) => {
                let list = |place| entries_in(user_ctx, place, in_keel, &args.picking);
                tokio::try_join!(list(&args.first), list(&args.second))?
            }
            _ => {
                return usage(
                    "only one of the two is a file; to compare folders of that name, end both with /",
                );
            }
        };
    let lack = |first: &Entry, second: &Entry| match (first, second) {
        (local @ Entry::Local(_), saved) | (saved, local @ Entry::Local(_)) => {
            local.lack_after_download(saved, user_ctx.umask)
        }
        _ => first.lasting_lack_in(second).or(second.lasting_lack_in(first)),
    };
    let mut differences = differences(&user_ctx.user, first, second, lack).await?;
    // A folder that only one side has shows by its files, and the top keeps its own permissions in a copy.
    differences.retain(|it| match (&it.first, &it.second) {
        (Some(first), Some(second)) if first.is_folder() => {
            !it.name.is_empty() && lack(first, second).is_some()
        }
        (first, second) => !first.iter().chain(second).all(Entry::is_folder),
    });
    user_ctx.show(differences.iter().map(Difference::line))
}

/// The names at which the two differ, in order. `lack` compares two entries that have the same bytes.
pub async fn differences(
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
            let (reader, key) = user_ctx.reader(address).await?;
            let version = reader
                .stat(&key, Pick::Latest, user_ctx.recency)
                .await
                .with_context(|| address.to_string())?;
            Ok(version.value.and_then(|it| Stored::of(address.clone(), key.project, it)).map(Entry::Keel))
        }
        Place::Local(path) if path.is_dir() => Ok(None),
        Place::Local(path) => Ok(LocalEntry::at(&LocalPath::typed(path)?)?.map(Entry::Local)),
        Place::Standard => usage("- is no file or folder"),
    }
}

async fn entries_in(
    user_ctx: &UserCtx,
    place: &Place,
    in_keel: &Address,
    picking: &Picking,
) -> Result<Entries> {
    let excludes = picking.excludes()?;
    let mut listing = match place {
        Place::Keel(folder) => {
            Listing::of_keel(user_ctx.session(), &user_ctx.remote(folder).await?, &excludes).await?
        }
        Place::Local(top) => {
            Listing::of_all_local(&LocalPath::anchored(top)?, in_keel, &excludes, picking.follow_links)?
        }
        Place::Standard => unreachable!("it was refused as a file"),
    };
    listing.unstorable.pop().map_or(Ok(listing.entries), |unlisted| Err(unlisted.into()))
}

impl Difference {
    fn line(&self) -> Line {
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
            text: format!("{sign} {}", printable(&self.name)),
            json: json!({ "path": self.name, "change": change, "first": side(&self.first), "second": side(&self.second) }),
        }
    }
}
