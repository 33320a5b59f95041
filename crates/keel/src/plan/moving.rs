//! Moving a file or a folder: in one request where one ring holds both names, and otherwise by a copy and a delete.

use std::collections::VecDeque;
use std::path::PathBuf;

use futures_util::future::join_all;
use futures_util::stream::FuturesOrdered;
use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Error as Cause, Kind, Lister, Pick, Recency};
use keel_proof::limits::PATH_BYTES;
use keel_proof::{Condition, Hash, Key, Move, Outcome, ProjectId, VersionNumber};
use tokio_util::sync::CancellationToken;

use super::needs::{Intent, Need};
use super::report::{Action, Failure, Report, Step};
use super::rights::{Arrival, Names, Rights};
use super::room::{self, Charge, Write};
use crate::entry::{first_in, folder_prefix};
use crate::error::About;
use crate::likeness::widens;
use crate::live::Live;
use crate::project::exact::Exact;
use crate::{Error, ErrorKind, Project, Result, Saved, Shown};

/// How many destinations are looked up together.
const LOOKUPS_AT_ONCE: usize = 512;

/// How many of a large folder's requests are under way together. No two of them name the same path.
const REQUESTS_AT_ONCE: usize = 16;

/// What is moved.
#[derive(Clone, Copy, Debug)]
pub enum Source<'a> {
    /// The file or link at this path.
    File(&'a str),
    /// All that is in this folder, and below it.
    Folder(&'a str),
}

/// What becomes of a file that is in the way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Existing {
    /// It is replaced, which the plan then [needs](super::Plan::needs) consent for, unless it has the same bytes.
    Replace,
    /// There is no plan, so nothing moves.
    Refuse,
}

pub(super) struct Moving {
    ends: Ends,
    /// The groups that each move in one request.
    requests: Vec<Vec<Item>>,
    /// The files whose two names are in different rings or projects.
    copies: Vec<Item>,
    /// The markers that are only deleted, since the destination keeps its own, or is a project's top.
    markers: Vec<Live>,
}

/// The two ends of a move, as the user named them.
struct Ends {
    source: Project,
    destination: Project,
    to: String,
    existing: Existing,
    /// The source, if it is a folder.
    folder: Option<String>,
    /// For a folder: a file in the profile, which exists from when a move that may replace nothing begins to copy, until a
    /// move between these ends has ended well.
    mark: Option<PathBuf>,
    is_resumed: bool,
}

/// One file to move, with the latest version that was seen at its destination.
struct Item {
    file: Live,
    to: String,
    replaces: VersionNumber,
    replaced: Option<Charge>,
    meets: Meets,
}

/// What a file meets at its destination.
enum Meets {
    /// Nothing that it would take away.
    Nothing,
    /// A file of this size, with other bytes or fewer permissions.
    Another(u64),
    /// A folder that keeps its own marker.
    KeptFolder,
}

impl<'a> Source<'a> {
    pub(super) fn path(self) -> &'a str {
        let (Self::File(path) | Self::Folder(path)) = self;
        path
    }
}

