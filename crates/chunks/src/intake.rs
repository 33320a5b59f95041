//! Uploads: the chunks that clients offer and send, and the receipts that they ask for.
//!
//! ⚠ The consensus part is asked to sign a receipt only after every chunk is synced, together with a lease that
//! lasts as long as the receipt (rule X2). A chunk that was here before the upload is read back first. A
//! gathering that takes too long for that is repeated with longer leases.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use keel_machine::{Action, Event, Instant, Lease, Link, Notice, Owner, Part, Peer, Ticket};
use keel_proof::content::{CHUNK_BYTES, ChunkId, Content, Visited};
use keel_proof::{Blob, Hash, Invalid, ProjectId, PublicKey, RingId, ServerId, Signature, Time};
use keel_wire::chunks::{Errand, OFFER_HASHES, Relay, Step, Transfer, Uploader};
use keel_wire::reply::{Declined, Reply};
use keel_wire::{Message, Tag};

use crate::ctx::Ctx;
use crate::errands::Errands;
use crate::fetch::transfer;
use crate::gather::{Budget, Failure, Gathering, Options, Progress, Trust};
use crate::read_back::Reading;

const RECEIPT_REQUESTS: Quota = Quota { each: 128, all: 1024 };
const WATCHES: Quota = Quota { each: 2048, all: 16 * 1024 };
/// The hashes in the offers that wait for chunks to be read back.
const OFFERED: Quota = Quota { each: 2048, all: 16 * 1024 };

/// A receipt for content up to this size reads back all of it. For more, it leaves out what was written or
/// read back since its upload began, or a large file would wait for its receipt as long again as its upload took.
const READ_BACK_BYTES: u64 = 32 << 20;

/// A receipt is given only if it has lost at most this much of its lifetime, which leaves a minute more than a
/// request needs.
const RECEIPT_AGE: Duration = Duration::from_secs(120);

/// The gathering steps for all receipt requests in one poll. The users who have requests get equal shares.
const POLL_STEPS: usize = 2 * RECEIPT_REQUESTS.all;

/// For a file of one chunk: how long to wait for a push before fetching the chunk.
const PUSH_TIME: Duration = Duration::from_millis(800);

/// How much may be waiting for one user, and for all together.
struct Quota {
    each: usize,
    all: usize,
}

#[derive(Default)]
pub struct Intake {
    pub errands: Errands,
    receipt_requests: BTreeMap<Client, ReceiptRequest>,
    requests_begun: u64,
    /// The finished requests whose leases outlast a receipt. Members end a long gathering far apart, so the client may
    /// ask the first of them again, and that must not start another.
    finished: VecDeque<(Client, ReceiptRequest)>,
    /// The offers that wait for chunks to be read back.
    offers: Vec<Offer>,
    /// Whether some receipt request can make progress without waiting.
    can_advance: bool,
    /// The clients to tell when an offered chunk has been fetched.
    watches: BTreeMap<ChunkId, BTreeMap<Client, PublicKey>>,
    watches_by_user: BTreeMap<PublicKey, usize>,
    /// The `Stored` events that wait for a sync, with that sync's ticket.
    unsynced: VecDeque<(Ticket, Event)>,
}

/// Where an upload's replies go: to its client, or to a courier.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Client(Peer, Tag);

/// An upload whose user has been checked for the right to write.
struct Upload {
    client: Client,
    user: PublicKey,
    file: u32,
    ring: RingId,
    project: ProjectId,
}

struct Offer {
    upload: Upload,
    source: Option<ServerId>,
    chunks: Vec<(Hash, Reading)>,
}

/// A client's request for a receipt, while its content is being gathered.
struct ReceiptRequest {
    user: PublicKey,
    /// The order among one user's requests: files with at most one index chunk first, and then the oldest request.
    /// So only one of the user's `visited` sets grows at a time.
    rank: (bool, u64),
    gathering: Gathering,
    visited: Visited,
    ring: RingId,
    project: ProjectId,
    content: Content,
    options: Options,
    /// When the gathering began, and when the leases that it gives end. Both are by the ring's time.
    began: Time,
    leased_until: Time,
    /// A guest's request may overtake the word that she has sent its root. It waits for that until then.
    awaits_root_until: Option<Instant>,
}

