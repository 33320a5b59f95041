//! A project's *ledger* in one ring: its settings, its limits, and how much it stores.

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::records::RecordBytes;
use crate::room::{Share, Standing};
use crate::snapshot::SnapshotTotals;
use crate::upload::Upload;
use crate::{Time, Version, Versioning, extension};

const THIRTY_DAYS: u64 = 30 * 24 * 3600;

/// A quota allows one upload or part for every this many bytes. That is more than such a record takes with its path
/// and metadata.
const BYTES_PER_RECORD: u64 = 8 * 1024;

/// Even the smallest quota allows this many uploads and parts.
const LEAST_RECORDS: u64 = 1000;

/// The settings that a project's owners choose. An old version is kept only while both limits allow it. The latest
/// version is always kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settings {
    /// How long an old version is kept, counted from when it was replaced and not from when it was saved. `None` is
    /// for ever.
    pub keep_seconds: Option<u64>,
    /// How many old versions of each file are kept: the newest. Those that were erased or rolled back do not count.
    pub keep_versions: Option<u64>,
    /// The owners' limit on [`Ledger::bytes`], summed over all the project's rings.
    pub quota: Option<u64>,
    /// 0, except under the [first rules](crate::first_rules).
    pub reserved: u64,
    /// Once it has been set, it is never `Never` again.
    pub versioning: Versioning,
    /// Whether a ring may choose to split among the project's files. Everyone then sees the start of one name (rule S6).
    pub split_by_name: bool,
}

impl BorshSerialize for Settings {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        extension::write(&self.keep_seconds, self.split_by_name, writer)?;
        (self.keep_versions, self.quota, self.reserved, self.versioning).serialize(writer)
    }
}

impl BorshDeserialize for Settings {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (keep_seconds, split_by_name) = extension::read(reader)?;
        let (keep_versions, quota, reserved, versioning) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { keep_seconds, keep_versions, quota, reserved, versioning, split_by_name })
    }
}

/// A new value for one of the [`Settings`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Setting {
    KeepSeconds(Option<u64>),
    KeepVersions(Option<u64>),
    Quota(Option<u64>),
    Versioning(Versioning),
    SplitByName(bool),
}

/// The administrators' quota for a project. It applies beside the owners' own quota, and no owner can change it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cap {
    /// The limit on [`Ledger::bytes`], summed over all the project's rings.
    pub bytes: Option<u64>,
    /// 0, except under the [first rules](crate::first_rules).
    pub reserved: u64,
    /// When the order that set this cap expires. The ring accepts only orders that expire later, which stops a
    /// replay.
    pub order_expires: Time,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ledger {
    pub settings: Settings,
    pub cap: Cap,
    /// The catalog's latest attempt to remove the project, as far as this ring has been shown.
    pub removal_attempt: u64,
    /// Whether the ring refuses every change to the project until the catalog has decided that attempt.
    pub frozen: bool,
    /// The number of files whose latest version is not a delete.
    pub files: u64,
    /// The sizes of the latest versions, of staged versions and of the parts of unfinished uploads, together.
    pub live_bytes: u64,
    pub old_versions: u64,
    pub old_bytes: u64,
    /// Unfinished uploads and their parts. Each takes room in the ring's state, even if it has no content.
    pub upload_records: u64,
    /// When the ring next looks for expired versions in this project. `None` if the project is not in the queue of
    /// sweeps.
    pub next_sweep: Option<Time>,
    /// This ring's part of the limit. `None` until the project is split with a limit, or is counted.
    pub share: Option<Share>,
    pub snapshots: SnapshotTotals,
    /// Whether the project may have an open publication. Only then does a save look for one.
    pub is_publishing: bool,
    pub records: RecordBytes,
    /// What the old and pinned versions share with their successors: the sum of the project's
    /// [overlaps](crate::overlap::Overlap).
    pub shared_bytes: u64,
    /// `None` unless the project has been split in this ring under ruleset 3 or later.
    pub correction: Option<Correction>,
}

/// Rule S9. After a split, both halves count everything until they have shed it. With their corrections, the totals of all
/// a project's rings add up to the truth all the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Correction {
    /// What to add to each of the ledger's totals. The sums wrap around.
    offsets: [u64; TOTALS],
    /// Whether the ring may still count some of another's files.
    pub is_shedding: bool,
}

const TOTALS: usize = 8;

/// The fields that a ledger has gained since the first rules.
#[derive(Default, PartialEq)]
struct Added(Option<Share>, (SnapshotTotals, Counts));

/// `is_publishing`, whose byte is that of an option, and then `records` and `shared_bytes`.
#[derive(Clone, Copy, Default, PartialEq)]
struct Counts(bool, (RecordBytes, u64));

impl BorshSerialize for Counts {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        extension::write(&self.0.then_some(()), self.1, writer)
    }
}

impl BorshDeserialize for Counts {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        extension::read::<(), _>(reader).map(|(flag, rest)| Self(flag.is_some(), rest))
    }
}

