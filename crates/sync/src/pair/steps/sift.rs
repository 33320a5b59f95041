//! Reads both sides and the record in the order of their names, and queues each name that is not as it was left.
//!
//! It holds only the folders above the present name, and the files whose names begin it, since their logs may follow.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::Timestamp;
use keel_proof::VersionNumber;

use super::queue::{Item, Likeness, Queue, Row};
use crate::database::named_as_log;
use crate::entry::TICK_SECONDS;
use crate::listing::split;
use crate::local::{Disks, fold};
use crate::order::{Commit, Finish, Rank};
use crate::pair::Pair;
use crate::pair::plan::AT_ONCE;
use crate::pair::record::{Agreed, Index};
use crate::pair::shortcut::MOST_CHANGED;
use crate::{Entries, Entry, LocalPath, Remote};

/// How far a ring's clock may be behind this machine's.
const CLOCKS_APART_SECONDS: i64 = 10;

pub struct Sift<'a> {
    pair: &'a Pair<'a>,
    index: &'a Index,
    top: &'a LocalPath,
    in_keel: &'a Remote,
    began: Timestamp,
    folders: Vec<Folder>,
    files: Vec<Files>,
    pub found: Found,
}

pub struct Found {
    pub queue: Queue,
    /// The version in Keel of each name that differs, and is not queued. It stops growing at [`MOST_CHANGED`].
    pub left: BTreeMap<String, Option<VersionNumber>>,
    /// Whether a file and a folder have one name, or the disk takes two names for one.
    pub has_a_clash: bool,
    pub recent: usize,
    pub same_files: usize,
    pub queued_bytes: u64,
    /// How many names the record has, of those that were listed, and how many of those are files at the destination.
    pub recorded: usize,
    pub copied_files: usize,
    /// At least as many as a plan would delete or date back.
    pub undone: usize,
    pub deletes_elsewhere: bool,
}

struct Folder {
    name: String,
    offset: u64,
    need: Need,
    likeness: Likeness,
    version: Option<VersionNumber>,
    /// That of the first item in it, which it goes before.
    earliest: Option<Rank>,
    /// The parts in it so far, by what a disk may make of them, each with whether the source has it.
    parts: HashMap<String, Vec<(String, bool)>>,
}

/// A file, and those that are named like its logs.
struct Files {
    rows: Vec<Row>,
    /// Its folder's place on the stack.
    depth: usize,
    need: Need,
    likeness: Likeness,
    bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    Nothing,
    /// Only the destination has it.
    Delete,
    Step(Rank),
    LastPlan,
}

impl<'a> Sift<'a> {
    pub fn new(
        pair: &'a Pair<'a>,
        index: &'a Index,
        top: &'a LocalPath,
        in_keel: &'a Remote,
    ) -> Result<Self> {
        let found = Found {
            queue: Queue::new(pair.record.borrow().scratch_file()?),
            left: BTreeMap::new(),
            has_a_clash: false,
            recent: 0,
            same_files: 0,
            queued_bytes: 0,
            recorded: 0,
            copied_files: 0,
            undone: 0,
            deletes_elsewhere: false,
        };
        let began = keel_net::now().into();
        Ok(Self { pair, index, top, in_keel, began, folders: Vec::new(), files: Vec::new(), found })
    }

    /// Takes all that the two sides have of the next run of names.
    pub async fn take(&mut self, mut source: Entries, mut old: Entries, disks: &Disks) -> Result<()> {
        let names = BTreeSet::from_iter(source.keys().chain(old.keys()).cloned());
        self.pair.record.borrow_mut().read_by(self.index, names.iter().map(String::as_str))?;
        let this = &*self;
        let needs =
            stream::iter(&names).map(|name| this.need_of(name, source.get(name), old.get(name), disks));
        let needs: Vec<_> = needs.buffered(AT_ONCE).try_collect().await?;
        for (name, need) in names.into_iter().zip(needs) {
            let (source, old) = (source.remove(&name), old.remove(&name));
            self.close_before(Some(&name))?;
            self.count(&name, source.as_ref(), old.as_ref(), disks);
            self.note_part(&name, source.is_some());
            let bytes = source.as_ref().map_or(0, Entry::size);
            let likeness = match source.as_ref().zip(old.as_ref()) {
                Some((source, old)) if source.size() == old.size() => Likeness::MayBeSame,
                _ => Likeness::Differs,
            };
            let (in_keel, local) = if self.is_upload() { (old, source) } else { (source, old) };
            self.add(Row::new(name, in_keel, local.as_ref()), need, likeness, bytes)?;
        }
        Ok(())
    }