impl Moving {
    pub async fn plan(
        project: Project,
        source: Source<'_>,
        destination: Project,
        to: &str,
        existing: Existing,
    ) -> Result<Self> {
        let ends = Ends::new(project, source, destination, to, existing);
        let mut pairs = match source {
            Source::File(path) => vec![ends.pair_file(path).await?],
            Source::Folder(path) => ends.pair_folder(path).await?,
        };
        let mut markers = Vec::from_iter(pairs.extract_if(.., |(_, to)| to.is_empty()).map(|(file, _)| file));
        if let Some(file) = markers.iter().find(|file| !file.is_folder()) {
            return Err(Error::usage(format!(
                "{} holds bytes, and a project's root cannot, so nothing was moved; move the folder to a folder",
                ends.source.address(&file.path)
            )));
        }
        let is_new = pairs.len() > LOOKUPS_AT_ONCE && ends.is_destination_new().await;
        let lookups = stream::iter(pairs).map(|(file, to)| ends.look_at_destination(file, to, is_new));
        let mut items: Vec<_> = lookups.buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        markers
            .extend(items.extract_if(.., |item| matches!(item.meets, Meets::KeptFolder)).map(|it| it.file));
        ends.require_room(source, &items).await?;

        let has_link = items.iter().any(|item| item.file.attributes().kind == Kind::Link);
        let (requests, copies) = ends.divide(items)?;
        let checks = stream::iter(0..copies.len()).map(|index| ends.require_unlocked(&copies[index].file));
        checks.buffer_unordered(LOOKUPS_AT_ONCE).try_collect::<()>().await?;
        let plan = Self { ends, requests, copies, markers };
        if !plan.is_one_step() {
            if has_link {
                plan.ends.require_no_guest().await?;
            }
            plan.require_quota().await?;
        }
        Ok(plan)
    }

    /// Then it moves all or nothing, whatever the ring says.
    fn is_one_step(&self) -> bool {
        self.requests.len() + self.copies.len() <= 1
    }

    /// A right that has ended does not come back. A folder's locks are found by its lease.
    async fn require_not_bound_to_fail(&self) -> Result<()> {
        let Some(first) = self.items().next() else { return Ok(()) };
        if !Exact::new(self.ends.destination.clone()).may_write(&first.to).await? {
            let what = format!("nothing was moved to {}", self.ends.destination.address(&self.ends.to));
            return Err(Cause::Refused(keel_proof::Refusal::Denied)).about(what);
        }
        if self.ends.folder.is_none() {
            self.ends.require_unlocked(&first.file).await?;
        }
        if self.is_one_step() { self.require_quota().await } else { Ok(()) }
    }

    async fn require_quota(&self) -> Result<()> {
        let mut writes = Vec::from_iter(self.items().map(Item::as_save));
        if self.ends.is_one_project() {
            writes.extend(self.items().map(|item| item.as_delete(self.ends.source.id())));
        }
        room::require(&self.ends.destination, &writes).await
    }

    fn items(&self) -> impl Iterator<Item = &Item> {
        self.requests.iter().flatten().chain(&self.copies)
    }

    pub fn requests(&self) -> usize {
        self.requests.len()
    }

    pub fn steps(&self) -> Vec<Step> {
        let moves = self.requests.iter().flatten().map(Item::step_by_move);
        moves
            .chain(self.copies.iter().map(Item::step_by_copy))
            .chain(self.markers.iter().map(delete_of))
            .collect()
    }

    pub fn seen(&self) -> Vec<(&str, VersionNumber)> {
        let files = self.items().map(|item| &item.file).chain(&self.markers);
        let sources = files.map(|file| (&*file.path, file.version.number));
        sources.chain(self.items().map(|item| (&*item.to, item.replaces))).collect()
    }

    pub fn require_as_shown(&self, shown: &Shown) -> Result<()> {
        let mut files = self.items().map(|item| &item.file).chain(&self.markers);
        match files.find(|file| shown.is_before(&file.path, &file.version)) {
            Some(file) => {
                Err(Error::changed_since_shown(self.ends.source.address(&file.path), &file.version))
            }
            None => Ok(()),
        }
    }

