//! Staging content: putting it on its ring's members, so that a save can name it.
//!
//! Staging changes no file. If it is interrupted, staging the same bytes again sends only what is missing.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::pin::pin;
use std::time::{Duration, Instant};
use std::{fs, io};

use bytes::Bytes;
use futures_util::future::{Either, select};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use keel_proof::call::Action;
use keel_proof::content::{CHUNK_BYTES, CONTENT_BYTES, CommonStart, Content};
use keel_proof::grant::room_of;
use keel_proof::limits::INLINE_BYTES;
use keel_proof::provided::Guard;
use keel_proof::{
    Blob, Condition, Invalid, Key, Ledger, Listed, Metadata, Op, ProjectId, Receipt, Refusal, RequestKey,
    Time,
};
use keel_wire::reply::Declined;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::watch;
use tokio_util::io::InspectReader;

use super::growth::NewIndexes;
use crate::core::{Direction, Done, Flight, Operation, Stored, Transfer};
use crate::driver::Unspread;
use crate::handle::UPDATE_PATIENCE;
use crate::private::encoder::{Builder, Encoder, Outgoing, Roots};
use crate::{
    Error, FailureReport, Lister, Md5, PrivacyError, Recency, ServerError, SignedUpdate, User, WHOLE,
};

/// The rate allowed for when waiting for receipts. A member that fell behind may still have to fetch the whole
/// content.
const BYTES_A_SECOND: u64 = 5_000_000;

/// After this long, an upload checks whether its user may write to the project at all.
const CHECK_RIGHT_AFTER: Duration = Duration::from_secs(2);

/// How long an upload waits to learn its project's quota.
const LEDGER_PATIENCE: Duration = Duration::from_secs(2);

/// How often content is sent again, if the members have lost part of it and its source can be read again.
const RESENDS: usize = 2;

/// Content that is ready to be saved in the project for which it was staged.
#[derive(Clone, Debug)]
pub struct Staged {
    /// The content as readers will see it.
    pub content: Content,
    /// The content as the servers hold it. It differs only in a private project.
    pub(super) stored: Content,
    project: ProjectId,
    /// A file of one chunk is sent with its save, in `bytes`. Larger content is already on the ring, and has
    /// `receipts`.
    bytes: Blob,
    receipts: Vec<Receipt>,
    /// When the staging began, in case the receipts must be renewed.
    began: Time,
    /// Set if the content extends its file's latest version.
    pub(super) start: Option<Box<CommonStart>>,
    /// The request that must have applied before the save does.
    earlier: Option<RequestKey>,
    guards: Vec<Guard>,
}

impl Staged {
    fn new(
        project: ProjectId,
        Roots { readers, stored }: Roots,
        bytes: Blob,
        receipts: Vec<Receipt>,
        began: Time,
    ) -> Self {
        Self {
            content: readers,
            stored,
            project,
            bytes,
            receipts,
            began,
            start: None,
            earlier: None,
            guards: Vec::new(),
        }
    }

    /// Has the save apply only if this request has (rule X6). Pass the content through [`User::store`] first.
    pub fn after(self, earlier: Option<RequestKey>) -> Self {
        Self { earlier, ..self }
    }

    /// The same content, which takes little memory if it has been through [`User::store`]. Its bytes are then not sent again,
    /// should the members lose them.
    pub fn without_stored_bytes(self) -> Self {
        if self.receipts.is_empty() { self } else { Self { bytes: Blob::default(), ..self } }
    }

    /// The same content, whose save has these guards.
    pub fn provided(self, guards: Vec<Guard>) -> Self {
        Self { guards, ..self }
    }

    pub(in crate::handle) fn roots(&self) -> Roots {
        Roots { readers: self.content, stored: self.stored }
    }
}

impl User {
    /// Stages the bytes and signs a save. Nothing is saved until it is submitted.
    pub async fn prepare_save(
        &self,
        key: &Key,
        bytes: Bytes,
        condition: Condition,
        metadata: Metadata,
    ) -> Result<SignedUpdate, Error> {
        self.prepare_staged(key, self.stage_bytes(key, bytes).await?, condition, metadata).await
    }