    pub fn end(mut self) -> Result<Found> {
        self.close_before(None)?;
        self.found.queue.close()?;
        Ok(self.found)
    }

    fn is_upload(&self) -> bool {
        self.pair.source.remote().is_none()
    }

    async fn need_of(
        &self,
        name: &str,
        source: Option<&Entry>,
        old: Option<&Entry>,
        disks: &Disks,
    ) -> Result<Need> {
        let Some(source) = source else { return Ok(Need::Delete) };
        let last = self.pair.record.borrow().get(name);
        if old.zip(last).is_some_and(|(old, last)| self.is_as_left(name, source, old, &last, disks)) {
            return Ok(Need::Nothing);
        }
        Ok(match source {
            _ if self.is_recent(source) => Need::LastPlan,
            Entry::Local(file) => Need::Step(Finish::of(file).rank()),
            // ⚠ Those come after the user's own, as their rule needs.
            Entry::Keel(file) if file.is_anothers_link(self.pair.session.user) => Need::Step(Rank::LAST),
            Entry::Keel(file) => {
                let synced = last.and_then(|last| last.source.version);
                Need::Step(Commit::of_bytes(file, synced, self.pair.session.user).await?.rank())
            }
            Entry::Implied => Need::Step(Rank::LAST),
        })
    }

    /// Whether it may be later than a file that the listing has passed. One ring's listing is one moment.
    fn is_recent(&self, source: &Entry) -> bool {
        let margin = if self.is_upload() { TICK_SECONDS } else { CLOCKS_APART_SECONDS };
        let rings =
            || self.pair.session.user.client().eras_below(&self.in_keel.key()).map_or(1, |it| it.len());
        source.changed().is_some_and(|time| time.seconds >= self.began.seconds - margin)
            && (self.is_upload() || rings() > 1 && self.pair.session.can_follow(self.in_keel))
    }

    /// Whether the record vouches for both sides, so that a plan would do nothing and note nothing.
    fn is_as_left(&self, name: &str, source: &Entry, old: &Entry, last: &Agreed, disks: &Disks) -> bool {
        let record = self.pair.record.borrow();
        let era = self.pair.session.user.client().era_at(&self.in_keel.join(name).key());
        let has_its_bytes = old
            .stored()
            .is_none_or(|file| era.is_ok_and(|era| file.stored_in.max(last.destination.stored_in) >= era));
        let sides = [(source, &last.source), (old, &last.destination)];
        sides.into_iter().all(|(entry, state)| {
            let (now, then) = (entry.attributes(), state.attributes);
            // A folder's time alone is not worth a sync.
            let has_attributes = if entry.is_folder() { now.mode == then.mode } else { now == then };
            has_attributes && entry.looks_like(state) && entry.stored().map(|it| it.number) == state.version
        }) && has_its_bytes
            && !self.pair.options.checksum
            && record.sent.since(name).is_none()
            && (!self.is_upload() || record.disk(name) == disks.of(name))
    }

    fn count(&mut self, name: &str, source: Option<&Entry>, old: Option<&Entry>, disks: &Disks) {
        let (record, is_upload, found) = (self.pair.record.borrow(), self.is_upload(), &mut self.found);
        let is_recorded = record.get(name).is_some();
        found.recorded += usize::from(is_recorded);
        let Some(old) = old.filter(|old| !old.is_folder()) else { return };
        found.copied_files += usize::from(is_recorded);
        let Some(source) = source else {
            let deletes = self.pair.options.delete;
            found.undone += usize::from(deletes);
            found.deletes_elsewhere |=
                deletes && is_upload && record.disk(name).is_some_and(|disk| !disks.is_at(name, disk));
            return;
        };
        let times = source.attributes().modified.zip(old.attributes().modified);
        found.undone += usize::from(times.is_some_and(|(new, old)| new < old));
    }

