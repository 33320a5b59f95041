use std::collections::BTreeSet;

use proptest::prelude::*;

use super::*;

/// Small, so that a few records fill a segment.
const SEGMENT_BYTES: u64 = FIRST_GROUP + 2000;

fn open(files: &MemoryFiles) -> (Log<MemoryFiles>, Vec<Blob>) {
    let (log, contents) = Log::open(files.clone(), SEGMENT_BYTES).unwrap();
    (log, contents.records)
}

fn record(number: usize) -> Blob {
    number.to_le_bytes().repeat(1 + number * 37 % 150).into()
}

fn chunk(number: usize) -> (ChunkId, Blob) {
    (ChunkId { project: keel_proof::ProjectId(1), hash: Hash::of("chunk", &number) }, record(number))
}

fn commit(log: &mut Log<MemoryFiles>) -> io::Result<()> {
    log.write().and_then(|()| log.sync()).and_then(|()| log.tidy())
}

/// A log of several segments, one record to a group.
fn filled(records: usize) -> (MemoryFiles, Log<MemoryFiles>) {
    let files = MemoryFiles::default();
    let (mut log, _) = open(&files);
    for number in 0..records {
        log.append(record(number));
        commit(&mut log).unwrap();
    }
    (files, log)
}

#[derive(Clone, Debug)]
enum Step {
    Append,
    Mark,
    Forget,
    Shred,
    Carry,
    /// A chunk that is more than a group can carry.
    Overload,
    /// The pack writer is asked to sync, and the oldest such sync ends.
    Flush,
    Flushed,
    Commit,
    /// Stops a commit after this many changes, and the recovery too. Then the power is lost, or only the process.
    Crash {
        commit: u32,
        recovery: u32,
        lost: Option<Vec<bool>>,
    },
}

fn step() -> impl Strategy<Value = Step> {
    let lost = prop::option::of(prop::collection::vec(any::<bool>(), 1..12));
    let crash =
        (0..9u32, 0..6u32, lost).prop_map(|(commit, recovery, lost)| Step::Crash { commit, recovery, lost });
    let cargo = prop_oneof![12 => Just(Step::Carry), 1 => Just(Step::Overload), 3 => Just(Step::Flush), 3 => Just(Step::Flushed)];
    prop_oneof![8 => Just(Step::Append), 1 => Just(Step::Mark), 1 => Just(Step::Forget), 1 => Just(Step::Shred), 4 => Just(Step::Commit), 2 => crash, 8 => cargo]
}

/// A model of the pack that the WAL writer flushes to. It loses everything that was not synced.
#[derive(Default)]
struct Pack {
    /// The chunks written since the start. The first `synced` of them are durable.
    written: Vec<ChunkId>,
    synced: usize,
    syncing: VecDeque<(Progress, usize)>,
    /// The chunks that a restart must find in the log, since a vote may rest on them.
    owed: BTreeSet<ChunkId>,
    /// How many of `written` are owed or durable.
    committed: usize,
}

impl Pack {
    fn carry(&mut self, log: &mut Log<MemoryFiles>, (id, bytes): (ChunkId, Blob)) {
        self.written.push(id);
        log.carry(id, bytes);
    }

    fn flush(&mut self, log: &Log<MemoryFiles>) {
        self.syncing.push_back((log.progress(), self.written.len()));
    }

    fn flushed(&mut self, log: &mut Log<MemoryFiles>) {
        let Some((progress, synced)) = self.syncing.pop_front() else { return };
        self.written[self.synced..synced].iter().for_each(|id| _ = self.owed.remove(id));
        self.synced = synced;
        log.flushed(progress);
    }

    fn commit(&mut self, log: &mut Log<MemoryFiles>) -> io::Result<()> {
        if log.is_overloaded() {
            self.flush(log);
            (0..self.syncing.len()).for_each(|_| self.flushed(log));
            log.unload();
        }
        commit(log)
    }