    pub fn names(&self) -> Names<'_> {
        let files = Vec::from_iter(self.items().map(|item| (&*item.file.path, &*item.to)));
        let (from, name) = match (&self.ends.folder, self.items().next()) {
            (Some(folder), _) => (folder_prefix(folder), folder_prefix(&self.ends.to)),
            (None, Some(item)) => (item.file.path.clone(), item.to.clone()),
            (None, None) => return Names::default(),
        };
        Names {
            given_up: vec![from],
            arrival: Some(Arrival { project: &self.ends.destination, name, files }),
        }
    }

    pub async fn needs(&self) -> Result<Vec<Need>> {
        let Ends { source, destination, to, .. } = &self.ends;
        let mut needs = destination.needs_to_save(to, [source]);
        if self.ends.is_a_merge().await? {
            needs.push(Need::Merge(destination.address(&folder_prefix(to))));
        }
        let mut displaced = Vec::new();
        for item in self.items() {
            if let Meets::Another(size) = item.meets {
                displaced.push((&*item.to, size));
            }
        }
        if let Some((first, _)) = displaced.first() {
            let others = if displaced.len() > 1 { " and others" } else { "" };
            let what = format!("this replaces {}{others}", destination.address(first));
            // Whoever names the very file means to replace it. One who names a folder cannot know what is in the way.
            let intent = if first == to { Intent::Named } else { Intent::Unknowing };
            needs.extend(destination.need_to_lose(&displaced, what, intent).await?);
        }
        Ok(needs)
    }

    /// After a failure no request begins. The other files stay where they are, and the next plan moves them.
    pub async fn run(
        mut self: Box<Self>,
        rights: &Rights,
        stop: &CancellationToken,
        count_one: &impl Fn(),
    ) -> Result<Report> {
        let is_one_step = self.is_one_step();
        if rights.ends_any() {
            self.require_not_bound_to_fail().await?;
        }
        let mut lease = None;
        let ends = &mut self.ends;
        if let Some(folder) = &ends.folder {
            (ends.source, ends.destination) = (ends.source.as_mover(), ends.destination.as_mover());
            if !is_one_step || rights.ends_any() {
                lease = ends.source.lease_to_move(folder).await.about("nothing was moved")?;
            }
        }
        let steps = async {
            rights.end(&self.ends.source, self.names()).await?;
            Ok(self.run_steps(count_one).await)
        };
        let report = stop.run_until_cancelled(steps).await;
        if let Some(lease) = lease {
            lease.end().await;
        }
        report.unwrap_or_else(|| Err(Error::invalid("the move was stopped, perhaps midway; run it again")))
    }

    async fn run_steps(self: Box<Self>, count_one: &impl Fn()) -> Report {
        let Self { mut ends, requests, mut copies, markers } = *self;
        let paths = requests.iter().flatten().chain(&copies).map(|item| &*item.to);
        // A file may move into a new folder of its own name.
        let is_one_file = ends.is_one_project() && ends.folder.is_none();
        let moved =
            requests.iter().flatten().chain(&copies).filter(|_| is_one_file).map(|item| &*item.file.path);
        ends.destination = ends.destination.in_the_clear().keeping_pairs(paths.chain(moved));
        let ends = &ends;
        let mut report = ends.run_requests(requests, &mut copies, count_one).await;
        if report.has_failed() {
            report.not_begun.extend(copies.iter().map(Item::step_by_copy));
        } else {
            ends.run_copies(copies, &mut report, count_one).await;
        }
        if report.has_failed() {
            report.held.extend(markers.iter().map(delete_of));
            return report;
        }
        report.run(markers, delete_of, |marker| ends.delete_marker(marker), count_one).await;
        if let Some(mark) = ends.mark.as_ref().filter(|_| !report.has_failed()) {
            _ = std::fs::remove_file(mark);
        }
        report
    }
}

impl Ends {
    fn new(project: Project, source: Source, destination: Project, to: &str, existing: Existing) -> Self {
        let mut mark = None;
        let mut folder = None;
        if let Source::Folder(from) = source {
            folder = Some(from.into());
            let keys = (Key::new(destination.id(), to), Key::new(project.id(), from));
            mark = Some(project.keel.profile.folder().join(format!("moving-{}", Hash::of("move 1", &keys))));
        }
        let is_resumed = mark.as_ref().is_some_and(|mark| mark.exists());
        Self { source: project, destination, to: to.into(), existing, folder, mark, is_resumed }
    }

    fn is_one_project(&self) -> bool {
        self.source.id() == self.destination.id()
    }