impl ReceiptRequest {
    /// Begins the gathering again, with leases that outlast it even if it takes several times as long.
    fn repeat(&mut self, ctx: &Ctx) -> Result<(), Failure> {
        let Self { ring, project, .. } = *self;
        let time = ctx.seats.time(ring).unwrap_or_default();
        let until = ctx.receipt_end(ring) + time.since(self.began) * 4;
        (self.began, self.leased_until) = (time, until.min(ctx.upload_end(ring).max(ctx.receipt_end(ring))));
        self.options.lease = Some(Lease::Firm(self.leased_until));
        self.gathering =
            Gathering::new(ring, project, self.content, self.options).map_err(Failure::Malformed)?;
        self.visited.clear();
        Ok(())
    }

    /// What to tell the consensus part once the content is synced. `None` if the leases end too soon for a receipt.
    fn stored(&self, client: Client, ctx: &Ctx) -> Option<Event> {
        let (Client(to, tag), &Self { ring, project, content, .. }) = (client, self);
        let expires = self.leased_until.min(ctx.receipt_end(ring));
        (expires + RECEIPT_AGE >= ctx.receipt_end(ring)).then_some(Event::Stored {
            to,
            tag,
            ring,
            project,
            content,
            expires,
        })
    }
}

impl Client {
    fn reply(self, reply: Reply) -> Action {
        Action::Send(self.0, Message::Reply(self.1, reply))
    }
}

impl Offer {
    fn is_read(&self) -> bool {
        self.chunks.iter().all(|(_, reading)| reading.is_sound().is_some())
    }
}

impl Upload {
    fn owner(&self) -> Option<Owner> {
        Some(Owner::new(&self.user, self.file))
    }

    fn chunk(&self, hash: Hash) -> ChunkId {
        ChunkId { project: self.project, hash }
    }

    fn guest(&self, ctx: &Ctx) -> Option<PublicKey> {
        ctx.seats.if_guest(self.user, self.ring, self.project)
    }

    /// Rule X15. Every member that knows says so, since the first may have told only some.
    fn note_sent(&self, chunk: ChunkId, ctx: &mut Ctx, out: &mut Vec<Action>) {
        ctx.sent.note(ctx.seats.me, self.user, chunk);
        for (member, _) in ctx.seats.others(self.ring, None) {
            out.push(transfer(member, self.ring, chunk, Transfer::SentBy(self.user)));
        }
    }
}

impl Intake {
    /// Handles one message of an upload.
    pub fn on_step(
        &mut self,
        now: Instant,
        link: Link,
        uploader: Uploader,
        step: Step,
        ctx: &mut Ctx,
        out: &mut Vec<Action>,
    ) {
        let client = Client(Peer::Client(link), uploader.tag);
        let result = ctx.seats.writer(link, &uploader).and_then(|user| {
            out.push(Action::Notice(Notice::Recognised { link, user }));
            let upload = Upload {
                client,
                user: user.key,
                file: uploader.file,
                ring: uploader.ring,
                project: uploader.project,
            };
            match step {
                Step::Offer { hashes, source } => self.offer(now, upload, hashes, source, ctx, out),
                Step::Put { bytes, relays } => {
                    self.can_advance |= upload.guest(ctx).is_some();
                    put(now, &upload, bytes, &relays, ctx, out)
                }
                Step::RunErrand { errand, signature, relays } => {
                    if (errand.user, errand.ring) == (upload.user, upload.ring) {
                        self.errands.run((link, uploader.tag), *errand, signature, &relays, &ctx.seats, out);
                    }
                    Ok(())
                }
                Step::GetReceipt { content, source, age_ms } => {
                    if self.renew_receipt(&upload, content, ctx, out) {
                        return Ok(());
                    }
                    self.get_receipt(now, &upload, content, source, Duration::from_millis(age_ms), ctx)
                }
            }
        });
        out.extend(result.err().map(|why| client.reply(Reply::Declined(why))));
    }

    /// Handles a courier's request for a receipt. A refusal is not sent, since the client will ask for itself.
    pub fn on_errand(
        &mut self,
        now: Instant,
        errand: Errand,
        signature: Signature,
        source: ServerId,
        ctx: &Ctx,
    ) {
        let Errand { user, courier, ring, project, content, .. } = errand;
        if content.depth == 0
            && ctx.seats.is_a_writers(&errand, &signature)
            && self.errands.take(&errand, &ctx.seats)
        {
            let upload =
                Upload { client: Client(Peer::Server(courier), errand.tag()), user, file: 0, ring, project };
            _ = self.get_receipt(now, &upload, content, Some(source), Duration::ZERO, ctx);
        }
    }

    pub fn on_sent(&mut self, from: ServerId, ring: RingId, chunk: ChunkId, guest: PublicKey, ctx: &mut Ctx) {
        if ctx.seats.shares(from, ring, chunk.project) {
            ctx.sent.note(from, guest, chunk);
            self.can_advance |= self.receipt_requests.values().any(|it| it.awaits_root_until.is_some());
        }
    }

