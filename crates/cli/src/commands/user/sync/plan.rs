//! What a sync has to do: both sides are listed, and each name is judged.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use keel_client::{Draft, Error};

use super::Args;
use super::judge::{Action, Judge};
use super::record::{Agreed, Record};
use crate::commands::user::address::Place;
use crate::commands::user::folder::{
    Conflict, Entry, Listing, LocalEntry, LocalPath, Unstorable, folders_above,
};
use crate::commands::user::show::printable;
use crate::commands::user::user_ctx::UserCtx;

pub const AT_ONCE: usize = 64;

/// Each list is in the order of the names, so a folder comes before all that it holds.
#[derive(Default)]
pub struct Plan {
    /// What is in the way of a copy: a file where the source has a folder, or the reverse.
    pub obstacles: Vec<Removal>,
    /// The source's names, less those that are left alone.
    pub updates: Vec<Update>,
    /// The names that only the destination has, which `--delete` removes after the copies.
    pub strays: Vec<Removal>,
    /// The drafts of killed downloads whose files are no longer to be copied. `--delete` removes these too.
    pub abandoned_drafts: Vec<LocalPath>,
    /// The names that the record no longer needs.
    pub forgotten: Vec<String>,
    /// The names in which the source is seen to have gone back, which the record must keep in doubt.
    pub doubted: Vec<String>,
    /// The conflicts, and what cannot be stored or compared.
    pub errors: Vec<anyhow::Error>,
}

pub struct Update {
    pub name: String,
    pub source: Entry,
    /// What the destination has under this name.
    pub old: Option<Entry>,
    pub action: Action,
}

pub struct Removal {
    pub name: String,
    pub entry: Entry,
}

/// A set of names, each of which stands for a file, or for a folder with all that it holds.
#[derive(Default)]
pub struct Subtrees(BTreeSet<String>);

impl Plan {
    /// `top` is the side that is local, if one is.
    pub async fn make(
        user_ctx: &UserCtx,
        args: &Args,
        top: Option<&LocalPath>,
        record: &Record,
    ) -> Result<Self> {
        let (source, destination) =
            tokio::join!(list(user_ctx, args, top, &args.source), list_destination(user_ctx, args, top));
        // A source that is missing is an error, never a reason to delete everything.
        let (mut source, destination) = (source?, destination?);
        let ((Place::Keel(in_keel), _) | (_, Place::Keel(in_keel))) = (&args.source, &args.destination)
        else {
            unreachable!("one side of a sync is in Keel")
        };
        let judge = Judge {
            user_ctx,
            record,
            in_keel: user_ctx.key(&in_keel.join("")).await?,
            force: args.force,
            respects_deletes: destination.is_some() && matches!(args.destination, Place::Keel(_)),
            source_folders: local_folders(&source),
        };
        // A destination that is missing altogether is filled from scratch.
        let forgotten = match &destination {
            Some(destination) => on_neither_side(args, record, &source, destination),
            None => record.names().cloned().collect(),
        };
        let mut destination = destination.unwrap_or_default();
        let errors =
            if matches!(args.destination, Place::Local(_)) { source.fit_to_disk() } else { Vec::new() };
        leave_top_alone(args, &mut source, &mut destination);

        let doubted = judge.dated_back(&source, &destination);
        let mut plan = Self { forgotten, doubted, errors, ..Self::default() };
        if matches!(args.destination, Place::Local(_)) {
            plan.keep_one_kind(&mut source, &destination);
        }
        let mut old = std::mem::take(&mut destination.entries);
        let strays = old.extract_if(.., |name, _| !source.entries.contains_key(name)).collect();
        let mut blocked = plan.add_removals(args, &judge, strays, &source, &destination).await;
        for unreadable in
            destination.unstorable.iter().filter(|entry| has_name(&source, &entry.name) && !args.force)
        {
            plan.errors.push(anyhow::Error::new(Conflict::Unreadable).context(printable(&unreadable.name)));
            blocked.insert(&unreadable.name);
        }
        source.entries.retain(|name, _| !blocked.hold(name));
        plan.add_updates(args, &judge, record, source.entries, old).await;
        plan.errors.extend(source.unstorable.into_iter().map(anyhow::Error::new));
        if plan.errors.iter().any(forbids_deletes) {
            plan.hold_deletes();
        }
        if args.delete {
            plan.add_abandoned_drafts(destination.drafts);
        }
        Ok(plan)
    }

    /// Whether nothing needs doing. Folders' times alone are not worth a sync, once they have been copied.
    pub fn is_idle(&self, record: &Record) -> bool {
        let is_idle = |update: &Update| match update.action {
            Action::Keep(_) => true,
            _ => update.is_only_a_folders_time() && record.get(&update.name).is_some(),
        };
        self.obstacles.is_empty() && self.strays.is_empty() && self.updates.iter().all(is_idle)
    }

