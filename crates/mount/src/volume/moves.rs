//! Moving a saved folder, which may take many requests. The first decides. If it has applied, this mount or the next
//! moves the rest, whatever comes between.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use keel::exact::lease::Want;
use keel::exact::{Guard, Renaming, Round};
use keel::{Kind, VersionNumber};
use rustix::io::Errno;

use super::Volume;
use super::names::RACES;
use crate::journal::{Attempt, Contents, Event, Move, MovingFile, Notice, Source, Token};
use crate::remote::{Holder, Label, LeaseName, Save, Stored, Turn};
use crate::tree::is_within;
use crate::{Error, Result};

const RETRY: Duration = Duration::from_secs(10);
const COPIES_AT_ONCE: usize = 32;
/// About what a new name, its version and a mount's labels count against the quota, apart from the path in both.
const RECORD_BYTES: usize = 512;

/// For each path that Keel has moved, the version that it had, and the one that it has under its new name.
pub type Moved = BTreeMap<String, (VersionNumber, VersionNumber)>;

impl Volume {
    pub(super) async fn move_all(&self, files: Vec<Renaming>) -> Result<Moved> {
        self.move_provided(files, None).await
    }

    /// With guards, even none, it is [one request](crate::remote::Remote::rename_provided).
    pub(super) async fn move_provided(
        &self,
        files: Vec<Renaming>,
        guards: Option<&[Guard]>,
    ) -> Result<Moved> {
        let numbers = match (&files[..], guards) {
            ([], _) => Vec::new(),
            (files, None) => self.remote.rename(files, &[]).await?,
            (files, Some(guards)) => self.remote.rename_provided(files, guards, None).await?,
        };
        Ok(Moved::from_iter(
            files.into_iter().zip(numbers).map(|(file, new)| (file.from, (file.version, new))),
        ))
    }

    /// If this fails with a conflict, nothing has moved. With guards, it must all fit in one request.
    pub(super) async fn move_in_parts(&self, plan: Move, guards: Option<&[Guard]>) -> Result<Moved> {
        let plan = Arc::new(plan);
        let mut first = Vec::from_iter(plan.files.iter().map(|file| renaming(&plan, file)));
        first[0].replaces = Some(plan.replaces);
        let rest = first.split_off(self.remote.moved_together(&first)?);
        if !rest.is_empty() && guards.is_some() {
            return Err(Error::Conflict);
        }
        // Keel would refuse a later request only after the first had applied.
        if !rest.is_empty() {
            let usage = self.usage();
            let cost = |file: &Renaming| {
                (RECORD_BYTES + 2 * file.to.len()) as u64
                    + if usage.drops_old_versions { 0 } else { file.content.size }
            };
            require_room(usage, first.iter().chain(&rest).map(cost).sum())?;
        }
        let (recorded, journal) = (plan.clone(), self.journal.clone());
        super::sync::blocking(move || recorded.record(&journal)).await?;
        let all = match self.move_provided(first, guards).await {
            Ok(first) => match self.move_all(rest).await {
                Ok(rest) => Ok(Moved::from_iter(first.into_iter().chain(rest))),
                Err(Error::Conflict | Error::Posix(Errno::XDEV)) => self.move_the_rest(&plan, true).await,
                error => error,
            },
            Err(error) if matches!(error, Error::Conflict | Error::Leased(_)) || error.is_denial() => {
                plan.end(&self.journal)?;
                return Err(error);
            }
            error => error,
        };
        if all.is_err() || plan.end(&self.journal).is_err() {
            self.state.lock().moves.push(plan);
        }
        all
    }

    /// Ends the moves in, below or above this path that an error or a kill has cut short.
    pub(super) async fn finish_moves(&self, path: &str) -> Result<()> {
        let next = || {
            let meets = |folder: &str| is_within(folder, path) || is_within(path, folder);
            self.state.lock().moves.iter().find(|plan| meets(&plan.from) || meets(&plan.to)).cloned()
        };
        while next().is_some() {
            let _turn = self.finishing.lock().await;
            let Some(plan) = next() else { break };
            let result = self.finish_move(&plan).await;
            let mut state = self.state.lock();
            state.moves.retain(|other| !Arc::ptr_eq(other, &plan));
            // The others come first next time.
            result.inspect_err(|_| state.moves.push(plan))?;
        }
        Ok(())
    }