impl BorshSerialize for Added {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        extension::write(&self.0, self.1, writer)
    }
}

impl BorshDeserialize for Added {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        extension::read(reader).map(|(share, rest)| Self(share, rest))
    }
}

impl BorshSerialize for Ledger {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.settings, self.cap, self.removal_attempt).serialize(writer)?;
        extension::write(&self.frozen.then_some(()), self.correction, writer)?;
        (self.files, self.live_bytes, self.old_versions, self.old_bytes, self.upload_records)
            .serialize(writer)?;
        let counts = Counts(self.is_publishing, (self.records, self.shared_bytes));
        extension::write(&self.next_sweep, Added(self.share, (self.snapshots, counts)), writer)
    }
}

impl BorshDeserialize for Ledger {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (settings, cap, removal_attempt) = BorshDeserialize::deserialize_reader(reader)?;
        let (frozen, correction) = extension::read::<(), _>(reader)?;
        let (files, live_bytes, old_versions, old_bytes, upload_records) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (next_sweep, Added(share, (snapshots, counts))) = extension::read(reader)?;
        let Counts(is_publishing, (records, shared_bytes)) = counts;
        Ok(Self {
            settings,
            cap,
            removal_attempt,
            frozen: frozen.is_some(),
            files,
            live_bytes,
            old_versions,
            old_bytes,
            upload_records,
            next_sweep,
            share,
            snapshots,
            is_publishing,
            records,
            shared_bytes,
            correction,
        })
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            keep_seconds: Some(THIRTY_DAYS),
            keep_versions: None,
            quota: None,
            reserved: 0,
            versioning: Versioning::Never,
            split_by_name: false,
        }
    }
}

impl Settings {
    pub fn with(self, change: Setting) -> Self {
        match change {
            Setting::KeepSeconds(keep_seconds) => Self { keep_seconds, ..self },
            Setting::KeepVersions(keep_versions) => Self { keep_versions, ..self },
            Setting::Quota(quota) => Self { quota, ..self },
            Setting::Versioning(versioning) => Self { versioning, ..self },
            Setting::SplitByName(split_by_name) => Self { split_by_name, ..self },
        }
    }

    pub fn keep_for(&self) -> Option<Duration> {
        self.keep_seconds.map(Duration::from_secs)
    }
}

/// The sums saturate, since a version may claim any size.
impl Ledger {
    /// The largest save that the quota could allow, however it is divided among rings. A save may free all that the
    /// ring keeps, and is then allowed even over the quota. `None` if there is no quota.
    pub fn largest_save(&self) -> Option<u64> {
        Some(self.limit()?.max(self.bytes()))
    }

    /// What counts against the limit: the content, the names and the metadata.
    pub fn bytes(&self) -> u64 {
        self.content_bytes().saturating_add(self.records.counted())
    }

    /// The sizes of all kept versions, less the starts that they have proved to share (rule W20).
    pub fn content_bytes(&self) -> u64 {
        let sizes =
            self.live_bytes.saturating_add(self.old_bytes).saturating_add(self.snapshots.pinned_bytes);
        sizes.saturating_sub(self.shared_bytes)
    }

    /// What a version, or a part of an upload, adds to the sums of sizes.
    pub fn cost(version: &Version) -> u64 {
        version.size()
    }

    /// The lesser of the quota and the cap.
    pub fn limit(&self) -> Option<u64> {
        self.settings.quota.into_iter().chain(self.cap.bytes).min()
    }

    /// Whether the ring may spend its credit.
    pub fn is_open(&self) -> bool {
        self.limit().is_none() || !self.is_being_counted()
    }

    /// Whether the ring has yet to finish a recount. It does even if it has no limit, since another ring may have one.
    pub fn is_being_counted(&self) -> bool {
        self.share.is_some_and(|share| share.standing != Standing::Open)
    }

    /// The most that [`Self::bytes`] may grow to in this ring.
    pub fn allowance(&self) -> Option<u64> {
        let limit = self.limit()?;
        let usable = |share: Share| share.bytes.clamp(0, limit.into()) as u64;
        Some(if self.is_open() { self.share.map_or(limit, usable) } else { 0 })
    }

    /// What is unused of this ring's part of the limit. It is negative if the ring is in debt, and 0 if there is no limit.
    pub fn credit(&self) -> i128 {
        let share = |limit: u64| self.share.map_or(limit.into(), |share| share.bytes);
        self.limit().map_or(0, |limit| share(limit).saturating_sub(self.bytes().into()))
    }

    /// Adds to this ring's part of a split project's limit, or takes from it.
    pub fn change_share(&mut self, by: i128) {
        if let Some(share) = &mut self.share {
            share.bytes = share.bytes.saturating_add(by);
        }
    }

    /// The least allowance under which the ring may have this many uploads and parts.
    pub fn allowance_for_records(count: u64) -> u64 {
        if count <= LEAST_RECORDS { 0 } else { count.saturating_mul(BYTES_PER_RECORD) }
    }

