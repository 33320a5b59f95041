//! A plain copy of many files. It compares nothing, but is one [pass](crate::pass) as a sync is, and keeps
//! [databases](crate::database) whole.

use std::cell::RefCell;
use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Attributes, Earlier, Error, Kind, Pick, Recency, User};
use keel_proof::content::Content;
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::{Condition, Key, Metadata, RequestId, Version};

use crate::database::{
    Format, LeftOut, LocalPart, Part, Reading, endings, has_whole_pages, is_taken_for_adder, log_endings,
    save_together, write_together,
};
use crate::download::download_in_turn;
use crate::order::{Commit, Finish, Moment, Place, sequence};
use crate::pass::{self, Changes, InSteps, Pass, Replaces, Worker};
use crate::turns::{Need, Turn, Waits};
use crate::upload::Ready;
use crate::{
    Conflict, Done, Entry, Expect, LinkRule, LocalChange, LocalEntry, LocalPath, Remote, Source, Stored,
};

const AT_ONCE: usize = 64;

pub enum Transfer {
    Upload(Source, Remote, Condition),
    Download(Stored, LocalPath),
}

pub struct Copier<'a> {
    pub user: &'a User,
    /// They are added to those that the source gives a file.
    pub labels: &'a Metadata,
    pub links: &'a LinkRule,
    /// Whether the user has not asked for this path of a source in Keel.
    pub is_left_out: &'a dyn Fn(&str) -> bool,
    /// Called as each transfer's bytes have moved.
    pub on_job: &'a dyn Fn(),
    /// Called before anything is saved, if the copy does not appear in Keel at once.
    pub on_steps: &'a dyn Fn(InSteps),
}

/// Which files of a folder hold the others back, if they are not copied.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Holding {
    All,
    /// All but those that the destination has already.
    Absent,
    /// None, and each is saved as soon as it can be.
    None,
}

/// A transfer, with its logs if it is a database's.
pub struct Job {
    transfer: Transfer,
    logs: Option<Box<Logs>>,
}

struct Logs {
    database: Entry,
    copied: Vec<Transfer>,
    /// The endings of those that only the destination has.
    old: Vec<&'static str>,
    /// If so, they are emptied and not deleted.
    may_only_add: bool,
}

/// Whether a log is there.
struct Found {
    is_there: bool,
    may_only_add: bool,
}

impl Transfer {
    pub fn size(&self) -> u64 {
        match self {
            Self::Upload(source, ..) => source.size(),
            Self::Download(file, _) => file.content.size,
        }
    }

    fn destination(&self) -> String {
        match self {
            Self::Upload(_, to, _) => to.address.path.clone(),
            Self::Download(_, path) => path.to_path().to_string_lossy().into(),
        }
    }

    fn entry(&self) -> Result<Option<Entry>> {
        Ok(match self {
            Self::Upload(Source::Local(file) | Source::Growing(file), ..) => Some(Entry::Local(file.clone())),
            Self::Upload(Source::Keel(file), ..) | Self::Download(file, _) => Some(Entry::Keel(file.clone())),
            Self::Upload(Source::Typed { path, size: Some(_) }, ..) => {
                let file = LocalEntry::at(&LocalPath::typed(&path.canonicalize()?)?)?;
                file.map(|file| Entry::Local(LocalEntry { left_out_logs: LeftOut::of(|_| true), ..file }))
            }
            Self::Upload(..) => None,
        })
    }

    fn kind(&self) -> Kind {
        match self {
            Self::Upload(Source::Local(file) | Source::Growing(file), ..) => file.attributes.kind,
            Self::Upload(Source::Keel(file), ..) | Self::Download(file, _) => file.attributes().kind,
            Self::Upload(..) => Kind::File,
        }
    }
}

