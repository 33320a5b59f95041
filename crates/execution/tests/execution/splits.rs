//! Who may split a ring, where it splits, and what each half keeps.

use std::sync::Arc;
use std::time::Duration;

use keel_proof::map::MemoryNodes;
use keel_proof::*;

use crate::ring::*;

impl Ring {
    /// With two versions of each of these files.
    pub fn holding(paths: impl IntoIterator<Item = String>) -> Self {
        let mut ring = Self::with_project();
        for some in Vec::from_iter(paths).chunks(200) {
            let mut draft = ring.draft();
            for path in some.iter().chain(some) {
                draft.push(ring.entry(OWNER, file(path), save(Condition::Always, b"12345"))).unwrap();
            }
            ring.commit(draft);
        }
        ring
    }

    fn split_order(&self, at: Option<&str>, signers: &[u32]) -> Op {
        self.order_to_split(at, at.is_none(), signers)
    }

    fn order_to_split(&self, at: Option<&str>, by_name: bool, signers: &[u32]) -> Op {
        let Committee { cluster, ring, ref range, .. } = *self.rules.committee;
        let split = Split {
            ring,
            range: range.clone(),
            at: at.map(file),
            by_name,
            expires: self.time + Duration::from_secs(9),
        };
        let sign = |order: Order, signer: &u32| order.signed_by(&key(*signer));
        let order = signers.iter().fold(Order::new(cluster, Command::Split(split)), sign);
        Op::Split(Box::new(ProvenOrder::new(
            self.rules.directory.founding.founding_summary(),
            Vec::new(),
            order,
        )))
    }

    fn ask_to_split(&mut self, author: u32, op: Op) -> Outcome {
        self.run(author, self.rules.committee.range.start.clone(), op)
    }

    pub fn split(&mut self, at: Option<&str>) -> Outcome {
        self.ask_to_split(IDENTITY, self.split_order(at, &ADMINISTRATORS))
    }

    /// The upper half of the split that has just been made.
    pub fn child_ring(&self) -> Self {
        let mut upper = Self::under(self.rules.directory.founding.rings[0].ruleset, RingId(1));
        upper.rules.committee = Arc::new(self.tip.successors[1].clone());
        (upper.tip, upper.time) = (self.tip.clone(), self.time);
        upper.tip.state = self.tip.state.branch(Arc::<MemoryNodes>::clone(&upper.nodes));
        upper
    }

    pub fn idle(&mut self, seconds: usize) {
        for _ in 0..seconds {
            self.wait(Duration::from_secs(1));
            self.commit(self.draft());
        }
    }

    pub fn counted(&self) -> Ledger {
        self.tip.state.change().ledger(project().id).unwrap()
    }
}

/// What so many [`numbered`] files of [`Ring::holding`] count in one ring: two versions and a name each.
pub fn counted_for(files: u64) -> u64 {
    10 * files + records::RecordBytes(3 * 132 * files).counted()
}

pub fn numbered(files: usize) -> impl Iterator<Item = String> {
    (0..files).map(|number| format!("{number:04}"))
}

#[test]
fn a_split_needs_a_member_and_the_administrators_and_applies_once() {
    let mut ring = Ring::holding(numbered(4));
    let order = ring.split_order(Some("0002"), &ADMINISTRATORS);
    assert_eq!(ring.ask_to_split(OWNER, order.clone()), DENIED);
    assert_eq!(ring.ask_to_split(IDENTITY, ring.split_order(None, &ADMINISTRATORS[..1])), DENIED);
    assert_eq!(ring.ask_to_split(IDENTITY, order.clone()), DONE);
    assert_eq!(ring.ask_to_split(IDENTITY, order), OUTDATED);
    assert_eq!(ring.split(Some("0003")), INVALID);
    let entry = ring.entry(OWNER, file("0002"), save(Condition::Always, b""));
    assert_eq!(ring.rejection(entry), Invalid::Range);
    assert_eq!(Ring::catalog().split(None), INVALID);
}