    fn share_a_ring(&self, from: &str, to: &str) -> bool {
        self.source.keel.share_a_ring(&Key::new(self.source.id(), from), &Key::new(self.destination.id(), to))
    }

    /// Into the groups that each move in one request, and the files that must be copied.
    fn divide(&self, items: Vec<Item>) -> Result<(Vec<Vec<Item>>, Vec<Item>)> {
        let (moves, copies): (Vec<_>, _) =
            items.into_iter().partition(|item| self.share_a_ring(&item.file.path, &item.to));
        Ok((self.destination.keel.steps(self.destination.id(), moves, Item::as_move)?, copies))
    }

    /// For a request that its ring has refused, since it has split. Returns whether this client now knows of a split among
    /// these paths. Rings hold ranges, so the first and the last path tell.
    async fn learn_of_split(&self, items: &[Item]) -> bool {
        let paths = items.iter().flat_map(|item| [&item.file.path, &item.to]);
        let Some((first, last)) = paths.clone().min().zip(paths.max()) else { return false };
        for path in [first, last] {
            if self.share_a_ring(first, last) {
                let key = Key::new(self.destination.id(), path);
                _ = self
                    .destination
                    .keel
                    .user
                    .since_now()
                    .stat_stored(&key, Pick::Latest, Recency::Fresh)
                    .await;
            }
        }
        !self.share_a_ring(first, last)
    }

    async fn pair_file(&self, path: &str) -> Result<(Live, String)> {
        let from = self.source.address(path);
        let named = self.destination.address(&self.to);
        let to = if named.is_folder() { named.join(from.file_name()) } else { named.clone() };
        if from.is_folder() {
            Err(Error::usage(format!("{from} is a folder; use -r")))
        } else if self.is_one_project() && to.path == path {
            Err(Error::usage("the source and the destination are the same file, in the same project".into()))
        } else if !named.is_folder() && self.destination.is_only_a_folder(&to.path).await? {
            Err(Error::usage(format!("{to} is a folder; to move the file into it, end the address with /")))
        } else {
            Ok((self.source.live(path, None).await.about(from)?, to.path))
        }
    }

    async fn pair_folder(&self, folder: &str) -> Result<Vec<(Live, String)>> {
        let from = folder_prefix(folder);
        let to = folder_prefix(&self.to);
        if self.is_one_project() && (from.starts_with(&to) || to.starts_with(&from)) {
            return Err(Error::usage("neither folder may be inside the other".into()));
        }
        let mut pairs = Vec::new();
        for file in self.source.files_in(folder).await? {
            let path = format!("{to}{}", &file.path[from.len()..]);
            pairs.push((file, path));
        }
        Ok(pairs)
    }

    /// Whether a folder gets the name of one that exists.
    async fn is_a_merge(&self) -> Result<bool> {
        if self.folder.is_none() || self.to.is_empty() {
            return Ok(false);
        }
        let folder = Key::new(self.destination.id(), folder_prefix(&self.to));
        let first = Box::pin(first_in(&self.destination.keel.user, folder, Recency::NEVER_BACKWARD)).await;
        Ok(first.about(self.destination.address(&self.to))?.is_some())
    }

    /// Whether one listing shows that no path in the destination folder has a version, not even a delete.
    async fn is_destination_new(&self) -> bool {
        let folder = Key::new(self.destination.id(), folder_prefix(&self.to));
        let mut lister = Lister::new(&self.destination.keel.reader, folder, "", Recency::Fresh);
        lister.deleted = true;
        loop {
            match lister.next_of(1).await {
                Ok(Some(items)) if items.is_empty() => {}
                last => return matches!(last, Ok(None)),
            }
        }
    }