    /// Answers an offer, once those of its chunks that the disk lists have been read back.
    fn offer(
        &mut self,
        now: Instant,
        upload: Upload,
        hashes: Vec<Hash>,
        source: Option<ServerId>,
        ctx: &mut Ctx,
        out: &mut Vec<Action>,
    ) -> Result<(), Declined> {
        if hashes.len() > OFFER_HASHES {
            return Err(ctx.seats.invalid(upload.ring, &Invalid::Malformed("an offer is too long")));
        }
        if let Some(guest) = upload.guest(ctx) {
            // ⚠ Neither the answer nor its time may show whether the project has a chunk that she has not sent.
            if !hashes.iter().all(|hash| ctx.sent.has(&guest, upload.chunk(*hash))) {
                if source.is_some() {
                    return Err(Declined::NoContent);
                }
                require_room(now, &upload, ctx)?;
                out.push(upload.client.reply(Reply::HeldChunks { held: Vec::new(), lacking: hashes }));
                return Ok(());
            }
            hashes.iter().for_each(|hash| upload.note_sent(upload.chunk(*hash), ctx, out));
        }
        let read_back = |hash| (hash, ctx.local_chunks.read_back(Some(upload.user), upload.chunk(hash)));
        let offer = Offer { chunks: hashes.into_iter().map(read_back).collect(), upload, source };
        if offer.is_read() {
            return self.answer(now, offer, ctx, out);
        }
        let hashes = |offer: &Offer| offer.chunks.len();
        let mine: usize =
            self.offers.iter().filter(|it| it.upload.user == offer.upload.user).map(hashes).sum();
        if mine >= OFFERED.each || self.offers.iter().map(hashes).sum::<usize>() >= OFFERED.all {
            return Err(Declined::Busy);
        }
        self.offers.push(offer);
        Ok(())
    }

    /// Tells the client which of these chunks we have, and renews their leases. If the client names a `source`, we
    /// fetch the others from that member, and tell the client as each arrives.
    fn answer(
        &mut self,
        now: Instant,
        Offer { upload, source, chunks }: Offer,
        ctx: &mut Ctx,
        out: &mut Vec<Action>,
    ) -> Result<(), Declined> {
        let ring = upload.ring;
        let (lease, mut held, mut lacking) = (ctx.lease_for(ring, upload.owner()), Vec::new(), Vec::new());
        for (hash, reading) in chunks {
            let is_sound = reading.is_sound() == Some(true);
            let is_held = is_sound && ctx.local_chunks.lease(upload.chunk(hash), lease, out).is_some();
            if is_held { held.push(hash) } else { lacking.push(hash) }
        }
        if !lacking.is_empty() {
            require_room(now, &upload, ctx)?;
        }
        held.extend(
            lacking.extract_if(.., |hash| ctx.claim(now, ring, upload.chunk(*hash), upload.owner(), out)),
        );
        let wanted = if source.is_some() { lacking.clone() } else { Vec::new() };
        out.push(upload.client.reply(Reply::HeldChunks { held, lacking }));
        let mut all: usize = self.watches_by_user.values().sum();
        for chunk in wanted.into_iter().map(|hash| upload.chunk(hash)) {
            let mine = self.watches_by_user.get(&upload.user).copied().unwrap_or(0);
            if mine >= WATCHES.each || all >= WATCHES.all || !ctx.want(now, ring, chunk, source) {
                return Err(Declined::Busy);
            }
            ctx.fetcher.expect(chunk);
            if let Entry::Vacant(watch) = self.watches.entry(chunk).or_default().entry(upload.client) {
                watch.insert(upload.user);
                ctx.offered_by.entry(chunk).or_default().extend(upload.owner());
                self.watches_by_user.insert(upload.user, mine + 1);
                all += 1;
            }
        }
        Ok(())
    }

    /// Has another receipt signed for a request that has finished, if its leases allow. Returns whether it did.
    fn renew_receipt(
        &mut self,
        upload: &Upload,
        content: Content,
        ctx: &mut Ctx,
        out: &mut Vec<Action>,
    ) -> bool {
        let is_same = |(client, request): &&(Client, ReceiptRequest)| {
            (*client, request.user, request.ring, request.project, request.content)
                == (upload.client, upload.user, upload.ring, upload.project, content)
        };
        let finished =
            self.finished.iter().rfind(is_same).filter(|_| self.unsynced.len() < RECEIPT_REQUESTS.all);
        let Some(stored) = finished.and_then(|(client, request)| request.stored(*client, ctx)) else {
            return false;
        };
        self.unsynced.push_back((ctx.local_chunks.sync(out), stored));
        true
    }