impl Copier<'_> {
    async fn copy_each(&self, transfers: Vec<Transfer>, mut take: impl FnMut(Result<Done>)) -> usize {
        let jobs = self.jobs(transfers, &mut take).await;
        let (links, others): (Vec<_>, Vec<_>) = jobs.into_iter().partition(|job| self.comes_last(job));
        let mut given_up = 0;
        for jobs in [others, links] {
            let jobs = Vec::from_iter(jobs.into_iter().map(|job| job.at(Place::Free, Holding::None)));
            given_up += if given_up == 0 { self.run(&jobs, &mut take).await } else { jobs.len() };
        }
        given_up
    }

    /// `take` gets each result. Returns how many were never begun.
    pub async fn copy(
        &self,
        transfers: Vec<Transfer>,
        holding: Holding,
        mut take: impl FnMut(Result<Done>),
    ) -> usize {
        if holding == Holding::None {
            return self.copy_each(transfers, take).await;
        }
        let mut has_failed = false;
        let mut take_failure = |failure| {
            has_failed = true;
            take(failure);
        };
        let jobs = self.jobs(transfers, &mut take_failure).await;
        let count = jobs.len();
        let jobs = if has_failed { Err(Waits.into()) } else { self.in_order(jobs).await };
        match jobs {
            Ok(jobs) => {
                let jobs = jobs.into_iter().enumerate().map(|(at, job)| job.at(Place::InLine(at), holding));
                self.run(&Vec::from_iter(jobs), take).await
            }
            Err(_) if count == 0 => 0,
            Err(error) => {
                take(Err(error));
                count - 1
            }
        }
    }

    /// They are in the order of their names.
    async fn jobs(&self, transfers: Vec<Transfer>, take: &mut impl FnMut(Result<Done>)) -> Vec<Job> {
        let mut transfers = BTreeMap::from_iter(transfers.into_iter().map(|it| (it.destination(), it)));
        let all = &transfers;
        let paged = all.iter().filter(|(_, it)| it.kind() == Kind::File && has_whole_pages(it.size()));
        let looks =
            stream::iter(paged).map(async |(name, it)| (name.clone(), self.logs_of(name, it, all).await));
        let mut found = BTreeMap::from_iter(looks.buffer_unordered(AT_ONCE).collect::<Vec<_>>().await);
        let mut jobs = Vec::new();
        while let Some((name, transfer)) = transfers.pop_first() {
            let Some(logs) = found.remove(&name).and_then(Result::transpose) else {
                jobs.push(Job { transfer, logs: None });
                continue;
            };
            let copied = Vec::from_iter(endings().filter_map(|it| transfers.remove(&format!("{name}{it}"))));
            match logs {
                Ok(logs) => jobs.push(Job { transfer, logs: Some(Box::new(Logs { copied, ..logs })) }),
                Err(error) => take(Err(error.context(keel::printable(&name)))),
            }
        }
        jobs
    }

    /// `None` unless this is a database with a log to copy or to delete. The caller fills in those to copy.
    async fn logs_of(
        &self,
        name: &str,
        transfer: &Transfer,
        all: &BTreeMap<String, Transfer>,
    ) -> Result<Option<Logs>> {
        let is_copied = |ending: &str| all.get(&format!("{name}{ending}")).map(Transfer::kind);
        if endings().filter_map(is_copied).any(|kind| kind != Kind::File) {
            return Ok(None);
        }
        let copies_any = endings().any(|ending| is_copied(ending).is_some());
        if let Transfer::Download(_, path) = transfer
            && !copies_any
            && !endings().any(|ending| path.with_ending(ending).is_taken())
        {
            return Ok(None);
        }
        let Some(database) = transfer.entry()? else { return Ok(None) };
        let Some(format) = Format::of(&database, self.user).await? else { return Ok(None) };
        let mut logs = Logs { database, copied: Vec::new(), old: Vec::new(), may_only_add: false };
        for ending in format.endings().filter(|ending| is_copied(ending).is_none()) {
            let is_there = match transfer {
                Transfer::Upload(_, to, _) => {
                    let found = self.look_for_log(to, ending).await?;
                    logs.may_only_add |= found.may_only_add;
                    found.is_there
                }
                Transfer::Download(_, path) => path.with_ending(ending).is_taken(),
            };
            if is_there && !self.leaves_log_out(transfer, &logs.database, ending).await? {
                logs.old.push(ending);
            }
        }
        Ok((copies_any || !logs.old.is_empty()).then_some(logs))
    }

    /// Whether the source has this log, and the user has left it out, perhaps for another command to copy. ⚠ Any other that
    /// the listing lacks has come since, and says nothing of the destination's. Nor does a reader's empty one.
    async fn leaves_log_out(&self, transfer: &Transfer, database: &Entry, ending: &str) -> Result<bool> {
        match database {
            Entry::Local(file) => Ok(file.left_out_logs.has(ending)
                && LocalEntry::at(&file.path.with_ending(ending))?.is_some_and(|log| log.size() > 0)),
            Entry::Keel(file) if (self.is_left_out)(&format!("{}{ending}", file.key.path)) => {
                // The log must be of the state that is copied, which may be a snapshot, a time or an old version.
                let reader = self.user.reader_of(file.key.project, &file.address.project).await?;
                let latest = reader.stat(&file.key, Pick::Latest, Recency::Fresh).await?.value;
                let Some(latest) = latest else { return Ok(false) };
                if latest.number == file.number {
                    return Ok(self.has(&reader, file.key.clone(), ending).await? == Some(true));
                }
                let key = Key::new(file.key.project, format!("{}{ending}", file.key.path));
                let logs = Box::pin(logs_beside(&reader, file, &latest, &key)).await?;
                Box::pin(self.has_log_among(&key, &logs, transfer, ending)).await
            }
            Entry::Keel(_) | Entry::Implied => Ok(false),
        }
    }

    /// Whether the destination's log has the bytes of one of these, which are the source's under `key`.
    async fn has_log_among(
        &self,
        key: &Key,
        logs: &[Content],
        transfer: &Transfer,
        ending: &str,
    ) -> Result<bool> {
        match transfer {
            Transfer::Download(_, path) => {
                for log in logs {
                    if self.user.matches_file(key, *log, &path.with_ending(ending).to_path()).await? {
                        return Ok(true);
                    }
                }
            }
            Transfer::Upload(_, to, _) => {
                let to = log_of(to, ending).key();
                let there = match self.user.before_update().stat(&to, Pick::Latest, Recency::Fresh).await {
                    Err(Error::Denied) => None,
                    latest => latest?.value.and_then(|it| it.content),
                };
                let Some(there) = there else { return Ok(false) };
                for log in logs {
                    if self.user.have_same_bytes((key, *log), (&to, there)).await? {
                        return Ok(true);
                    }
                }
            }
        }
        Ok(false)
    }

    /// A stream may be a database, and brings no log.
    async fn require_no_log(&self, to: &Remote) -> Result<()> {
        for ending in log_endings() {
            let log = || Conflict::OldLog(format!("{}{ending}", to.address));
            ensure!(!self.look_for_log(to, ending).await?.is_there, log());
        }
        Ok(())
    }

    async fn look_for_log(&self, database: &Remote, ending: &str) -> Result<Found> {
        if let Some(is_there) = self.has(&self.user.before_update(), database.key(), ending).await? {
            return Ok(Found { is_there, may_only_add: false });
        }
        let is_there = Box::pin(is_taken_for_adder(self.user, &log_of(database, ending))).await?;
        Ok(Found { is_there, may_only_add: true })
    }

    /// `None` if the user may not read that name.
    async fn has(&self, user: &User, mut key: Key, ending: &str) -> Result<Option<bool>> {
        key.path.push_str(ending);
        match user.stat(&key, Pick::Latest, Recency::Fresh).await {
            Err(Error::Denied) => Ok(None),
            Err(Error::Invalid(_)) => Ok(Some(false)),
            latest => Ok(Some(latest?.value.is_some_and(|version| version.content.is_some()))),
        }
    }

    async fn in_order(&self, jobs: Vec<Job>) -> Result<Vec<Job>> {
        let moments = stream::iter(&jobs).map(|job| self.moment_of(job));
        let moments: Vec<_> = moments.buffered(AT_ONCE).try_collect().await?;
        let names = Vec::from_iter(jobs.iter().map(|job| job.transfer.destination()));
        let order = sequence(names.iter().map(String::as_str).zip(moments));
        let mut jobs = Vec::from_iter(jobs.into_iter().map(Some));
        let mut ordered = Vec::from_iter(order.into_iter().filter_map(|at| jobs[at].take()));
        ordered.extend(jobs.into_iter().flatten());
        ordered.sort_by_key(|job| self.comes_last(job));
        Ok(ordered)
    }

    /// Other authors' links do, as their rule needs.
    fn comes_last(&self, job: &Job) -> bool {
        matches!(&job.transfer, Transfer::Download(file, _) if file.is_anothers_link(self.user))
    }

    async fn moment_of(&self, job: &Job) -> Result<Option<Moment>> {
        let mut last = None;
        for transfer in job.logs.iter().flat_map(|logs| &logs.copied).chain([&job.transfer]) {
            last = last.max(match transfer {
                Transfer::Upload(Source::Local(file), ..) => Some(Moment::Local(Finish::of(file))),
                Transfer::Upload(Source::Keel(file), ..) | Transfer::Download(file, _) => {
                    Some(Moment::Keel(Commit::of_bytes(file, None, self.user).await?))
                }
                Transfer::Upload(..) => None,
            });
        }
        Ok(last)
    }

    async fn run(&self, jobs: &[pass::Job<Job>], mut take: impl FnMut(Result<Done>)) -> usize {
        let pass = Pass {
            user: self.user,
            worker: self,
            line: &RefCell::default(),
            on_job: self.on_job,
            on_steps: self.on_steps,
        };
        let mut waiting = 0_usize;
        let given_up = pass
            .run(jobs, |result| match result {
                Ok(done) => done.into_iter().for_each(|(done, ())| take(Ok(done))),
                Err(error) if error.is::<Waits>() => waiting += 1,
                Err(error) => take(Err(error)),
            })
            .await;
        if waiting > 0 {
            take(Err(Waits.into()));
        }
        given_up + waiting.saturating_sub(1)
    }

    async fn read_file(&self, source: &Source, to: &Remote) -> Result<Vec<Ready>> {
        let ready = Ready::of(self.user, source, to, self.labels, Attributes::bare(Kind::File)).await?;
        if source.size() == u64::MAX && has_whole_pages(ready.size()) {
            Box::pin(self.require_no_log(to)).await?;
        }
        Ok(vec![ready.guarded_against_logs(self.user)])
    }

    /// The database comes first, and the logs in their order.
    async fn read_database(&self, database: &Transfer, logs: &Logs) -> Result<Vec<Ready>> {
        let mut reading = logs.database.local().map(|file| Reading::new(file.clone(), Vec::new()));
        let mut parts = Vec::new();
        for transfer in [database].into_iter().chain(&logs.copied) {
            let Transfer::Upload(source, to, _) = transfer else { continue };
            let listed = transfer.entry()?;
            let ready =
                Ready::of_part(self.user, source, to, self.labels, Attributes::bare(Kind::File)).await?;
            if let (Some(reading), Some(Entry::Local(listed))) = (&mut reading, listed) {
                reading.add(&listed, &ready);
            }
            parts.push(ready);
        }
        let Some(reading) = reading else { return Ok(parts) };
        let mut absent = reading.require_one_state(self.user).await?;
        let path = database.destination();
        let is_copied =
            |ending| logs.copied.iter().any(|it| it.destination().strip_prefix(&path) == Some(ending));
        absent.retain(|ending| !is_copied(ending) && !logs.old.contains(ending));
        parts[0].guard(self.user, absent.iter().map(|it| (format!("{path}{it}"), Condition::Absent)));
        Ok(parts)
    }

    async fn run_one(&self, Job { transfer, logs }: &Job, read: &[Ready], turn: &Turn) -> Result<Vec<Done>> {
        match (transfer, logs) {
            (Transfer::Upload(_, to, condition), None) => {
                let saved = read[0].save(self.user, *condition, turn, |_| async { Ok(()) }).await;
                Ok(vec![read[0].copied(saved.with_context(|| to.address.to_string())?).done])
            }
            (Transfer::Download(file, path), None) => {
                let expect = async { Ok(Expect::Anything) };
                Ok(vec![
                    download_in_turn(self.user, file, path.clone(), expect, self.links, turn).await?.done,
                ])
            }
            (Transfer::Upload(_, to, _), Some(logs)) => {
                let saved = Box::pin(self.save_database(transfer, to, logs, read, turn)).await;
                saved.with_context(|| to.address.to_string())
            }
            (Transfer::Download(file, path), Some(logs)) => {
                Box::pin(self.write_database(file.clone(), path.clone(), logs, turn)).await
            }
        }
    }

    async fn save_database(
        &self,
        first: &Transfer,
        database: &Remote,
        logs: &Logs,
        read: &[Ready],
        turn: &Turn,
    ) -> Result<Vec<Done>> {
        let mut parts = Vec::new();
        for (transfer, ready) in [first].into_iter().chain(&logs.copied).zip(read) {
            let Transfer::Upload(_, to, condition) = transfer else { continue };
            parts.push(Part { save: Some(ready.clone()), to: to.clone(), condition: *condition });
        }
        for ending in &logs.old {
            let to = log_of(database, ending);
            let save = if logs.may_only_add { Some(Ready::empty(self.user, &to).await?) } else { None };
            parts.push(Part { to, condition: Condition::Always, save });
        }
        let saved = save_together(self.user, database, &parts, turn, |_| async { Ok(()) }).await?;
        Ok(Vec::from_iter(parts.into_iter().zip(saved).map(|(part, saved)| match part.save {
            Some(ready) => ready.copied(Some(saved)).done,
            None => Done::Deleted(part.to.address, saved),
        })))
    }

    async fn write_database(
        &self,
        file: Stored,
        path: LocalPath,
        logs: &Logs,
        turn: &Turn,
    ) -> Result<Vec<Done>> {
        let part = |path, file| LocalPart { path, expect: Expect::Anything, file };
        let old = Vec::from_iter(logs.old.iter().map(|ending| path.with_ending(ending)));
        let mut parts = Vec::from_iter(old.iter().map(|log| part(log.clone(), None)));
        for transfer in &logs.copied {
            let Transfer::Download(file, path) = transfer else { continue };
            parts.push(part(path.clone(), Some(file.clone())));
        }
        let copies = write_together(self.user, part(path, Some(file)), parts, turn).await?;
        let removed = old.into_iter().map(|log| Done::Local(LocalChange::Deleted, log, Kind::File));
        Ok(Vec::from_iter(copies.into_iter().map(|copy| copy.done).chain(removed)))
    }
}

