//! A real cluster as a volume's [`Remote`].

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use keel::exact::lease::{LeaseChange, LeaseKind, Want};
use keel::exact::{
    Content, Exact, Guard, MOUNT_LABEL as LABEL, News, Part, Renaming, RequestKey, Round, Upload,
};
use keel::raw::PLACE_LABEL;
use keel::{Attributes, Entry, ErrorKind, Project, Timestamp, Version, VersionNumber};
use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};
use tokio::io::AsyncRead;
use tokio_util::io::StreamReader;

use crate::journal::{Attempt, Contents, Source, Token, UnderLease};
use crate::remote::{Holder, Item, Label, LeaseName, Reader, Remote, Request, Save, Stored, Turn, Uploaded};
use crate::{Error, Result};

/// A changed file of up to this size is uploaded whole, which takes fewer round trips. Of a larger one, only the blocks
/// that were written to are.
const WHOLE_BYTES: u64 = 8 << 20;
const BLOCK_BYTES: u64 = 2 << 20;
const PIECE_BYTES: u64 = 1 << 20;

/// Past this many changes in one round, it is quicker to read again the names that are used.
const MOST_CHANGES: usize = 4000;

/// A fetch takes half a minute to give up, and the kernel repeats it. So after this long it asks whether there is any hope.
const SLOW_READ: Duration = Duration::from_secs(3);

const MARKERS_AT_ONCE: usize = 128;

pub struct Cluster {
    pub project: Project,
    pub exact: Exact,
    pub top: String,
    pub is_writable: bool,
    pub is_recovered: Arc<AtomicBool>,
    pub last_place: AtomicU64,
    pub holder: Option<Holder>,
    pub last_serial: AtomicU64,
}

impl Cluster {
    /// Saves leave in their order. The clock keeps the numbers rising from one mount to the next.
    fn next_place(&self) -> u64 {
        let micros = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        self.last_place.fetch_max(micros, Relaxed);
        self.last_place.fetch_add(1, Relaxed)
    }

    /// The next mount at this folder has the same holder only if the machine has not been restarted, and so the same clock.
    fn next_serial(&self) -> u64 {
        self.last_serial.fetch_max(self.now().as_micros() as u64, Relaxed);
        self.last_serial.fetch_add(1, Relaxed)
    }

    /// If an update of this path rests on a lease: the calls of that lease's holder, and the guards.
    async fn under(&self, lease: Option<UnderLease>, path: &str) -> Result<(Option<Exact>, Vec<Guard>)> {
        let Some(lease) = lease else { return Ok((None, Vec::new())) };
        if self.exact.share_a_ring(path, &lease.path) {
            let as_holder = Exact::new(self.project.clone()).as_holder(lease.holder);
            return Ok((Some(as_holder), vec![Guard::Leased(lease.path)]));
        }
        // A split lies between a database and its log. A renewal keeps rivals out for the next minute.
        self.change_lease(&LeaseName::exclusive(&lease.path), lease.holder, Want::Renew).await?;
        Ok((None, Vec::new()))
    }

    fn stored(&self, path: &str, version: &Version) -> Option<Stored> {
        let (attributes, is_own) = (Attributes::of_version(path, version), self.exact.is_own(version));
        Some(Stored {
            number: version.number,
            content: version.content?,
            attributes,
            time: version.time.into(),
            is_own,
            is_lost: false,
        })
    }

    fn item(&self, Entry { path, version, .. }: Entry) -> Item {
        Item { stored: version.and_then(|version| self.stored(&path, &version)), path }
    }

    /// Tools compare a file's size and time, so one whose bytes are lost shows no time of its own. It stays listed, since
    /// a sync from the mount could otherwise delete the last copy.
    async fn shown(&self, entries: Vec<Entry>) -> Vec<Item> {
        let lost = if self.is_writable { self.exact.lost_among(&entries).await } else { Vec::new() };
        let mut items = Vec::from_iter(entries.into_iter().map(|entry| self.item(entry)));
        for index in lost {
            if let Some(stored) = &mut items[index].stored {
                (stored.is_lost, stored.attributes.modified) =
                    (true, Some(Timestamp { seconds: 0, nanos: 0 }));
            }
        }
        items
    }