    pub async fn stage_bytes(&self, key: &Key, bytes: Bytes) -> Result<Staged, Error> {
        if bytes.len() as u64 <= Encoder::chunk_bytes(key.project) {
            return self.stage_chunk(key, bytes).await;
        }
        let stage = || Box::pin(self.stage_sized(key, Some(bytes.len() as u64), &bytes[..]));
        resend_if_lost(stage().await, stage).await
    }

    pub async fn prepare_staged(
        &self,
        key: &Key,
        staged: Staged,
        condition: Condition,
        metadata: Metadata,
    ) -> Result<SignedUpdate, Error> {
        let metadata = self.seal(key, Some(staged.roots()), metadata).await?;
        self.sign_staged(key.clone(), Op::Save { condition, content: staged.stored, metadata }, staged)
    }

    /// Signs `op`, which must name the staged content.
    pub(in crate::handle) fn sign_staged(
        &self,
        key: Key,
        op: Op,
        staged: Staged,
    ) -> Result<SignedUpdate, Error> {
        let Staged { project, bytes, receipts, began, start, earlier, guards, .. } = staged;
        if project != key.project && (project.is_private() || key.project.is_private()) {
            return Err(PrivacyError::Bypassed.into());
        }
        let is_part = matches!(&op, Op::Call(call) if matches!(call.action, Action::SavePart { .. }));
        let is_published = matches!(self.mode.as_deref(), Some(crate::handle::Mode::Staging(..)));
        let op = match start.filter(|_| !is_published && !is_part) {
            Some(start) => op.extending(*start),
            None => op,
        };
        let signed_update = self.sign(key, op.after(earlier).provided(guards), bytes)?;
        signed_update.set_receipts(receipts);
        signed_update.set_upload_began(began);
        Ok(signed_update)
    }

    /// Stages all the bytes of `source`.
    pub async fn stage(&self, key: &Key, source: impl AsyncRead + Unpin) -> Result<Staged, Error> {
        self.stage_sized(key, None, source).await
    }

    /// As [`Self::stage`]. `size` is given only for the content of a plain save, and not for a part of an upload.
    async fn stage_sized(
        &self,
        key: &Key,
        size: Option<u64>,
        mut source: impl AsyncRead + Unpin,
    ) -> Result<Staged, Error> {
        let mut start = Vec::new();
        (&mut source).take(CHUNK_BYTES + 1).read_to_end(&mut start).await.map_err(unreadable)?;
        if start.len() as u64 <= Encoder::chunk_bytes(key.project) {
            return self.stage_chunk(key, start.into()).await;
        }
        // The keyring is read first, so that its error does not race with the check of the right.
        self.encoder(key.project).await?;
        let staged = tokio::select! {
            staged = self.stage_chunks(key, size, start, source) => staged,
            denial = self.denial(key) => return Err(denial),
        };
        match staged {
            Err(error) => Err(self.explain(key, error).await),
            staged => staged,
        }
    }

    /// Uploads what the save would first have to, so that it can leave as soon as it is submitted.
    pub async fn store(&self, key: &Key, staged: Staged) -> Result<Staged, Error> {
        if staged.stored.size <= INLINE_BYTES || !staged.receipts.is_empty() {
            return Ok(staged);
        }
        let stored =
            self.get_receipts_with(key, staged.roots(), staged.began, Some(staged.bytes.clone())).await?;
        Ok(Staged { receipts: stored.receipts, ..staged })
    }

    /// Stages a file of one chunk. Nothing is uploaded until the save.
    async fn stage_chunk(&self, key: &Key, bytes: Bytes) -> Result<Staged, Error> {
        self.require_name(key).await?;
        let (roots, chunk) = self.encoder(key.project).await?.chunk(bytes);
        Ok(Staged::new(key.project, roots, chunk.into_chunk().bytes, Vec::new(), keel_net::now()))
    }