    /// Keel can hold both `a` and `a/b`, as when two writers race, but a disk cannot. The folder is copied, unless
    /// the destination already has the file.
    fn keep_one_kind(&mut self, source: &mut Listing, destination: &Listing) {
        let files = source.entries.keys().filter(|name| !name.is_empty() && !name.ends_with('/'));
        let doubles: Vec<_> =
            files.filter(|name| source.entries.contains_key(&format!("{name}/"))).cloned().collect();
        for file in doubles {
            let (name, end) = match destination.entries.contains_key(&file) {
                // "0" is the character after the slash, so the range is all that the folder holds.
                true => (format!("{file}/"), format!("{file}0")),
                false => (file.clone(), format!("{file}\0")),
            };
            source.entries.extract_if(name.clone()..end, |_, _| true).for_each(drop);
            self.errors.push(anyhow::Error::new(Conflict::BothKinds).context(printable(&name)));
        }
    }

    /// Judges the names that only the destination has. Returns the source's names that cannot be copied, because
    /// such a name is in the way and must stay.
    async fn add_removals(
        &mut self,
        args: &Args,
        judge: &Judge<'_>,
        strays: Vec<(String, Entry)>,
        source: &Listing,
        destination: &Listing,
    ) -> Subtrees {
        // If a source name could not be listed, nothing at or below it is deleted from the destination.
        let (mut unknown, mut blocked) = (Subtrees::default(), Subtrees::default());
        source.unstorable.iter().for_each(|entry| unknown.insert(&entry.name));
        let unlisted =
            destination.excluded.iter().chain(destination.unstorable.iter().map(|entry| &entry.name));
        // The folders that hold something that stays.
        let mut occupied: BTreeSet<String> =
            unlisted.flat_map(|name| folders_above(name)).map(Into::into).collect();
        // Backward, so that a folder is judged after all that it holds.
        for (name, entry) in strays.into_iter().rev().filter(|(name, _)| !unknown.hold(name)) {
            let obstructed = obstructed_name(&name, source);
            // A file in the way is replaced like any other. A folder in the way may hold much, so it needs a flag.
            let is_replaced = obstructed.is_some_and(|place| place == name || args.force);
            let may_remove = (args.delete || is_replaced) && !occupied.contains(&name);
            let verdict = match obstructed {
                _ if may_remove && matches!(entry, Entry::Implied) => continue,
                _ if may_remove => judge.check_delete(&name, &entry).await,
                Some(file) if name == format!("{file}/") && !blocked.hold(file) => {
                    Err(Conflict::FolderInTheWay.into())
                }
                _ => continue,
            };
            match verdict {
                Ok(()) if obstructed.is_some() => self.obstacles.push(Removal { name, entry }),
                Ok(()) => self.strays.push(Removal { name, entry }),
                Err(error) => {
                    obstructed.into_iter().for_each(|name| blocked.insert(name));
                    occupied.extend(folders_above(&name).map(Into::into));
                    self.errors.push(error.context(printable(&name)));
                }
            }
        }
        self.obstacles.reverse();
        self.strays.reverse();
        blocked
    }

    /// Takes every removal out of the plan, and the copies that needed one.
    fn hold_deletes(&mut self) {
        if self.obstacles.is_empty() && self.strays.is_empty() {
            return;
        }
        let mut blocked = Subtrees::default();
        self.obstacles.drain(..).for_each(|obstacle| blocked.insert(&obstacle.name));
        self.updates.retain(|update| !blocked.hold(&update.name));
        self.strays.clear();
        self.errors.push(Conflict::DeletesHeld.into());
    }

    fn add_abandoned_drafts(&mut self, drafts: Vec<(String, LocalPath)>) {
        let copies = self.updates.iter().filter(|update| matches!(update.action, Action::Copy));
        let resumed: BTreeSet<_> = copies.map(|update| draft_name(&update.name)).collect();
        let abandoned = drafts.into_iter().filter(|(name, _)| !resumed.contains(name));
        self.abandoned_drafts = abandoned.map(|(_, path)| path).collect();
    }

    async fn add_updates(
        &mut self,
        args: &Args,
        judge: &Judge<'_>,
        record: &Record,
        sources: BTreeMap<String, Entry>,
        mut old: BTreeMap<String, Entry>,
    ) {
        let judged = async |(old, name, source): (Option<Entry>, String, Entry)| {
            let last = record.get(&name).map(|last| if args.checksum { without_stamps(last) } else { last });
            let action =
                judge.update(&name, &source, old.as_ref(), last).await.with_context(|| printable(&name))?;
            Ok(Update { name, source, old, action })
        };
        let pairs = sources.into_iter().map(|(name, source)| (old.remove(&name), name, source));
        let mut updates = stream::iter(pairs).map(judged).buffered(AT_ONCE);
        while let Some(update) = updates.next().await {
            match update {
                Ok(update) => self.updates.push(update),
                Err(error) => self.errors.push(error),
            }
        }
    }
}