    async fn uploaded(&self, path: &str, contents: &Contents, uploaded: Option<Uploaded>) -> Result<Upload> {
        if let Some(uploaded) = uploaded {
            return Ok(Arc::unwrap_or_clone(uploaded.downcast().expect("`upload` or `prepare` made it")));
        }
        let (reader, failure) = (contents.source().map(|source| self.open(source)), OnceLock::new());
        let bytes = |range| bytes_of(contents, reader.as_ref(), range, &failure);
        let parts = parts_of(contents.written(), contents.size());
        let upload = match contents.source() {
            Some(source) if contents.unchanged().is_some() => {
                self.exact.reuse(&source.path, source.content, path).await
            }
            Some(source) if contents.size() > WHOLE_BYTES && !matches!(parts[..], [Part::New(_)]) => {
                let parts = Vec::from_iter(parts.into_iter().map(|part| match part {
                    Part::Kept(range) => Part::Kept(range),
                    Part::New(range) => Part::New(bytes(range)),
                }));
                self.exact.splice(&source.path, source.content, parts, path).await
            }
            _ => self.exact.upload(path, bytes(0..contents.size())).await,
        };
        upload.map_err(|error| failure.get().cloned().unwrap_or_else(|| error.into()))
    }
}

#[async_trait]
impl Remote for Cluster {
    fn now(&self) -> Duration {
        clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
    }

    async fn round(&self) -> Result<Round> {
        let round =
            if self.project.is_read_only() { Round::default() } else { self.exact.round(&self.top).await? };
        self.is_recovered.fetch_or(round.is_recovered, Relaxed);
        Ok(round)
    }

    fn seen(&self) -> Result<u64> {
        Ok(self.exact.seen()?)
    }

    async fn changes(&self) -> Option<Vec<News>> {
        self.exact.changes(&self.top, MOST_CHANGES).await
    }

    async fn find(&self, path: &str) -> Result<Option<Item>> {
        let entry = or_none(self.project.stat(path).await)?;
        Ok(self.shown(Vec::from_iter(entry)).await.pop())
    }