    async fn look_at_destination(&self, file: Live, to: String, is_new: bool) -> Result<Item> {
        if to.len() > PATH_BYTES {
            let from = self.source.address(&file.path);
            let why = format!("the new path of {from} would have over 1024 bytes, so nothing was moved");
            return Err(Error::usage(why));
        }
        if is_new {
            return Ok(Item { file, to, replaces: VersionNumber(0), replaced: None, meets: Meets::Nothing });
        }
        let key = Key::new(self.destination.id(), &to);
        let latest = self.destination.keel.reader.stat(&key, Pick::Latest, Recency::Fresh).await;
        let latest = latest.about(self.destination.address(&to))?.value;
        let replaces = latest.as_ref().map_or(VersionNumber(0), |version| version.number);
        let replaced = latest.as_ref().map(|version| Charge::of(key.project, &to, version));
        let meets = match latest.and_then(|version| Live::of(to.clone(), version)) {
            Some(old) => Box::pin(self.meet(&file, &old)).await?,
            None => Meets::Nothing,
        };
        Ok(Item { file, to, replaces, replaced, meets })
    }

    async fn meet(&self, file: &Live, old: &Live) -> Result<Meets> {
        let is_wider = widens(file.attributes(), old.attributes());
        // Two folders of the same name are merged. The one that the user named keeps its permissions, and no other gains any.
        if file.is_folder() && old.is_folder() {
            let kept = old.attributes().mode;
            let is_named = old.path == folder_prefix(&self.to);
            let stays = is_wider || is_named && kept.is_some() && file.attributes().mode != kept;
            return Ok(if stays { Meets::KeptFolder } else { Meets::Nothing });
        }
        if self.existing == Existing::Replace {
            if file.attributes().kind == Kind::Link && self.is_one_project() {
                self.destination
                    .require_spares_its_file(&file.path, &old.path)
                    .await
                    .about("nothing was moved")?;
            }
            let loses_nothing = !is_wider && self.has_same_bytes(file, old).await;
            return Ok(if loses_nothing { Meets::Nothing } else { Meets::Another(old.content.size) });
        }
        // A folder's move that was cut short has left such a copy.
        let may_be_its_copy =
            self.is_resumed && !self.share_a_ring(&file.path, &old.path) && file.is_labelled_like(old);
        if may_be_its_copy && self.has_same_bytes(file, old).await {
            return Ok(Meets::Nothing);
        }
        Err(Cause::Conflict { latest: old.version.number, live: true })
            .about(format!("{} exists, so nothing was moved", self.destination.address(&old.path)))
    }

    /// Whether the two are of one kind, and the servers are shown to keep the same bytes for both.
    async fn has_same_bytes(&self, file: &Live, old: &Live) -> bool {
        let user = &self.destination.keel.user;
        let from = Key::new(self.source.id(), &file.path);
        let to = Key::new(self.destination.id(), &old.path);
        file.attributes().kind == old.attributes().kind
            && user.have_same_bytes((&from, file.content), (&to, old.content)).await.unwrap_or(false)
            && user.is_kept(&from, file.version.number, file.content).await.unwrap_or(false)
            && user.is_kept(&to, old.version.number, old.content).await.unwrap_or(false)
    }

    async fn require_room(&self, source: Source<'_>, items: &[Item]) -> Result<()> {
        let paths = Vec::from_iter(items.iter().map(|item| &*item.to));
        for (path, obstacle) in self.destination.obstacles(&paths).await? {
            // A file may move into a new folder of its own name.
            if !(self.is_one_project() && matches!(source, Source::File(from) if from == obstacle)) {
                return Err(self.destination.in_the_way(path, obstacle)).about("nothing was moved");
            }
        }
        Ok(())
    }

    /// Rule W28: the ring would refuse a guest's symbolic link only when other files had moved.
    async fn require_no_guest(&self) -> Result<()> {
        let Project { keel, .. } = &self.destination;
        let right = keel.user.right(self.destination.id(), Recency::Fresh).await?;
        if right.is_some_and(|right| right < keel_proof::Right::Write) {
            return Err(Cause::Refused(keel_proof::Refusal::LeadsOut)).about("nothing was moved");
        }
        Ok(())
    }