/// A quiet block.
fn pause(ring: &mut Ring) {
    ring.wait(keel_execution::QUIET_SPACING);
    ring.commit(ring.draft());
}

fn totals(rings: &[Ring]) -> (u64, u64, u64, u64) {
    let parts = Vec::from_iter(rings.iter().map(Ring::counted));
    let whole = parts[0].plus(parts[1..].iter());
    (whole.files, whole.live_bytes, whole.old_versions, whole.old_bytes)
}

/// The upper half splits again while it sheds, and each ring goes at its own pace.
#[test]
fn s9_the_rings_of_a_split_project_never_count_a_file_twice() {
    let mut rings = vec![Ring::holding(numbered(9000))];
    let mut files = 9000;
    for round in 0..24 {
        if let Some(at) = [(0, "3000"), (2, "7000")].iter().find(|it| it.0 == round).map(|it| it.1) {
            let last = rings.last_mut().unwrap();
            last.wait(Duration::from_secs(1));
            assert_eq!(last.split(Some(at)), DONE);
            let child = last.child_ring();
            rings.push(child);
            rings.iter_mut().for_each(pause);
        }
        let count = rings.len();
        let ring = &mut rings[round % count];
        let path = format!("{}-{round}", ring.rules.committee.range.start.path);
        assert!(ring.run(OWNER, file(&path), save(Condition::Always, b"12345")).is_applied());
        files += 1;
        ring.idle(1);
        pause(ring);
        assert_eq!(totals(&rings), (files, 5 * files, 9000, 45_000), "in round {round}");
    }
    assert!(rings.iter().all(|ring| !ring.counted().correction.unwrap().is_shedding));
    assert_eq!(rings.iter().map(|ring| ring.counted().files).sum::<u64>(), files);
}

#[test]
fn x13_only_quiet_blocks_work_through_a_backlog() {
    let mut ring = Ring::holding(numbered(9000));
    assert_eq!(ring.split(Some("0010")), DONE);
    ring.idle(1);
    let before = ring.counted().files;
    ring.commit(ring.draft());
    ring.wait(keel_execution::QUIET_SPACING);
    ring.run(OWNER, file("0001"), save(Condition::Always, b"12345"));
    assert!(keel_execution::has_backlog(&ring.tip.state) && ring.counted().files == before);
    (0..10).for_each(|_| pause(&mut ring));
    assert_eq!((ring.counted().files, ring.counted().old_versions), (10, 11));
    assert!(!keel_execution::has_backlog(&ring.tip.state));

    let mut ring = Ring::holding(numbered(9000));
    assert_eq!(ring.run(OWNER, file(""), Op::Configure(vec![Setting::KeepVersions(Some(0))])), DONE);
    ring.idle(2);
    (0..36).for_each(|_| pause(&mut ring));
    assert_eq!(ring.counted().old_versions, 0);
}

#[test]
fn each_half_sheds_the_other_a_little_at_a_time_and_counts_its_own() {
    let mut lower = Ring::holding(numbered(3000));
    assert_eq!(lower.split(None), DONE);
    let mut upper = lower.child_ring();
    let middle = numbered(3000).filter(|path| *path < upper.rules.committee.range.start.path).count() as u64;
    assert!((1000..2000).contains(&middle), "{middle}");
    let everything = KeyRange::born_in(RingId(1));
    for (half, files) in [(&mut lower, middle), (&mut upper, 3000 - middle)] {
        half.idle(1);
        assert!(half.counted().old_versions > files);
        half.idle(1);
        let Ledger { files: live, old_versions, .. } = half.counted();
        assert_eq!((live, old_versions, half.counted().bytes()), (files, files, counted_for(files)));
        let (versions, _) = half.tip.state.contents(&everything, &Default::default(), 99_999).unwrap();
        assert_eq!(versions.len() as u64, 2 * files);
        let root = half.tip.header.root;
        half.idle(1);
        assert_eq!(half.tip.header.root, root);
        assert_eq!(half.split(None), DONE);
    }
}