    fn owe_what_was_written(&mut self) {
        self.owed.extend(&self.written[self.committed.max(self.synced)..]);
        self.committed = self.written.len();
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn a_crash_at_any_point_keeps_all_that_was_synced(steps in prop::collection::vec(step(), 0..180)) {
        let files = MemoryFiles::default();
        let (mut log, _) = open(&files);
        let (mut appended, mut mark, mut floor) = (Vec::new(), 0, 0);
        let (mut synced, mut pack) = (0..0, Pack::default());
        for (number, step) in steps.into_iter().enumerate() {
            match step {
                Step::Append => {
                    appended.push(record(number));
                    log.append(record(number));
                }
                Step::Mark => {
                    mark = appended.len();
                    log.mark();
                }
                Step::Shred => log.shred(),
                Step::Forget => {
                    floor = mark;
                    log.forget();
                }
                Step::Carry => pack.carry(&mut log, chunk(number)),
                Step::Overload => pack.carry(&mut log, (chunk(number).0, vec![0; CARRIED_BYTES + 1].into())),
                Step::Flush => pack.flush(&log),
                Step::Flushed => pack.flushed(&mut log),
                Step::Commit => {
                    pack.commit(&mut log).unwrap();
                    pack.owe_what_was_written();
                    if appended.len() > synced.end {
                        synced = floor..appended.len();
                    }
                }
                Step::Crash { commit: in_commit, recovery, lost } => {
                    let mut lost = lost.map(|pattern| pattern.into_iter().cycle());
                    files.fail_after(Some(in_commit));
                    pack.commit(&mut log).ok();
                    files.fail_after(Some(recovery));
                    Log::open(files.clone(), SEGMENT_BYTES).ok();
                    lost.iter_mut().for_each(|lost| files.lose_power(|| lost.next().unwrap()));
                    files.fail_after(None);
                    let (records, chunks);
                    (log, Contents { records, chunks }) = Log::open(files.clone(), SEGMENT_BYTES).unwrap();
                    prop_assert!(records == appended[synced.clone()] || records == appended[floor..]);
                    if records != appended[synced] {
                        pack.owe_what_was_written();
                    }
                    let written = Vec::from_iter(chunks.into_iter().map(|(id, _)| id));
                    prop_assert!(pack.owed.iter().all(|id| written.contains(id)));
                    pack = Pack { written, ..Pack::default() };
                    pack.owe_what_was_written();
                    (synced, appended, mark, floor) = (0..records.len(), records, 0, 0);
                }
            }
        }
    }

    #[test]
    fn a_flipped_bit_loses_everything_or_nothing(file in any::<prop::sample::Index>(), bit in 0..60_000usize) {
        let (mut files, _) = filled(20);
        let file = *file.get(&files.list().unwrap());
        let bytes = files.read(file).unwrap().unwrap();
        let at = bit / 8 % bytes.len();
        files.write(file, at as u64, &[bytes[at] ^ (1 << (bit % 8))]).unwrap();
        let (_, records) = open(&files);
        prop_assert!(records.is_empty() || records == (0..20).map(record).collect::<Vec<_>>());
    }
}

#[test]
fn a_damaged_last_group_is_amnesia_and_not_a_torn_tail() {
    let (mut files, log) = filled(20);
    let last = log.segments.back().unwrap();
    files.write(last.number, last.synced - 8, &[0xff; 8]).unwrap();
    assert_eq!(open(&files).1, []);
}

#[test]
fn any_missing_segment_is_amnesia() {
    let (whole, _) = filled(20);
    assert!(whole.list().unwrap().len() >= 3);
    for segment in whole.list().unwrap() {
        let mut files = whole.copy();
        files.remove(segment).unwrap();
        assert_eq!(open(&files).1, [], "without segment {segment}");
    }
}

#[test]
fn a_log_works_again_after_amnesia() {
    let (mut files, _) = filled(20);
    files.remove(2).unwrap();
    let (mut log, _) = open(&files);
    log.append(record(7));
    commit(&mut log).unwrap();
    assert_eq!(open(&files).1, [record(7)]);
}

#[test]
fn a_chunk_comes_back_until_it_is_flushed_even_if_its_records_are_forgotten() {
    let carried = |files: &MemoryFiles| Log::open(files.copy(), SEGMENT_BYTES).unwrap().1.chunks;
    let (files, mut log) = filled(1);
    let mut progress = Vec::new();
    for number in 0..20 {
        let (id, bytes) = chunk(number);
        log.carry(id, bytes);
        log.mark();
        log.append(record(0));
        log.forget();
        commit(&mut log).unwrap();
        progress.push(log.progress());
    }
    files.lose_power(|| true);
    assert_eq!(carried(&files), Vec::from_iter((0..20).map(chunk)));

    log.flushed(progress[16]);
    log.append(record(1));
    commit(&mut log).unwrap();
    // A restart leaves them carried.
    assert_eq!(open(&files).1, [record(0), record(1)]);
    assert_eq!(carried(&files), Vec::from_iter((17..20).map(chunk)));
}

#[test]
fn forgetting_bounds_the_files() {
    let (files, mut log) = filled(0);
    for number in 0..1000 {
        log.append(record(number));
        commit(&mut log).unwrap();
        if number % 10 == 9 {
            log.forget();
            log.mark();
        }
    }
    assert!(files.list().unwrap().len() <= 12);
    assert_eq!(open(&files).1, (980..1000).map(record).collect::<Vec<_>>());
}

#[test]
fn a_later_format_is_refused_and_left_alone() {
    let (mut files, _) = filled(1);
    let mut header = files.read(1).unwrap().unwrap()[..480].to_vec();
    header[0] = 3;
    header.extend(Hash::of_bytes(&header).0);
    files.write(1, 0, &header).unwrap();
    let error = Log::open(files.clone(), SEGMENT_BYTES).err().unwrap();
    assert_eq!(error.kind(), io::ErrorKind::Unsupported);
    assert_eq!(files.list().unwrap(), [1]);
}

#[test]
fn shredded_records_are_in_no_file_once_they_are_forgotten() {
    let secret = b"the seed of a key that was given up";
    let checkpoint = |log: &mut Log<MemoryFiles>| {
        log.mark();
        log.append(record(0));
        log.forget();
        commit(log).unwrap();
    };
    // With no records before it, the secret is only in the live segment. With many, it is in spare files too.
    for before in [0, 30] {
        let (files, mut log) = filled(0);
        for number in 0..before {
            log.append([&record(number)[..], secret].concat().into());
            commit(&mut log).unwrap();
        }
        log.append(secret.to_vec().into());
        checkpoint(&mut log);
        checkpoint(&mut log);
        assert!(files.contain(secret), "forgetting is not enough");

        log.shred();
        checkpoint(&mut log);
        checkpoint(&mut log);
        assert!(!files.contain(secret));
        assert_eq!(open(&files).1, [record(0)]);
    }
}