/// What the `log` has held while this was the database's version, which `latest` has replaced since.
async fn logs_beside(reader: &User, database: &Stored, latest: &Version, log: &Key) -> Result<Vec<Content>> {
    let last = match reader.stat(log, Pick::Latest, Recency::Fresh).await {
        Err(Error::Denied | Error::Invalid(_)) => None,
        last => last?.value,
    };
    let Some(last) = last else { return Ok(Vec::new()) };
    let mut later = Vec::<Version>::new();
    while later.last().is_none_or(|oldest| oldest.time > database.time) {
        let before = later.last().map(|oldest| oldest.number);
        let page = reader.history(log, before, PAGE_ITEMS, Recency::Fresh).await?.value;
        if page.is_empty() {
            break;
        }
        later.extend(page);
    }
    let mut logs = Vec::new();
    if let Earlier::Live(first) = reader.file_at(log, &last, database.time).await? {
        logs.extend(first.content);
    }
    for version in later.iter().rev().filter(|it| it.time > database.time) {
        match reader.file_at(&database.key, latest, version.time).await? {
            Earlier::Live(then) if then.number == database.number => logs.extend(version.content),
            _ => break,
        }
    }
    Ok(logs)
}

fn log_of(database: &Remote, ending: &str) -> Remote {
    Remote { address: database.address.with_path(format!("{}{ending}", database.address.path)), ..*database }
}