    async fn require_unlocked(&self, file: &Live) -> Result<()> {
        let unlocked = self.source.require_unlocked(&file.path).await;
        unlocked.about(format!("did not move {}", self.source.address(&file.path)))
    }

    /// Adds to `copies` the files that a split has parted from their new names since the plan was made.
    async fn run_requests(
        &self,
        requests: Vec<Vec<Item>>,
        copies: &mut Vec<Item>,
        count_one: &impl Fn(),
    ) -> Report {
        let mut report = Report::default();
        let mut waiting = VecDeque::from(requests);
        let mut under_way = FuturesOrdered::new();
        loop {
            while !report.has_failed()
                && under_way.len() < REQUESTS_AT_ONCE
                && let Some(items) = waiting.pop_front()
            {
                under_way.push_back(async move {
                    let result = self.move_together(&items).await;
                    let spans_rings =
                        result.as_ref().is_err_and(|error| error.kind() == ErrorKind::CrossesRings);
                    let is_outdated = spans_rings && self.learn_of_split(&items).await;
                    (result, is_outdated, items)
                });
            }
            let Some((result, is_outdated, items)) = under_way.next().await else { break };
            let steps = Vec::from_iter(items.iter().map(Item::step_by_move));
            if is_outdated {
                match self.divide(items) {
                    Ok((requests, parted)) => {
                        waiting.extend(requests);
                        copies.extend(parted);
                    }
                    Err(error) => report.failed.push(Failure { error, steps }),
                }
                continue;
            }
            steps.iter().for_each(|_| count_one());
            match result {
                Ok(saves) => {
                    steps.into_iter().zip(saves).for_each(|(step, it)| report.add(step, Ok(Some(it))))
                }
                Err(error) => report.failed.push(Failure { error, steps }),
            }
        }
        report.not_begun.extend(waiting.into_iter().flatten().map(|item| item.step_by_move()));
        report
    }

    /// Returns each file's new version.
    async fn move_together(&self, items: &[Item]) -> Result<Vec<Saved>> {
        let mut what = format!(
            "{} to {}",
            self.source.address(&items[0].file.path),
            self.destination.address(&items[0].to)
        );
        if items.len() > 1 {
            what += &format!(", with {} more", items.len() - 1);
        }
        let moves = Vec::from_iter(items.iter().map(|item| (item.as_move(), item.file.attributes().kind)));
        let guards =
            self.source.folder_guards(&items[0].file.path).await.about(format!("did not move {what}"))?;
        let outcome =
            self.destination.keel.user.move_provided(self.destination.id(), moves, guards, None).await;
        let outcome = outcome.about(format!("moving {what}"))?;
        if let Outcome::Conflict { .. } = outcome.value {
            let changed = Box::pin(self.first_changed(items)).await;
            what += &format!(", since someone has just changed {}", changed.unwrap_or("one of them".into()));
        }
        let first = Saved::of(outcome).about(format!("did not move {what}"))?;
        let mut saves = Vec::new();
        for item in items {
            // The outcome has only the first file's number. The others were made in the same era.
            let version = item.replaces.next_in(first.version.era()).expect("the ring has made that version");
            saves.push(Saved { version, certificate: first.certificate.clone() });
        }
        Ok(saves)
    }

    /// The address at which a move has met a conflict, if it can be found. That outcome has raised the user's floor.
    async fn first_changed(&self, items: &[Item]) -> Option<String> {
        let project = self.destination.nearby();
        let seen =
            items.iter().flat_map(|it| [(&it.file.path, it.file.version.number), (&it.to, it.replaces)]);
        let lookups = seen.map(async |(path, number)| {
            let latest = project.as_stored(path, Pick::Latest).await.ok()??;
            (latest.number != number).then(|| project.address(path).to_string())
        });
        join_all(lookups).await.into_iter().flatten().next()
    }