    async fn list(&self, folder: &str, most: usize) -> Result<Option<Vec<Item>>> {
        let Some(entries) = self.exact.list(folder, most).await? else { return Ok(None) };
        let (files, folders): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|entry| entry.version.is_some());
        // A listing names a folder without its marker. One that has gone since stays, or it would be under neither name.
        let folders = stream::iter(folders).map(|folder| async move {
            Ok::<_, Error>(self.find(&folder.path).await?.unwrap_or_else(|| self.item(folder)))
        });
        let folders: Vec<_> = folders.buffer_unordered(MARKERS_AT_ONCE).try_collect().await?;
        Ok(Some(self.shown(files).await.into_iter().chain(folders).collect()))
    }

    async fn walk(&self, folder: &str) -> Result<Vec<(String, Stored)>> {
        let entries = or_none(self.project.walk(folder).collect().await)?.unwrap_or_default();
        let items =
            self.find(folder).await?.into_iter().chain(entries.into_iter().map(|entry| self.item(entry)));
        Ok(Vec::from_iter(items.filter_map(|item| Some((item.path, item.stored?)))))
    }

    async fn latest(&self, path: &str) -> Result<(VersionNumber, bool)> {
        Ok(self.exact.latest(path).await?)
    }

    async fn labelled(&self, path: &str, token: Token) -> Result<Vec<(Label, Stored)>> {
        let versions = or_none(self.project.history(path).await)?.into_iter().flatten();
        Ok(Vec::from_iter(versions.filter_map(|version| {
            let label = parse_label(version.metadata.get(LABEL)?).filter(|label| label.token == token)?;
            Some((label, self.stored(path, &version)?))
        })))
    }

    fn open(&self, source: &Source) -> Arc<dyn Reader> {
        Arc::new(OpenSource {
            reader: self.exact.reader(&source.path, source.content),
            source: source.clone(),
            project: self.project.clone(),
            is_recovered: self.is_recovered.clone(),
        })
    }

    async fn upload(&self, path: &str, pieces: BoxStream<'static, Result<Bytes>>) -> Result<Uploaded> {
        Ok(Arc::new(self.exact.upload(path, StreamReader::new(pieces.map_err(io::Error::other))).await?))
    }

    async fn prepare(&self, path: &str, contents: &Contents, uploaded: Option<Uploaded>) -> Result<Uploaded> {
        let upload = self.uploaded(path, contents, uploaded).await?;
        Ok(Arc::new(self.exact.store(path, upload).await?))
    }

    fn can_follow(&self, earlier: &str, later: &str) -> bool {
        self.exact.can_follow(earlier, later)
    }

    async fn save(&self, save: Save<'_>, turn: Turn<'_>) -> Result<(VersionNumber, Content)> {
        let upload = self.uploaded(save.path, save.contents, save.uploaded).await?;
        let mut labels = save.attributes.to_labels();
        labels.extend(save.label.map(|label| (LABEL.into(), label_text(label).into_bytes().into())));
        labels.insert(PLACE_LABEL.into(), self.next_place().to_string().into_bytes().into());
        let (as_holder, mut guards) = self.under(save.lease, save.path).await?;
        if save.is_exclusive && self.exact.can_save_unleased(save.path) {
            guards.push(Guard::Unleased(save.path.into()));
        }
        let exact = as_holder.as_ref().unwrap_or(&self.exact);
        Ok(exact
            .commit_in_turn(save.path, upload.provided(guards), save.replaces, labels, in_keel(turn))
            .await?)
    }

    async fn remove(
        &self,
        path: &str,
        version: VersionNumber,
        lease: Option<UnderLease>,
        turn: Turn<'_>,
    ) -> Result<()> {
        let (as_holder, guards) = self.under(lease, path).await?;
        let exact = as_holder.as_ref().unwrap_or(&self.exact);
        Ok(exact.remove_in_turn(path, version, guards, in_keel(turn)).await?)
    }

    fn is_in_one_ring(&self) -> bool {
        self.exact.is_in_one_ring(&self.top)
    }

    async fn require_unshared(&self, folder: &str) -> Result<()> {
        self.project.require_unshared(folder).await.map_err(|error| match Error::from(error) {
            Error::Refused(Errno::ACCESS, why) => Error::Refused(Errno::BUSY, why),
            error => error,
        })
    }

    async fn others_lease(&self, path: &str) -> Result<Option<LeaseKind>> {
        Ok(self.exact.others_lease(path, self.holder).await?)
    }

    async fn change_lease(&self, name: &LeaseName, holder: Holder, want: Want) -> Result<()> {
        let LeaseName { path, kind } = name.clone();
        if !self.exact.can_guard(&path, &[]) {
            let why = "locks and folders' renames need the cluster's upgrade, which is not finished";
            return Err(Error::Refused(Errno::NOLCK, why.into()));
        }
        match self
            .exact
            .change_lease(LeaseChange { path, kind, holder, serial: self.next_serial(), want })
            .await
        {
            Ok(()) => Ok(()),
            Err(error) => Err(match Error::from(error) {
                Error::Conflict => Error::Unavailable("another mount has this one's name".into()),
                error => error,
            }),
        }
    }

    async fn copy(&self, file: &Renaming, replaces: VersionNumber, label: Label) -> Result<()> {
        let labels = [(LABEL.into(), label_text(label).into_bytes().into())].into();
        Ok(self.exact.commit(&file.to, self.exact.copy(file).await?, replaces, labels).await.map(drop)?)
    }

    fn moved_together(&self, files: &[Renaming]) -> Result<usize> {
        if !files.iter().all(|file| self.exact.share_a_ring(&file.from, &file.to)) {
            return Err(Errno::XDEV.into());
        }
        Ok(self.exact.moved_together(files)?)
    }

    async fn rename(&self, files: &[Renaming], guards: &[Guard]) -> Result<Vec<VersionNumber>> {
        self.moved_together(files)?;
        Ok(self.exact.rename(files, guards).await?)
    }

    /// A private file's move needs a tag, which is made from the stored version.
    fn content_to_move(&self, uploaded: &Uploaded) -> Option<Content> {
        uploaded.downcast_ref().filter(|_| !self.project.is_private()).map(Upload::content)
    }

    fn can_guard(&self, path: &str, guards: &[Guard]) -> bool {
        self.exact.can_guard(path, guards)
    }

    async fn rename_provided(
        &self,
        files: &[Renaming],
        guards: &[Guard],
        after: Option<Request>,
    ) -> Result<Vec<VersionNumber>> {
        match self.exact.rename_provided(files, guards.into(), request_in_keel(after)).await {
            // The ring has split, and may only have lost what a guard names.
            Err(error) if error.kind() == ErrorKind::CrossesRings => Err(Error::Conflict),
            moved => Ok(moved?),
        }
    }
}

struct OpenSource {
    reader: keel::Reader,
    source: Source,
    project: Project,
    is_recovered: Arc<AtomicBool>,
}

impl OpenSource {
    async fn is_dropped(&self) -> bool {
        let has_it = |version: &Version| version.content == Some(self.source.content);
        self.is_recovered.load(Relaxed)
            && or_none(Box::pin(self.project.history(&self.source.path)).await)
                .is_ok_and(|versions| !versions.iter().flatten().any(has_it))
    }
}

#[async_trait]
impl Reader for OpenSource {
    async fn read(&self, range: Range<u64>) -> Result<Bytes> {
        let is_hopeless = async {
            tokio::time::sleep(SLOW_READ).await;
            self.is_dropped().await
        };
        let answer = tokio::select! {
            biased;
            answer = self.reader.read_at(range.start, (range.end - range.start) as usize) => Some(answer),
            true = is_hopeless => None,
        };
        let why = "the version that was opened is gone, as after a recovery that dropped it; once you have unmounted, \
                   `keel pending --copy-to` gives what was written since";
        match answer {
            Some(Ok(bytes)) => Ok(bytes),
            Some(Err(error)) if error.kind() == ErrorKind::Unavailable || !self.is_dropped().await => {
                Err(error.into())
            }
            _ => Err(Error::Refused(Errno::IO, why.into())),
        }
    }
}