impl Job {
    fn at(self, place: Place, holding: Holding) -> pass::Job<Self> {
        let is_file = self.transfer.kind() == Kind::File;
        let need = match holding {
            Holding::All if is_file => Need::Always,
            Holding::Absent if is_file => Need::UnlessThere,
            _ => Need::None,
        };
        let (to, condition) = match &self.transfer {
            Transfer::Upload(_, to, condition) => (Some(to.clone()), *condition),
            Transfer::Download(..) => (None, Condition::Absent),
        };
        let replaces = match (self.transfer.kind(), condition) {
            (Kind::File, Condition::Always | Condition::Version(_)) => Replaces::Bytes,
            (Kind::Folder, Condition::Always) => Replaces::AnyMarker,
            _ => Replaces::NoBytes,
        };
        let is_one_request = self.logs.is_none();
        pass::Job { place, size: self.transfer.size(), to, replaces, is_one_request, need, task: self }
    }
}

impl Worker for Copier<'_> {
    type Task = Job;
    type Note = ();

    async fn read(&self, job: &Job) -> Result<Vec<Ready>> {
        let Transfer::Upload(source, to, _) = &job.transfer else { return Ok(Vec::new()) };
        let read = match &job.logs {
            Some(logs) => Box::pin(self.read_database(&job.transfer, logs)).await,
            None => self.read_file(source, to).await,
        };
        read.with_context(|| to.address.to_string())
    }

    async fn work(&self, job: &Job, read: &[Ready], turn: &Turn) -> Result<Changes<()>> {
        Ok(Vec::from_iter(self.run_one(job, read, turn).await?.into_iter().map(|done| (done, ()))))
    }

    async fn note_request(&self, _: &[&Job], _: RequestId) -> Result<(), Error> {
        Ok(())
    }
}