    fn note_part(&mut self, name: &str, is_at_source: bool) {
        let (Some(folder), (_, part)) = (self.folders.last_mut(), split(name)) else { return };
        let twins = folder.parts.entry(fold(part)).or_default();
        self.found.has_a_clash |= twins.iter().any(|(twin, _)| twin == part);
        twins.push((part.into(), is_at_source));
    }

    /// Whether the disk takes two of this folder's names for one.
    fn confuses_any(&self, folder: &Folder) -> bool {
        let groups = folder.parts.values().filter(|twins| twins.len() > 1 && twins.iter().any(|it| it.1));
        let mut names =
            BTreeMap::from_iter(groups.flatten().map(|(part, _)| (format!("{}{part}", folder.name), ())));
        !self.top.refuse_twins(&mut names).is_empty()
    }

    fn add(&mut self, row: Row, need: Need, likeness: Likeness, bytes: u64) -> Result<()> {
        if row.name.is_empty() || row.name.ends_with('/') {
            let (name, version) = (row.name.clone(), row.version());
            let folder = self.folders.last().map(|it| it.offset);
            let offset = self.found.queue.write(&Item { rows: vec![row], folder })?;
            self.folders.push(Folder {
                name,
                offset,
                need,
                likeness,
                version,
                earliest: None,
                parts: HashMap::new(),
            });
            return Ok(());
        }
        let database = named_as_log(&row.name).map(|(database, _)| database);
        match self.files.iter_mut().find(|files| Some(&*files.rows[0].name) == database) {
            Some(files) => {
                (files.need, files.bytes) = (files.need.max(need), files.bytes.saturating_add(bytes));
                files.likeness = files.likeness.max(likeness);
                files.rows.push(row);
            }
            None => self.files.push(Files {
                rows: vec![row],
                depth: self.folders.len() - 1,
                need,
                likeness,
                bytes,
            }),
        }
        Ok(())
    }

    /// Deals with each file and folder that no name from `next` on can belong to.
    fn close_before(&mut self, next: Option<&str>) -> Result<()> {
        let has_ended = |name: &str| next.is_none_or(|next| !next.starts_with(name));
        loop {
            let ending_folder = self.folders.last().filter(|folder| has_ended(&folder.name));
            let last = self.files.last().filter(|files| has_ended(&files.rows[0].name));
            // A file may be named like the start of a folder beside it, and then ends after that.
            if last.is_some_and(|files| ending_folder.is_none() || files.depth + 1 == self.folders.len()) {
                let files = self.files.pop().expect("it has just been seen");
                self.close_files(files)?;
            } else if ending_folder.is_some() {
                self.close_folder();
            } else {
                return Ok(());
            }
        }
    }

    fn close_files(&mut self, Files { rows, depth, need, likeness, bytes }: Files) -> Result<()> {
        self.found.recent += usize::from(need == Need::LastPlan && likeness == Likeness::Differs);
        match need {
            Need::Nothing => self.found.same_files += rows.len(),
            Need::Delete | Need::LastPlan => rows.iter().for_each(|row| self.leave(&row.name, row.version())),
            Need::Step(rank) => {
                let folder = &mut self.folders[depth];
                folder.earliest = Some(folder.earliest.map_or(rank, |earliest| earliest.min(rank)));
                let offset = self.found.queue.write(&Item { rows, folder: Some(folder.offset) })?;
                self.found.queue.enter(offset, rank, likeness);
                self.found.queued_bytes = self.found.queued_bytes.saturating_add(bytes);
            }
        }
        Ok(())
    }

    fn close_folder(&mut self) {
        let Some(folder) = self.folders.pop() else { return };
        self.found.has_a_clash |= self.confuses_any(&folder);
        let own = if let Need::Step(rank) = folder.need { Some(rank) } else { None };
        let first = own.into_iter().chain(folder.earliest).min();
        match (folder.need, first) {
            (Need::Nothing, _) => {}
            (Need::Step(_) | Need::LastPlan, Some(first)) => {
                self.found.queue.enter(folder.offset, first, folder.likeness)
            }
            _ => self.leave(&folder.name, folder.version),
        }
        if let Some(above) = self.folders.last_mut() {
            above.earliest = above.earliest.into_iter().chain(first).min();
        }
    }

    fn leave(&mut self, name: &str, version: Option<VersionNumber>) {
        if self.found.left.len() < MOST_CHANGED {
            self.found.left.insert(name.into(), version);
        }
    }
}