    /// A folder's marker is copied first and deleted last, so that no file is ever without its folder's permissions.
    async fn run_copies(&self, copies: Vec<Item>, report: &mut Report, count_one: &impl Fn()) {
        if let Some(mark) =
            self.mark.as_ref().filter(|_| self.existing == Existing::Refuse && !copies.is_empty())
            && let Err(error) = std::fs::write(mark, "")
        {
            let error = Cause::io(format!("cannot write {}", mark.display()))(error).into();
            return report
                .failed
                .push(Failure { error, steps: copies.iter().map(Item::step_by_copy).collect() });
        }
        let (folders, files): (Vec<_>, Vec<_>) = copies.into_iter().partition(|item| item.file.is_folder());
        let making = stream::iter(folders).map(|item| async move { (self.copy(&item).await, item) });
        let mut made = Vec::new();
        for (result, item) in making.buffered(LOOKUPS_AT_ONCE).collect::<Vec<_>>().await {
            match result {
                Ok(saved) => made.push((item, saved)),
                failed => report.add(item.step_by_copy(), failed),
            }
        }
        if report.has_failed() {
            report.not_begun.extend(files.iter().map(Item::step_by_copy));
        } else {
            report.run(files, Item::step_by_copy, |item| self.copy_and_delete(item), count_one).await;
        }
        if report.has_failed() {
            report.not_begun.extend(made.iter().map(|(item, _)| item.step_by_copy()));
        } else {
            let delete = |(item, saved)| self.delete_copied(item, saved);
            report.run(made, |(item, _)| item.step_by_copy(), delete, count_one).await;
        }
    }

    async fn copy_and_delete(&self, item: Item) -> Result<Option<Saved>> {
        let saved = self.copy(&item).await?;
        self.delete_copied(item, saved).await
    }

    async fn copy(&self, item: &Item) -> Result<Option<Saved>> {
        let from = self.source.address(&item.file.path);
        let to = self.destination.address(&item.to);
        let condition = Condition::Version(item.replaces);
        match self.destination.save_copy(&self.source, &item.file, &item.to, condition).await {
            Err(error) if matches!(error.kind(), ErrorKind::Unavailable | ErrorKind::OutcomeUnknown) => Err(
                error.without_ticket(),
            )
            .about(format!("{from} was not moved, though its copy may reach {to}; run the command again")),
            result => result.about(to),
        }
    }

    async fn delete_copied(&self, item: Item, saved: Option<Saved>) -> Result<Option<Saved>> {
        let from = self.source.address(&item.file.path);
        let to = self.destination.address(&item.to);
        let deleted = self.source.delete_unless_locked(&item.file.path, item.file.version.number).await;
        deleted.about(format!("{from} was copied to {to}, but its delete is not confirmed"))?;
        Ok(saved)
    }

    async fn delete_marker(&self, marker: Live) -> Result<Option<Saved>> {
        let deleted = self.source.delete(&marker.path, Condition::Version(marker.version.number)).await;
        deleted.map(Some).about(self.source.address(&marker.path))
    }
}

impl Item {
    fn step_by_move(&self) -> Step {
        Step::new(&self.to, Action::Move(self.file.path.clone()), self.file.content.size)
    }

    fn step_by_copy(&self) -> Step {
        Step::new(&self.to, Action::CopyAndDelete(self.file.path.clone()), self.file.content.size)
    }

    fn as_save(&self) -> Write<'_> {
        Write { path: &self.to, replaces: self.replaced, saves: Some(&self.file.version) }
    }

    fn as_delete(&self, project: ProjectId) -> Write<'_> {
        let Live { path, version, .. } = &self.file;
        Write { path, replaces: Some(Charge::of(project, path, version)), saves: None }
    }

    fn as_move(&self) -> Move {
        Move {
            from: self.file.path.clone(),
            version: self.file.version.number,
            content: self.file.content,
            to: self.to.clone(),
            replaces: self.replaces,
            path_tag: None,
        }
    }
}

fn delete_of(marker: &Live) -> Step {
    Step::new(&marker.path, Action::Delete, 0)
}