    /// Returns only if a fresh read proves that the user may not write. Members may be slow to refuse an upload
    /// from a user without rights.
    async fn denial(&self, key: &Key) -> Error {
        tokio::time::sleep(CHECK_RIGHT_AFTER).await;
        if let Ok(Some(refusal)) = self.refusal_to_write(key).await {
            return Error::Refused(refusal);
        }
        std::future::pending().await
    }

    /// Stages a local file, and feeds its bytes to `md5`. A file that changes or vanishes meanwhile is an error,
    /// and never a mix of two versions.
    pub async fn stage_file(&self, key: &Key, path: &Path, md5: &mut Md5) -> Result<Staged, Error> {
        let failed = || Error::io(format!("cannot read {}", path.display()));
        let (owned, chunk_bytes) = (path.to_owned(), Encoder::chunk_bytes(key.project));
        let opened = tokio::task::spawn_blocking(move || open(&owned, chunk_bytes)).await;
        let (file, before) = match opened.map_err(io::Error::other).flatten().map_err(failed())? {
            Opened::Whole(bytes) => {
                md5.update(&bytes);
                return self.stage_chunk(key, bytes.into()).await;
            }
            Opened::Stream(file, before) => (tokio::fs::File::from_std(file), before),
        };
        let (size, mut read) = (Some(before.len()), 0);
        let source = InspectReader::new(md5.watch(file), |piece| read += piece.len() as u64);
        let mut staged = self.stage_sized(key, size, source).await;
        // `md5` must see each byte once, so only a file that was read to its end is sent again.
        if before.is_file() && read == before.len() {
            let resend = || async {
                check_unchanged(path, &before).map_err(unreadable)?;
                let file = tokio::fs::File::open(path).await.map_err(unreadable)?;
                Box::pin(self.stage_sized(key, size, file)).await
            };
            staged = resend_if_lost(staged, resend).await;
        }
        let staged = staged.map_err(|error| match error {
            Error::Io { cause, .. } => failed()(cause),
            error => error,
        })?;
        check_unchanged(path, &before).map(|()| staged).map_err(failed())
    }

    /// Stages the content of a version of `from`. Within one project and ring, a large file's bytes are not sent
    /// again.
    pub async fn stage_copy(&self, from: &Key, content: Content, to: &Key) -> Result<Staged, Error> {
        if !self.shares_chunks(from, to) || content.size <= INLINE_BYTES {
            return self.relay(from, &[(content, WHOLE)], to).await;
        }
        match Roots::of(from.project, content) {
            Some(roots) => self.share_or_relay(from, &[(content, WHOLE)], to, roots).await,
            None => self.stage_joined(from, &[(content, WHOLE)], to).await,
        }
    }