    /// Counts `version` as the file's latest, in place of `previous`. An old version that is restored counts as the
    /// latest, and no longer as old.
    pub fn replace_latest(&mut self, previous: Option<&Version>, version: &Version) {
        previous.inspect(|previous| self.remove_latest(previous));
        self.files += files_in(version);
        self.live_bytes = self.live_bytes.saturating_add(Self::cost(version));
        if version.restores_a_version() {
            self.remove_old(version);
        }
    }

    pub fn remove_latest(&mut self, version: &Version) {
        self.files = self.files.saturating_sub(files_in(version));
        self.live_bytes = self.live_bytes.saturating_sub(Self::cost(version));
        if version.restores_a_version() {
            self.add_old(version);
        }
    }

    /// Counts an upload's part of this [cost](Self::cost). An upload that has just begun is counted with 0.
    pub fn add_upload_record(&mut self, bytes: u64) {
        self.upload_records += 1;
        self.live_bytes = self.live_bytes.saturating_add(bytes);
    }

    pub fn remove_upload_record(&mut self, bytes: u64) {
        self.upload_records = self.upload_records.saturating_sub(1);
        self.live_bytes = self.live_bytes.saturating_sub(bytes);
    }

    /// Stops counting an upload and its parts.
    pub fn remove_upload(&mut self, upload: &Upload) {
        self.upload_records = self.upload_records.saturating_sub(1 + u64::from(upload.parts));
        self.live_bytes = self.live_bytes.saturating_sub(upload.bytes);
    }

    /// The totals of this ring and of all the project's `others`, with this ring's settings.
    pub fn plus<'a>(mut self, others: impl Iterator<Item = &'a Self>) -> Self {
        let mut sum = self.correction.unwrap_or_default();
        for part in others {
            self.add(part);
            let Correction { offsets, is_shedding } = part.correction.unwrap_or_default();
            sum.offsets = std::array::from_fn(|at| sum.offsets[at].wrapping_add(offsets[at]));
            sum.is_shedding |= is_shedding;
        }
        // Settled rings need none, and a ring that has lost its state has lost its correction too.
        if sum.is_shedding {
            for (total, offset) in self.totals_mut().into_iter().zip(sum.offsets) {
                *total = total.saturating_add_signed(offset.cast_signed());
            }
        }
        Self { correction: self.correction.map(|_| Correction { offsets: [0; TOTALS], ..sum }), ..self }
    }

    /// Call this when the ring splits within the project.
    pub fn begin_shedding(&mut self) {
        self.correction.get_or_insert_default().is_shedding = true;
    }

    /// In a child ring's first block: all that the ledger counts so far, its parent counts too. Returns whether it changed.
    pub fn disown(&mut self) -> bool {
        let offsets = self.totals().map(u64::wrapping_neg);
        self.correction = self.correction.map(|correction| Correction { offsets, ..correction });
        self.correction.is_some()
    }

    /// The totals have changed since `before` only because another ring's entries were dropped.
    pub fn note_shed_since(&mut self, before: &Self) {
        let totals = before.totals().into_iter().zip(self.totals());
        for (offset, (before, now)) in self.correction.iter_mut().flat_map(|it| &mut it.offsets).zip(totals) {
            *offset = offset.wrapping_add(before.wrapping_sub(now));
        }
    }

    fn totals(mut self) -> [u64; TOTALS] {
        self.totals_mut().map(|total| *total)
    }

    fn totals_mut(&mut self) -> [&mut u64; TOTALS] {
        [
            &mut self.files,
            &mut self.live_bytes,
            &mut self.old_versions,
            &mut self.old_bytes,
            &mut self.records.0,
            &mut self.shared_bytes,
            &mut self.snapshots.pinned_versions,
            &mut self.snapshots.pinned_bytes,
        ]
    }

    fn add(&mut self, part: &Self) {
        self.files = self.files.saturating_add(part.files);
        self.live_bytes = self.live_bytes.saturating_add(part.live_bytes);
        self.old_versions = self.old_versions.saturating_add(part.old_versions);
        self.old_bytes = self.old_bytes.saturating_add(part.old_bytes);
        self.records.merge(part.records);
        self.shared_bytes = self.shared_bytes.saturating_add(part.shared_bytes);
        let (sum, part) = (&mut self.snapshots, part.snapshots);
        sum.count = sum.count.max(part.count);
        sum.pinned_versions = sum.pinned_versions.saturating_add(part.pinned_versions);
        sum.pinned_bytes = sum.pinned_bytes.saturating_add(part.pinned_bytes);
    }

    pub fn add_old(&mut self, version: &Version) {
        self.old_versions += 1;
        self.old_bytes = self.old_bytes.saturating_add(Self::cost(version));
    }

    pub fn remove_old(&mut self, version: &Version) {
        self.old_versions = self.old_versions.saturating_sub(1);
        self.old_bytes = self.old_bytes.saturating_sub(Self::cost(version));
    }
}

fn files_in(latest: &Version) -> u64 {
    u64::from(latest.content.is_some())
}