/// A busy project has to split several times in a minute, and shedding may take longer.
#[test]
fn a_half_that_has_shed_nothing_yet_splits_at_the_middle_of_its_own_files() {
    let mut lower = Ring::holding(numbered(3000));
    assert_eq!(lower.split(Some("1000")), DONE);
    let mut upper = lower.child_ring();
    for (half, middle) in [(&mut lower, "0300".."0700"), (&mut upper, "1600".."2400")] {
        assert_eq!(half.counted().files, 3000);
        assert_eq!(half.split(None), DONE);
        let at = half.tip.successors[1].range.start.path.as_str();
        assert!(middle.contains(&at), "{at}");
    }
}

/// Anyone can learn a ring's range.
#[test]
fn the_boundary_that_a_ring_chooses_is_no_files_name() {
    for files in [2, 5, 1000] {
        let names = (0..files).map(|number: u32| format!("patients/{}.csv", Hash::of("name", &number)));
        let mut ring = Ring::holding(names.clone());
        assert_eq!(ring.split(None), DONE);
        let at = &ring.tip.successors[1].range.start.path;
        assert_eq!(at.len(), "patients/".len() + 1, "{at}");
        assert!(names.clone().any(|name| name < *at) && names.clone().any(|name| name > *at));
    }
}

#[test]
fn the_boundary_that_a_ring_chooses_names_no_folder_with_well_under_half_of_the_files() {
    let folder = |name: &'static str, files| numbered(files).map(move |number| format!("{name}/{number}"));
    let mut ring =
        Ring::holding(folder("lab", 700).chain(folder("patients", 600)).chain(folder("staff", 700)));
    assert_eq!(ring.split(None), DONE);
    let at = ring.tip.successors[1].range.start.path.as_str();
    assert!(["p", "s"].contains(&at), "{at}");
}

#[test]
fn a_ring_splits_between_projects_unless_one_has_most_of_its_files() {
    let other = catalog::Project::new(RingId(1), "other", SiteId(0), 1, public(OWNER), 1);
    let (mut catalog, record) = (Ring::catalog(), catalog::Record::Project(other.clone()));
    assert_eq!(catalog.run(OWNER, record.key(), create(&record)), saved(1));
    let (lower, upper) = (project().id.min(other.id), project().id.max(other.id));
    // Few files, since the ring only estimates larger numbers.
    for (below, above, is_cut) in [(6, 4, false), (3, 7, false), (9, 1, true), (1, 9, true)] {
        let mut ring = Ring::with_project();
        let import = Op::Import(catalog.fact(&record).into());
        assert_eq!(ring.run(GUEST, Key::new(other.id, ""), import), DONE);
        for (project, files) in [(lower, below), (upper, above)] {
            for path in numbered(files) {
                assert_eq!(ring.run(OWNER, Key::new(project, path), save(Condition::Always, b"")), saved(1));
            }
        }
        assert_eq!(ring.split(None), DONE);
        let at = &ring.tip.successors[1].range.start;
        assert_eq!(*at != Key::new(upper, ""), is_cut, "{below} and {above} files: {at:?}");
    }
}

#[test]
fn s6_a_ring_cuts_a_project_only_while_its_owners_allow_that() {
    let mut ring = Ring::holding(numbered(50));
    let mut split_after = |changes: &[bool]| {
        let changes = changes.iter().copied().map(Setting::SplitByName).collect();
        assert_eq!(ring.run(OWNER, file(""), Op::Configure(changes)), DONE);
        ring.ask_to_split(IDENTITY, ring.order_to_split(None, false, &ADMINISTRATORS))
    };
    assert_eq!(
        [split_after(&[]), split_after(&[true, false]), split_after(&[true])],
        [OUTDATED, OUTDATED, DONE]
    );
    assert!(ring.tip.successors[1].range.start.path.starts_with("00"));
}