    /// Puts every chunk on a quorum, a window of them at a time, and gets the receipts. `buffer` holds the first bytes.
    async fn stage_chunks(
        &self,
        key: &Key,
        known_size: Option<u64>,
        mut buffer: Vec<u8>,
        mut source: impl AsyncRead + Unpin,
    ) -> Result<Staged, Error> {
        let (mut builder, mut transfer) =
            (Builder::new(&self.encoder(key.project).await?), self.transfer(key, Direction::Up));
        let (mut chunks, mut under_way, mut was_retried) = (Vec::new(), FuturesUnordered::new(), false);
        let (began, unspread, now) = (keel_net::now(), watch::Sender::new(()), || self.client.driver().now());
        let put = |transfer: &mut Transfer, chunk: Outgoing| {
            let flight = transfer.begin(now(), chunk.size());
            self.put_chunk(key, chunk, Some(unspread.subscribe()))
                .map(|stored| Ok::<_, Error>((flight, stored?)))
        };
        let end = |transfer: &mut Transfer, (flight, stored): (Flight, Stored)| {
            match stored {
                Stored::Unsent => transfer.end_unsent(flight, now()),
                Stored::Sent | Stored::Retried => transfer.end(flight, now()),
            }
            stored == Stored::Retried
        };
        let is_plain_save = known_size.is_some();
        let (ledger, link_room) =
            tokio::join!(self.ledger_if_prompt(key, Recency::NEVER_BACKWARD), self.link_room_if_prompt(key));
        let (mut read, mut room, mut indexes) =
            (0, largest_save(ledger, is_plain_save), NewIndexes::default());
        loop {
            read += buffer.len() as u64;
            let size = known_size.unwrap_or(0).max(read);
            if size > CONTENT_BYTES {
                return Err(Error::Invalid(Invalid::Malformed("a file may have at most 4 TiB")));
            }
            if link_room.is_some_and(|room| size > room) {
                return Err(Error::Refused(Refusal::LinkFull));
            }
            if size > room {
                room = largest_save(self.ledger_if_prompt(key, Recency::Fresh).await, is_plain_save);
                if size > room {
                    // The save may share all of the version that it replaces.
                    let old = self.extensible(key, Recency::NEVER_BACKWARD).await?;
                    room = room.saturating_add(old.filter(|_| is_plain_save).map_or(0, |old| old.size));
                }
                if size > room {
                    return Err(Error::Refused(Refusal::Quota));
                }
            }
            builder.push(&self.encoder(key.project).await?, &buffer, &mut chunks);
            buffer.clear();
            indexes.note(&chunks);
            under_way.extend(chunks.drain(..).map(|chunk| put(&mut transfer, chunk)));
            // A source in memory is always ready, and hashing a whole window of it at once would hold up other
            // tasks.
            tokio::task::yield_now().await;
            tokio::select! {
                biased;
                Some(stored) = under_way.next() => was_retried |= end(&mut transfer, stored?),
                read = source.read_buf(&mut buffer), if transfer.has_room() => {
                    if read.map_err(unreadable)? == 0 {
                        break;
                    }
                }
            }
        }
        let roots = builder.finish(&self.encoder(key.project).await?, &mut chunks);
        indexes.note(&chunks);
        if !is_plain_save {
            self.keep_indexes(key, &indexes);
        }
        under_way.extend(chunks.into_iter().map(|chunk| put(&mut transfer, chunk)));
        let all_stored = async {
            while let Some(stored) = under_way.next().await {
                was_retried |= end(&mut transfer, stored?);
            }
            Ok::<_, Error>(was_retried)
        };
        let early = Box::pin(async {
            unspread.closed().await;
            self.get_receipts(key, roots, began).await
        });
        let staged = Box::pin(async {
            // The early request is made again if members may have given up on it while a chunk was late.
            match select(pin!(all_stored), early).await {
                Either::Left((Ok(false), early)) => return early.await,
                Either::Right((Ok(staged), _)) => return Ok(staged),
                Either::Left((all_stored, _)) => all_stored?,
                Either::Right((Err(_), all_stored)) => all_stored.await?,
            };
            self.get_receipts(key, roots, began).await
        });
        // Without a quota the proof only corrects a figure, so no save waits for it.
        let has_quota = ledger.is_some_and(|ledger| ledger.limit().is_some());
        let recency = if has_quota { Recency::Fresh } else { Recency::NEVER_BACKWARD };
        let start =
            Box::pin(self.common_start(key, roots.stored, &indexes, recency)).map(|start| start.ok()?);
        let (staged, start) = match select(staged, start).await {
            Either::Left((Ok(staged), start)) if has_quota => (staged, start.await),
            Either::Left((staged, _)) => (staged?, None),
            Either::Right((start, staged)) => (staged.await?, start),
        };
        Ok(Staged { start: start.map(Box::new), ..staged })
    }

    /// Whether the quota seems to have no room for so many new bytes.
    pub async fn may_be_over_quota(&self, key: &Key, bytes: u64) -> bool {
        bytes > largest_save(self.ledger_if_prompt(key, Recency::NEVER_BACKWARD).await, true)
    }