    fn get_receipt(
        &mut self,
        now: Instant,
        upload: &Upload,
        content: Content,
        source: Option<ServerId>,
        age: Duration,
        ctx: &Ctx,
    ) -> Result<(), Declined> {
        if self.receipt_requests.contains_key(&upload.client) {
            return Ok(());
        }
        let mine = self.receipt_requests.values().filter(|request| request.user == upload.user).count();
        if mine >= RECEIPT_REQUESTS.each
            || self.receipt_requests.len() + self.unsynced.len() >= RECEIPT_REQUESTS.all
        {
            return Err(Declined::Busy);
        }
        let Upload { ring, project, .. } = *upload;
        let expires = ctx.receipt_end(ring);
        let fetch_from = if content.depth == 0 { now + PUSH_TIME } else { now };
        let trust = if content.size <= READ_BACK_BYTES {
            Trust::Nothing
        } else {
            Trust::LeasedPast(ctx.upload_end(ring) - age)
        };
        let options = Options {
            lease: Some(Lease::Firm(expires)),
            source,
            fetch_from,
            trust,
            asker: Some(upload.user),
            owner: upload.owner(),
            guest: upload.guest(ctx),
            asked: ctx.seats.time(ring),
        };
        self.requests_begun += 1;
        let request = ReceiptRequest {
            user: upload.user,
            rank: (content.depth > 1, self.requests_begun),
            gathering: Gathering::new(ring, project, content, options)
                .map_err(|why| ctx.seats.invalid(ring, &why))?,
            visited: Visited::default(),
            ring,
            project,
            content,
            options,
            began: ctx.seats.time(ring).unwrap_or_default(),
            leased_until: expires,
            awaits_root_until: options.guest.map(|_| now + PUSH_TIME),
        };
        self.receipt_requests.insert(upload.client, request);
        self.can_advance = true;
        Ok(())
    }

    pub fn on_synced(&mut self, synced: Ticket, out: &mut Vec<Action>) {
        while let Some((_, stored)) = self.unsynced.pop_front_if(|(ticket, _)| *ticket <= synced) {
            out.push(Action::Tell(Part::Consensus, stored));
        }
    }

    /// Goes on with whatever waited for chunks to be read back.
    pub fn on_read_back(&mut self, now: Instant, ctx: &mut Ctx, out: &mut Vec<Action>) {
        for offer in Vec::from_iter(self.offers.extract_if(.., |offer| offer.is_read())) {
            let (client, result) = (offer.upload.client, self.answer(now, offer, ctx, out));
            out.extend(result.err().map(|why| client.reply(Reply::Declined(why))));
        }
        self.can_advance = true;
    }

    /// Drops the offers and receipts that wait in a ring that we have left. Their chunks are about to be deleted.
    pub fn leave(&mut self, left: RingId) {
        self.offers.retain(|offer| offer.upload.ring != left);
        self.stop_renewing(left);
        self.unsynced.retain(|(_, stored)| !matches!(stored, Event::Stored { ring, .. } if *ring == left));
    }

    /// Signs no more receipts in this ring without a new gathering, since chunks may have gone.
    pub fn stop_renewing(&mut self, ring: RingId) {
        self.finished.retain(|(_, request)| request.ring != ring);
    }

    pub fn on_gone(&mut self, link: Link) {
        let link = Peer::Client(link);
        self.receipt_requests.retain(|client, _| client.0 != link);
        self.finished.retain(|(client, _)| client.0 != link);
        self.offers.retain(|offer| offer.upload.client.0 != link);
    }