#[test]
fn s6_a_project_that_may_not_be_cut_gets_a_ring_of_its_own() {
    let mut projects = ["one", "two", "three", "empty"]
        .map(|name| catalog::Project::new(RingId(1), name, SiteId(0), 1, public(OWNER), 1));
    projects.sort_by_key(|project| project.id);
    let (mut catalog, mut ring) = (Ring::catalog(), Ring::new(RingId(1)));
    for (project, files) in projects.iter().zip([0, 1, 20, 3]) {
        let record = catalog::Record::Project(project.clone());
        assert_eq!(catalog.run(OWNER, record.key(), create(&record)), saved(1));
        assert_eq!(ring.run(GUEST, Key::new(project.id, ""), Op::Import(catalog.fact(&record).into())), DONE);
        for path in numbered(files) {
            assert_eq!(ring.run(OWNER, Key::new(project.id, path), save(Condition::Always, b"")), saved(1));
        }
    }
    let split =
        |ring: &mut Ring| ring.ask_to_split(IDENTITY, ring.order_to_split(None, false, &ADMINISTRATORS));
    assert_eq!([split(&mut ring), split(&mut ring)], [DONE; 2]);
    let mut own = ring.child_ring();
    let [start, end] = [2, 3].map(|at| Key::new(projects[at].id, ""));
    assert_eq!((split(&mut own), &own.rules.committee.range), (OUTDATED, &KeyRange { start, end }));
}

#[test]
fn the_halves_of_a_project_have_no_more_than_its_quota_between_them() {
    let mut lower = Ring::holding(numbered(3000));
    // Each half has room for a name, two versions and 65,540 bytes.
    let room = 3 * 129 + 65_540;
    let settings = vec![Setting::Quota(Some(counted_for(1000) + counted_for(2000) + 2 * room))];
    assert_eq!(lower.run(OWNER, file(""), Op::Configure(settings)), DONE);
    assert_eq!(lower.split(Some("1000")), DONE);
    let mut upper = lower.child_ring();
    for (half, path, held) in [(&mut lower, "0", counted_for(1000)), (&mut upper, "9", counted_for(2000))] {
        let put = |half: &mut Ring, bytes| half.run(OWNER, file(path), save(Condition::Always, bytes));
        // Before it has shed the other half, and after.
        assert_eq!(put(half, &[0; 65_536]), Outcome::Saved(VersionNumber(1)));
        assert_eq!(put(half, b"12345"), Outcome::Refused(Refusal::Quota));
        half.idle(3);
        assert_eq!(put(half, b"12345"), Outcome::Refused(Refusal::Quota));
        assert_eq!(put(half, b"1234"), Outcome::Saved(VersionNumber(2)));
        assert_eq!((half.counted().bytes(), half.counted().allowance()), (held + room, Some(held + room)));
    }
}

#[test]
fn a_half_that_has_no_part_in_a_project_forgets_it() {
    let mut lower = Ring::holding(numbered(50));
    assert_eq!(lower.split(Some("")), DONE);
    let mut upper = lower.child_ring();
    for (half, right, files) in [(&mut lower, None, 0), (&mut upper, Some(Right::Own), 50)] {
        half.idle(1);
        assert_eq!(half.tip.state.right(project().id, &public(OWNER)), Ok(right));
        assert_eq!(half.counted().files, files);
    }
}

#[test]
fn a_listing_names_everything_once_wherever_the_ring_split() {
    for at in ["a", "b", "b/", "b/1", "b/2", "b/3", "b0", "c"] {
        let mut lower = Ring::holding(["a", "b/1", "b/2", "b0"].map(String::from));
        assert_eq!(lower.split(Some(at)), DONE);
        let upper = lower.child_ring();
        let (mut names, mut next) = (Vec::new(), Some(String::new()));
        while let Some(from) = next {
            let half = if from.as_str() < at { &lower } else { &upper };
            let query =
                Query::List { prefix: file(""), from, delimiter: Some("/".into()), deleted: false, limit: 9 };
            let (page, _) = half.tip.state.prove(&half.rules.committee.range, &query).unwrap();
            let Found::Page { items, next: rest } = page else { panic!("{page:?}") };
            names.extend(items.into_iter().map(|(Listed::File { path, .. } | Listed::Folder { path })| path));
            next = rest;
        }
        assert_eq!(names, ["a", "b/", "b0"], "split at {at}");
    }
}