    /// Whether the quota is sure to refuse files of `all` these bytes together, of which the `new` replace nothing.
    pub async fn is_over_quota(&self, key: &Key, new: u64, all: u64) -> bool {
        let Some(ledger) = self.ledger_if_prompt(key, Recency::Fresh).await else { return false };
        if all > largest_save(Some(ledger), false) {
            return true;
        }
        let lacking = new.saturating_sub(largest_save(Some(ledger), true));
        if lacking == 0 || !ledger.is_publishing {
            return lacking > 0;
        }
        // What a killed command has staged would make way. It is among the live bytes, and no listing shows it.
        let Some(needed) = ledger.live_bytes.checked_sub(lacking) else { return true };
        Box::pin(self.lists_more_than(key.project, needed)).await.unwrap_or(false)
    }

    async fn lists_more_than(&self, project: ProjectId, bytes: u64) -> Result<bool, Error> {
        let mut lister = Lister::new(self, Key::new(project, ""), "", Recency::NEVER_BACKWARD);
        let mut sum = 0_u64;
        while sum <= bytes
            && let Some(page) = lister.next().await?
        {
            let sizes =
                page.iter().map(|it| if let Listed::File { version, .. } = it { version.size() } else { 0 });
            sum = sizes.fold(sum, u64::saturating_add);
        }
        Ok(sum > bytes)
    }

    async fn ledger_if_prompt(&self, key: &Key, recency: Recency) -> Option<Ledger> {
        let ledger = tokio::time::timeout(LEDGER_PATIENCE, Box::pin(self.ledger_at(key, recency))).await;
        Some(ledger.ok()?.ok()?.value)
    }

    /// What this user may still add, if she is a drop box.
    async fn link_room_if_prompt(&self, key: &Key) -> Option<u64> {
        let grants = Box::pin(self.own_grants(key, Recency::NEVER_BACKWARD));
        room_of(&tokio::time::timeout(LEDGER_PATIENCE, grants).await.ok()?.ok()?)
    }

    /// Stores one chunk on a quorum.
    pub(super) async fn put_chunk(
        &self,
        key: &Key,
        chunk: Outgoing,
        unspread: Option<Unspread>,
    ) -> Result<Stored, Error> {
        self.require_name(key).await?;
        let operation = Operation::PutChunk { key: key.clone(), chunk: chunk.into_chunk() };
        let Done::ChunkStored(stored) = self.persist(key, operation, 2 * UPDATE_PATIENCE, unspread).await?
        else {
            unreachable!("PutChunk ends in a stored chunk")
        };
        Ok(stored)
    }

    pub(super) async fn get_receipts(&self, key: &Key, roots: Roots, began: Time) -> Result<Staged, Error> {
        self.get_receipts_with(key, roots, began, None).await
    }

    async fn get_receipts_with(
        &self,
        key: &Key,
        roots: Roots,
        began: Time,
        chunk: Option<Blob>,
    ) -> Result<Staged, Error> {
        let content = roots.stored;
        let patience = UPDATE_PATIENCE + Duration::from_secs(content.size / BYTES_A_SECOND);
        match self
            .persist(key, Operation::GetReceipts { key: key.clone(), content, began, chunk }, patience, None)
            .await
        {
            Ok(Done::Receipts(receipts)) => {
                Ok(Staged::new(key.project, roots, Blob::default(), receipts, began))
            }
            Ok(_) => unreachable!("GetReceipts ends in receipts"),
            Err(error) => Err(self.explain(key, error).await),
        }
    }

    /// Runs an upload operation, and repeats it after a timeout as long as each attempt leaves fewer members
    /// missing. Members whose disks are far behind are slow, but do catch up. There is no repeat if the caller set
    /// a timeout.
    async fn persist(
        &self,
        key: &Key,
        operation: Operation,
        patience: Duration,
        mut unspread: Option<Unspread>,
    ) -> Result<Done, Error> {
        let mut awaited = usize::MAX;
        loop {
            let began = Instant::now();
            match self.run_holding(key, operation.clone(), patience, unspread.take()).await {
                Err(Error::NotStored(report))
                    if self.patience.is_none()
                        && began.elapsed() >= patience
                        && report.servers.len() < awaited
                        && are_mostly_just_late(&report) =>
                {
                    awaited = report.servers.len();
                }
                Ok(Done::ChunkStored(_)) if awaited < usize::MAX => {
                    return Ok(Done::ChunkStored(Stored::Retried));
                }
                result => return result,
            }
        }
    }