    pub fn poll(&mut self, now: Instant, ctx: &mut Ctx, out: &mut Vec<Action>) {
        for chunk in std::mem::take(&mut ctx.fetcher.settled) {
            ctx.offered_by.remove(&chunk);
            self.tell_watchers(chunk, ctx, out);
            self.can_advance = true;
        }
        if self.deadline().is_some_and(|deadline| deadline <= now) {
            self.can_advance = false;
            self.advance_receipt_requests(now, ctx, out);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        if self.can_advance {
            return Some(Instant::default());
        }
        self.receipt_requests.values().filter_map(|request| request.awaits_root_until).min()
    }

    fn tell_watchers(&mut self, chunk: ChunkId, ctx: &Ctx, out: &mut Vec<Action>) {
        for (client, user) in self.watches.remove(&chunk).unwrap_or_default() {
            if let Some(count) = self.watches_by_user.remove(&user).filter(|count| *count > 1) {
                self.watches_by_user.insert(user, count - 1);
            }
            out.push(client.reply(match ctx.local_chunks.kept(&chunk) {
                Some(_) => Reply::HeldChunks { held: vec![chunk.hash], lacking: Vec::new() },
                None => Reply::Declined(Declined::NoContent),
            }));
        }
    }

    fn advance_receipt_requests(&mut self, now: Instant, ctx: &mut Ctx, out: &mut Vec<Action>) {
        let mut order =
            Vec::from_iter(self.receipt_requests.iter().map(|(client, request)| (request.rank, *client)));
        order.sort_unstable();
        let users = BTreeSet::from_iter(self.receipt_requests.values().map(|request| request.user)).len();
        let (mut shares, mut complete) = (BTreeMap::new(), Vec::new());
        for (_, client) in order {
            let request = self.receipt_requests.get_mut(&client).expect("it was just listed");
            let root = ChunkId { project: request.project, hash: request.content.root };
            request.awaits_root_until.take_if(|until| *until <= now || ctx.sent.has(&request.user, root));
            if request.awaits_root_until.is_some() {
                continue;
            }
            let share = shares.entry(request.user).or_insert_with(|| Budget::of(POLL_STEPS / users));
            let mut progress = request.gathering.advance(now, share, &mut request.visited, ctx, out);
            if progress == Ok(Progress::Complete) && request.stored(client, ctx).is_none() {
                progress = request.repeat(ctx).map(|()| Progress::OutOfSteps);
            }
            match &progress {
                Ok(Progress::Waiting) => {}
                Ok(Progress::OutOfSteps) => self.can_advance = true,
                Ok(Progress::Complete) => complete.extend(request.stored(client, ctx)),
                Err(_) if matches!(client.0, Peer::Server(_)) => {}
                Err(failure) => out.push(client.reply(Reply::Declined(match failure {
                    Failure::Unavailable => Declined::NoContent,
                    Failure::Busy => Declined::Busy,
                    Failure::Full => Declined::Full,
                    Failure::OverQuota => Declined::OverQuota,
                    Failure::Malformed(why) => ctx.seats.invalid(request.gathering.ring, why),
                }))),
            }
            if !matches!(progress, Ok(Progress::Waiting | Progress::OutOfSteps))
                && let Some(mut request) = self.receipt_requests.remove(&client)
                && progress.is_ok()
                && request.leased_until > ctx.receipt_end(request.ring)
            {
                request.visited.clear();
                self.finished.push_back((client, request));
                self.finished.drain(..self.finished.len().saturating_sub(RECEIPT_REQUESTS.all));
            }
        }
        if !complete.is_empty() {
            let ticket = ctx.local_chunks.sync(out);
            self.unsynced.extend(complete.into_iter().map(|stored| (ticket, stored)));
        }
    }
}

/// Rules X3 and X4: declines a new chunk that the disk or the project's quota has no room for.
fn require_room(now: Instant, upload: &Upload, ctx: &mut Ctx) -> Result<(), Declined> {
    if ctx.local_chunks.disk.nearly_full() {
        return Err(Declined::Full);
    }
    ctx.admits(now, upload.ring, upload.project, upload.owner()).then_some(()).ok_or(Declined::OverQuota)
}

/// Stores a chunk that a client sent, and pushes it on along the client's relay plan.
fn put(
    now: Instant,
    upload: &Upload,
    bytes: Blob,
    relays: &[Relay],
    ctx: &mut Ctx,
    out: &mut Vec<Action>,
) -> Result<(), Declined> {
    let ring = upload.ring;
    if bytes.len() as u64 > CHUNK_BYTES {
        return Err(ctx.seats.invalid(ring, &Invalid::Malformed("a chunk is too large")));
    }
    require_room(now, upload, ctx)?;
    let chunk = upload.chunk(Hash::of_bytes(&bytes));
    if upload.guest(ctx).is_some() {
        if !ctx.fits_drop_box(now, ring, upload.user, chunk, bytes.len() as u64) {
            return Err(Declined::OverQuota);
        }
        upload.note_sent(chunk, ctx, out);
    }
    ctx.push(ring, chunk, &bytes, relays, out);
    ctx.keep(now, ring, chunk, bytes, upload.owner(), out);
    out.push(upload.client.reply(Reply::HeldChunks { held: vec![chunk.hash], lacking: Vec::new() }));
    Ok(())
}