fn in_keel(Turn { after, on_sent }: Turn<'_>) -> keel::exact::Turn<impl FnOnce(RequestKey)> {
    keel::exact::Turn { after: request_in_keel(after), on_sent: move |request| on_sent(Arc::new(request)) }
}

fn request_in_keel(request: Option<Request>) -> Option<RequestKey> {
    request.map(|request| *request.downcast_ref().expect("`on_sent` was given it"))
}

fn or_none<T>(result: keel::Result<T>) -> keel::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn label_text(Label { token, attempt, replaces }: Label) -> String {
    let numbers = [token.0, attempt.run, attempt.revision].into_iter().chain(replaces.map(|it| it.0));
    Vec::from_iter(numbers.map(|number| format!("{number:x}"))).join("-")
}

fn parse_label(bytes: &[u8]) -> Option<Label> {
    let mut numbers =
        str::from_utf8(bytes).ok()?.split('-').map(|digits| u64::from_str_radix(digits, 16).ok());
    let (token, run, revision) = (Token(numbers.next()??), numbers.next()??, numbers.next()??);
    Some(Label {
        token,
        attempt: Attempt { revision, run },
        replaces: numbers.next().flatten().map(VersionNumber),
    })
}

/// The library takes any error of a source for a fault of this machine, even an outage. So it is also put in `failure`.
fn bytes_of<'a>(
    contents: &'a Contents,
    reader: Option<&'a Arc<dyn Reader>>,
    range: Range<u64>,
    failure: &'a OnceLock<Error>,
) -> Box<dyn AsyncRead + Unpin + Send + 'a> {
    let end = range.end;
    let pieces = stream::iter(range.step_by(PIECE_BYTES as usize));
    let pieces = pieces.then(move |start| contents.plan(start..end.min(start + PIECE_BYTES)).read(reader));
    let pieces = pieces.inspect_err(|error| _ = failure.set(error.clone()));
    Box::new(StreamReader::new(pieces.map_err(io::Error::other).boxed()))
}

/// Divides a file into ranges that are kept, and ranges of at least a block that cover all that was written.
fn parts_of(written: impl Iterator<Item = Range<u64>>, size: u64) -> Vec<Part<Range<u64>>> {
    // The last block takes in the rest.
    let last = (size / BLOCK_BYTES).saturating_sub(1) * BLOCK_BYTES;
    let (mut parts, mut covered) = (Vec::new(), 0);
    for range in written {
        let start = (range.start - range.start % BLOCK_BYTES).min(last);
        let end = if range.end > last { size } else { range.end.next_multiple_of(BLOCK_BYTES) };
        if covered < start {
            parts.push(Part::Kept(covered..start));
        }
        match parts.last_mut() {
            Some(Part::New(Range { end: earlier, .. })) => *earlier = end,
            _ => parts.push(Part::New(start..end)),
        }
        covered = end;
    }
    parts.extend((covered < size).then_some(Part::Kept(covered..size)));
    parts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_is_read_with_or_without_the_version_that_it_replaces() {
        for (text, replaces) in [("a-b-c", None), ("a-b-c-d", Some(VersionNumber(13)))] {
            let label = Label { token: Token(10), attempt: Attempt { run: 11, revision: 12 }, replaces };
            assert_eq!((parse_label(text.as_bytes()), &*label_text(label)), (Some(label), text));
        }
    }

    #[test]
    fn the_parts_make_up_the_file_and_keep_nothing_that_was_written() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let mut point = || random.u64(0..12) * BLOCK_BYTES / 2 + random.u64(0..3);
            let size = WHOLE_BYTES + point();
            let mut ends = [(); 6].map(|()| (2 * point()).min(size));
            ends.sort();
            let written =
                Vec::from_iter(ends.chunks(2).map(|two| two[0]..two[1]).filter(|it| !it.is_empty()));
            let mut next = 0;
            for part in parts_of(written.iter().cloned(), size) {
                let (Part::Kept(range) | Part::New(range)) = &part;
                assert_eq!(std::mem::replace(&mut next, range.end), range.start);
                match part {
                    Part::Kept(kept) => {
                        assert!(written.iter().all(|it| it.end <= kept.start || kept.end <= it.start))
                    }
                    Part::New(new) => assert!(new.end - new.start >= BLOCK_BYTES),
                }
            }
            assert_eq!(next, size);
        }
    }
}