    /// If members said that the user may not write, checks that with a fresh read, and then reports a refusal. The
    /// members' word alone is not proof.
    pub(in crate::handle) async fn explain(&self, key: &Key, error: Error) -> Error {
        let Error::NotStored(report) = &error else { return error };
        let said =
            report.servers.iter().any(|said| said.server_error == ServerError::Declined(Declined::NotWriter));
        if said && let Ok(Some(refusal)) = self.refusal_to_write(key).await {
            return Error::Refused(refusal);
        }
        error
    }
}

/// The size above which the project's quota is sure to refuse a save that extends nothing. If the ledger could not be
/// read, the members decide.
fn largest_save(ledger: Option<Ledger>, is_plain_save: bool) -> u64 {
    let Some(ledger) = ledger else { return u64::MAX };
    // Without a limit on their number, a plain save drops no version.
    let stays = if is_plain_save && ledger.settings.keep_versions.is_none() { ledger.bytes() } else { 0 };
    ledger.largest_save().map_or(u64::MAX, |most| most - stays)
}

/// Stages content again while most members say that they cannot get some of it. They may have lost their disks, or the
/// chunks' leases may have ended. Only what is missing travels again.
async fn resend_if_lost<F: Future<Output = Result<Staged, Error>>>(
    mut staged: Result<Staged, Error>,
    resend: impl Fn() -> F,
) -> Result<Staged, Error> {
    for _ in 0..RESENDS {
        if !matches!(&staged, Err(Error::NotStored(report)) if report.most_lack_content()) {
            break;
        }
        staged = resend().await;
    }
    staged
}

fn are_mostly_just_late(report: &FailureReport) -> bool {
    let late = report.servers.iter().filter(|said| {
        matches!(
            said.server_error,
            ServerError::Silent | ServerError::Declined(Declined::NoContent | Declined::Busy)
        )
    });
    2 * late.count() > report.servers.len()
}

enum Opened {
    Whole(Vec<u8>),
    Stream(fs::File, Box<fs::Metadata>),
}

/// Opens a file. A file of one chunk is read and closed at once, so that thousands of saves do not hold files open.
fn open(path: &Path, chunk_bytes: u64) -> io::Result<Opened> {
    let mut file = fs::File::open(path)?;
    let before = file.metadata()?;
    if !before.is_file() || before.len() > chunk_bytes {
        return Ok(Opened::Stream(file, Box::new(before)));
    }
    let mut bytes = Vec::with_capacity(before.len() as usize);
    io::Read::read_to_end(&mut io::Read::take(&mut file, chunk_bytes + 1), &mut bytes)?;
    if bytes.len() as u64 > chunk_bytes {
        // The file is growing, or is a virtual file whose size is not known in advance.
        io::Seek::rewind(&mut file)?;
        return Ok(Opened::Stream(file, Box::new(before)));
    }
    check_unchanged(path, &before).map(|()| Opened::Whole(bytes))
}

fn check_unchanged(path: &Path, before: &fs::Metadata) -> io::Result<()> {
    if before.is_file() && !fs::metadata(path).is_ok_and(|after| fingerprint(&after) == fingerprint(before)) {
        return Err(io::Error::other("it changed while it was being read, so it was not saved; try again"));
    }
    Ok(())
}

fn unreadable(cause: io::Error) -> Error {
    Error::io("cannot read what is to be saved")(cause)
}

/// What changes when a file is written. It includes the change time, which no program can set back.
fn fingerprint(file: &fs::Metadata) -> impl Eq + use<> {
    (file.dev(), file.ino(), file.len(), file.mtime(), file.mtime_nsec(), file.ctime(), file.ctime_nsec())
}