    /// It never returns.
    pub(super) async fn keep_moving(self: Arc<Self>) {
        loop {
            tokio::time::sleep(RETRY).await;
            // `fsync` and unmounting try too, and give the error.
            _ = self.finish_moves("").await;
        }
    }

    async fn finish_move(&self, plan: &Move) -> Result<()> {
        if self.settle_first_request(plan).await? {
            let names = [plan.from.as_str(), &plan.to];
            // The mount that began it has ended, since this one has its journal.
            if let Some(ended) = plan.holder.map(Holder).filter(|it| Some(*it) != self.settings.holder) {
                for name in names.map(LeaseName::exclusive) {
                    // One that cannot be ended lapses.
                    _ = self.remote.change_lease(&name, ended, Want::End).await;
                }
            }
            let since = self.remote.now();
            let both = loop {
                match self.lease_both(names).await {
                    Err(Error::Leased(rival)) => self.wait_for_rival(rival, since).await?,
                    both => break both?,
                }
            };
            self.use_up_leases(both, self.resume_move(plan)).await?;
        }
        [&plan.from, &plan.to].into_iter().for_each(|name| self.inherit_lease(name));
        Ok(plan.end(&self.journal)?)
    }

    async fn resume_move(&self, plan: &Move) -> Result<()> {
        let is_locked =
            self.state.lock().leased().any(|(_, name)| plan.files.iter().any(|file| file.path == name));
        if is_locked {
            return Err(Error::Refused(Errno::BUSY, "a program has locked a file that would move".into()));
        }
        self.state.lock().bases.follow_part_of_rename(&plan.from, &plan.to);
        let moved = self.move_the_rest(plan, false).await?;
        // What an earlier mount's programs wrote during the move follows its files.
        let (pending, mut events) = (&mut self.state.lock().pending, Vec::new());
        for (path, token) in pending.saves().below(&plan.from) {
            if let Some((entry, (old, new))) = pending.get(token).zip(moved.get(path))
                && (entry.inode.is_none() && entry.sending.is_none() && entry.change.replaces == Some(*old))
            {
                events.push((token, Event::Redirected { path: plan.new_path(path), replaces: Some(*new) }));
            }
        }
        pending.record(events, self.remote.now())
    }

    /// Returns whether it has applied. If not, it never will.
    async fn settle_first_request(&self, plan: &Move) -> Result<bool> {
        let MovingFile { ref path, version, content, attributes } = plan.files[0];
        let new_path = plan.new_path(path);
        self.freshness.reach(self.fresh_need()?).await?;
        if self.remote.latest(path).await?.0 == version {
            // It may still be on its way. This save changes nothing but the version that it needs.
            let contents = &Contents::of(Some(Source { path: path.clone(), content }));
            let save = Save {
                path,
                replaces: version,
                attributes,
                contents,
                uploaded: None,
                label: None,
                lease: None,
                is_exclusive: false,
            };
            match self.remote.save(save, Turn::ANY).await {
                Err(Error::Conflict) => {}
                Err(error) if !error.is_denial() => return Err(error),
                _ => return Ok(false),
            }
        }
        let (latest, is_live) = self.remote.latest(path).await?;
        let arrived = self.remote.find(&new_path).await?.and_then(|item| item.stored);
        Ok(latest != version
            && self.remote.latest(&new_path).await?.0 != plan.replaces
            && (!is_live || arrived.is_some_and(|it| it.attributes == attributes)))
    }