impl Update {
    pub fn is_only_a_folders_time(&self) -> bool {
        let has_same_mode = |old: &Entry| old.attributes().mode == self.source.attributes().mode;
        self.source.is_folder() && self.old.as_ref().is_some_and(has_same_mode)
    }
}

impl Subtrees {
    pub fn insert(&mut self, name: &str) {
        self.0.insert(name.trim_end_matches('/').into());
    }

    pub fn hold(&self, name: &str) -> bool {
        folders_above(name).chain([name]).any(|name| self.0.contains(name.trim_end_matches('/')))
    }
}

async fn list(user_ctx: &UserCtx, args: &Args, top: Option<&LocalPath>, place: &Place) -> Result<Listing> {
    match (place, top, &args.source, &args.destination) {
        (Place::Keel(folder), ..) => Listing::of_keel(user_ctx, folder, &args.excludes).await,
        (_, Some(top), Place::Keel(other), _) | (_, Some(top), _, Place::Keel(other)) => {
            Listing::of_local(top, other, &args.excludes)
        }
        _ => unreachable!("a sync is between folders, of which one is in Keel"),
    }
}

/// `None` if the folder is missing. A project that was removed is an error instead, since its name may now
/// mean someone else's project.
async fn list_destination(
    user_ctx: &UserCtx,
    args: &Args,
    top: Option<&LocalPath>,
) -> Result<Option<Listing>> {
    let project = async || match &args.destination {
        Place::Keel(folder) => user_ctx.key(folder).await.map(|key| Some(key.project)),
        _ => Ok(None),
    };
    let known = project().await?;
    match list(user_ctx, args, top, &args.destination).await {
        Err(error)
            if matches!(error.downcast_ref(), Some(Error::NotFound(_))) && project().await? == known =>
        {
            Ok(None)
        }
        listed => listed.map(Some),
    }
}

/// Leaves out the top folder's attributes where they must not be copied. An existing top keeps its permissions,
/// since it may be the user's home, and a project's top has none.
fn leave_top_alone(args: &Args, source: &mut Listing, destination: &mut Listing) {
    let is_project = matches!(&args.destination, Place::Keel(folder) if folder.path.is_empty());
    let tops = source.entries.get("").zip(destination.entries.get(""));
    if is_project || tops.is_some_and(|(wanted, found)| wanted.attributes().mode_differs(found.attributes()))
    {
        source.entries.remove("");
        destination.entries.remove("");
    }
}

/// ⚠ Whether this error casts doubt on all that the source lacks. A file that cannot be copied may be one of those
/// under a new name, and a source that has partly gone back may simply be from before they were made.
fn forbids_deletes(error: &anyhow::Error) -> bool {
    match error.downcast_ref::<Unstorable>() {
        Some(unstorable) => unstorable.may_hold_bytes,
        None => matches!(error.downcast_ref(), None | Some(Conflict::Older | Conflict::OtherFolder)),
    }
}

fn local_folders(listing: &Listing) -> BTreeMap<String, LocalEntry> {
    let folder = |(name, entry): (&String, &Entry)| match entry {
        Entry::Local(local) if entry.is_folder() => Some((name.clone(), local.clone())),
        _ => None,
    };
    listing.entries.iter().filter_map(folder).collect()
}

fn on_neither_side(args: &Args, record: &Record, source: &Listing, destination: &Listing) -> Vec<String> {
    let is_listed =
        |name: &String| source.entries.contains_key(name) || destination.entries.contains_key(name);
    record.names().filter(|name| !is_listed(name) && !args.excludes.cover(name)).cloned().collect()
}

fn has_name(listing: &Listing, name: &str) -> bool {
    listing.entries.contains_key(name) || listing.entries.contains_key(&format!("{name}/"))
}

/// The name, without a slash, that the source needs for a folder where `stray` is a file, or for a file
/// where `stray` is a folder or is in one.
fn obstructed_name<'a>(stray: &'a str, source: &Listing) -> Option<&'a str> {
    let mut places = folders_above(stray).chain([stray]).map(|name| name.trim_end_matches('/'));
    let is_source_file = |name: &&str| source.entries.get(*name).is_some_and(|entry| !entry.is_folder());
    places.find(is_source_file).or_else(|| source.entries.contains_key(&format!("{stray}/")).then_some(stray))
}

fn draft_name(name: &str) -> String {
    let folder = folders_above(name).last().unwrap_or_default();
    format!("{folder}{}", Draft::hidden_name(name[folder.len()..].as_ref()))
}

fn without_stamps(mut agreed: Agreed) -> Agreed {
    (agreed.source.stamp, agreed.destination.stamp) = (None, None);
    agreed
}