    /// A version that was saved since the move began goes along only if the caller `still_waits`. Later on, it may be
    /// part of a new folder that has the old name.
    async fn move_the_rest(&self, plan: &Move, still_waits: bool) -> Result<Moved> {
        for _ in 0..RACES {
            self.freshness.reach(self.fresh_need()?).await?;
            let old = BTreeMap::from_iter(self.remote.walk(&plan.from).await?);
            let new = BTreeMap::from_iter(self.remote.walk(&plan.to).await?);
            let (mut rest, mut moved, mut left) = (Vec::new(), Moved::new(), Vec::new());
            for file in &plan.files {
                let both = (old.get(&file.path), new.get(&plan.new_path(&file.path)));
                if let (Some(it), Some(_)) = both
                    && let copied = renaming(plan, &moving(file.path.clone(), *it))
                    && self.is_copied(&copied).await?
                {
                    rest.push(copied);
                    continue;
                }
                match both {
                    (Some(it), None) if still_waits || it.number == file.version => {
                        rest.push(renaming(plan, &moving(file.path.clone(), *it)))
                    }
                    (old, Some(new)) if old.is_none_or(|it| it.number != file.version) => {
                        let is_same = new.content == file.content;
                        moved.extend(is_same.then(|| (file.path.clone(), (file.version, new.number))));
                    }
                    (Some(_), _) if file.attributes.kind != Kind::Folder => left.push(&file.path),
                    _ => {}
                }
            }
            if rest.is_empty() {
                // A request that was held up may have applied between the two walks.
                if !left.is_empty() {
                    let still = BTreeMap::from_iter(self.remote.walk(&plan.from).await?);
                    if left.iter().any(|path| !still.contains_key(*path)) {
                        continue;
                    }
                }
                let planned = BTreeSet::from_iter(plan.files.iter().map(|file| &file.path));
                let is_new = |path: &&String| !still_waits && !path.ends_with('/') && !planned.contains(path);
                for path in left.into_iter().chain(old.keys().filter(is_new)) {
                    let to = plan.new_path(path);
                    self.state.lock().failures.add(&to, None, &Error::Conflict);
                    (self.settings.tell)(Notice::NotMoved { path: path.clone(), to });
                }
                return Ok(moved);
            }
            match self.move_all(rest.clone()).await {
                Err(Error::Posix(Errno::XDEV)) => {
                    let moves = stream::iter(rest).map(|file| self.move_across_rings(file));
                    moves.buffer_unordered(COPIES_AT_ONCE).try_collect::<()>().await?
                }
                result => result.map(drop).or_else(Error::unless_conflict)?,
            }
        }
        Err(Error::Unavailable("others keep changing the files of a folder that is being renamed".into()))
    }

    /// For a project that was split between the two names after the move began.
    async fn move_across_rings(&self, file: Renaming) -> Result<()> {
        let steps = async {
            if !self.is_copied(&file).await? {
                let (replaces, false) = self.remote.latest(&file.to).await? else {
                    return Err(Error::Conflict);
                };
                let attempt = Attempt { revision: 0, run: self.run };
                let label = Label { token: token_of_copy(&file), attempt, replaces: Some(replaces) };
                self.remote.copy(&file, replaces, label).await?;
            }
            self.remote.remove(&file.from, file.version, None, Turn::ANY).await
        };
        steps.await.or_else(Error::unless_conflict)
    }

    async fn is_copied(&self, file: &Renaming) -> Result<bool> {
        Ok(self.last_own_save(&file.to, token_of_copy(file)).await?.is_some())
    }
}

pub fn require_room(usage: Round, bytes: u64) -> Result<()> {
    if usage.quota.is_some_and(|quota| bytes > quota.saturating_sub(usage.used_bytes)) {
        return Err(Error::Refused(Errno::DQUOT, "the folder does not fit in the project's quota".into()));
    }
    Ok(())
}

pub fn moving(path: String, Stored { number, content, attributes, .. }: Stored) -> MovingFile {
    MovingFile { path, version: number, content, attributes }
}

fn renaming(plan: &Move, &MovingFile { ref path, version, content, attributes }: &MovingFile) -> Renaming {
    Renaming {
        from: path.clone(),
        version,
        content,
        kind: attributes.kind,
        to: plan.new_path(path),
        replaces: None,
    }
}

fn token_of_copy(file: &Renaming) -> Token {
    Token(crc_fast::crc64_nvme(format!("{} {}", file.version, file.from).as_bytes()))
}
