use std::collections::BTreeMap;
use std::sync::Arc;

use keel_proof::limits::PAGE_PROOF_BYTES;
use keel_proof::map::MemoryNodes;
use keel_proof::state::{Bookmark, Moment, Note, State, Timeline, contents_of};
use keel_proof::*;
use proptest::collection::vec;
use proptest::prelude::*;

use crate::fixture::{committee, header, verified, version};

const PROJECT: ProjectId = ProjectId(1 << 96 | 5);
const OTHER: ProjectId = ProjectId(1 << 96 | 6);
const READER: PublicKey = PublicKey([1; 32]);
const REVOKED: PublicKey = PublicKey([2; 32]);
const REQUEST: RequestKey = RequestKey { expires: Time(3), id: RequestId(Hash([3; 32])) };

/// A certified state, and each file's versions as an ordinary list.
struct Ring {
    state: State,
    certificate: Verified<Certificate>,
    files: BTreeMap<String, Vec<Version>>,
}

impl Ring {
    /// Each write is a path and whether it is a save. Another project has a secret.
    fn new(writes: impl IntoIterator<Item = (String, bool)>) -> Self {
        Self::timed(writes, |_| version(1, true).time)
    }

    /// `time_of` gives the time of each write, by its number from 1.
    fn timed(writes: impl IntoIterator<Item = (String, bool)>, time_of: fn(u64) -> Time) -> Self {
        let mut changes = State::empty(Arc::new(MemoryNodes::default())).change();
        let mut files = BTreeMap::<_, Vec<_>>::new();
        for (time, (path, live)) in (1..).map(time_of).zip(writes) {
            let versions = files.entry(path.clone()).or_default();
            let next = Version { time, ..version(versions.len() as u64 + 1, live) };
            changes.add_version(&file(&path), versions.last(), &next).unwrap();
            versions.push(next);
        }
        changes.add_version(&Key::new(OTHER, "secret"), None, &version(1, true)).unwrap();
        changes.set_outcome(&REQUEST, Outcome::Saved(VersionNumber(1))).unwrap();
        changes.set_grant(PROJECT, &READER, Some(Right::Read)).unwrap();
        changes.set_grant(PROJECT, &REVOKED, Some(Right::Own)).unwrap();
        changes.revoke(&REVOKED).unwrap();
        let state = changes.finish().unwrap();
        Self { certificate: certify(&state, committee(1).range), state, files }
    }

    fn numbered(count: u32) -> Self {
        Self::new((0..3 * count).map(|n| (format!("dir{}/file{}", n % count % 3, n % count), true)))
    }

    fn prove(&self, query: &Query) -> Proof {
        self.state.prove(&self.certificate.header.range, query).unwrap().1
    }

    fn ask(&self, query: Query) -> Found {
        let (found, proof) = self.state.prove(&self.certificate.header.range, &query).unwrap();
        assert_eq!(*self.certificate.lookup(&query, &proof).unwrap(), found);
        found
    }

    fn page(
        &self,
        prefix: &str,
        from: &str,
        delimiter: Option<&str>,
        limit: u32,
    ) -> (Vec<Listed>, Option<String>) {
        let Found::Page { items, next } = self.ask(list(prefix, from, delimiter, limit)) else {
            panic!("no page")
        };
        (items, next)
    }

    fn plain_listing(&self, prefix: &str, delimiter: Option<&str>) -> Vec<Listed> {
        let listed = |(path, versions): (&String, &Vec<Version>)| {
            let version = versions.last().filter(|version| version.content.is_some())?.clone();
            let rest = path.strip_prefix(prefix)?;
            Some(match delimiter.and_then(|delimiter| Some((rest.split_once(delimiter)?.0, delimiter))) {
                Some((name, delimiter)) => Listed::Folder { path: [prefix, name, delimiter].concat() },
                None => Listed::File { path: path.clone(), version },
            })
        };
        let mut items: Vec<_> = self.files.iter().filter_map(listed).collect();
        items.dedup();
        items
    }
}

fn certify(state: &State, range: KeyRange) -> Verified<Certificate> {
    let ring = Committee { range, ..committee(1) };
    verified(&ring, Header { root: state.root(), ..header(&ring) })
}

fn file(path: &str) -> Key {
    Key::new(PROJECT, path)
}

fn list(prefix: &str, from: &str, delimiter: Option<&str>, limit: u32) -> Query {
    Query::List {
        prefix: file(prefix),
        from: from.into(),
        delimiter: delimiter.map(Into::into),
        deleted: false,
        limit,
    }
}

fn every_kind_of_query() -> [Query; 8] {
    [
        Query::Latest(file("dir1/file7")),
        Query::Latest(file("dir1/none")),
        Query::Version(file("dir1/file7"), VersionNumber(1)),
        Query::History { key: file("dir1/file7"), before: None, limit: 9 },
        list("dir1/", "", None, 12),
        list("", "", Some("/"), 9),
        Query::Outcome(REQUEST),
        Query::Right(PROJECT, READER),
    ]
}

fn writes() -> impl Strategy<Value = Vec<(String, bool)>> {
    vec(("[a/\u{0}\u{10ffff}]{1,4}", prop::bool::weighted(0.7)), 0..400)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn pages_add_up_to_the_plain_listing(
        writes in writes(),
        prefix in "[a/\u{10ffff}]{0,2}",
        delimiter in prop::option::of("[a/\u{10ffff}]{1,2}"),
        limit in 0..9u32,
    ) {
        let (ring, mut listed, mut from) = (Ring::new(writes), Vec::new(), Some(String::new()));
        while let Some(start) = from {
            let (items, next) = ring.page(&prefix, &start, delimiter.as_deref(), limit);
            prop_assert!(items.len() <= limit.max(1) as usize);
            listed.extend(items);
            from = next;
        }
        prop_assert_eq!(listed, ring.plain_listing(&prefix, delimiter.as_deref()));
    }

    #[test]
    fn every_version_is_found_alone_and_in_its_history(writes in writes(), limit in 0..5u32) {
        let ring = Ring::new(writes);
        for (path, versions) in &ring.files {
            prop_assert_eq!(ring.ask(Query::Latest(file(path))), Found::Version(versions.last().cloned()));
            for number in (0..versions.len() as u64 + 2).map(VersionNumber) {
                let exact = versions.iter().find(|version| version.number == number).cloned();
                prop_assert_eq!(ring.ask(Query::Version(file(path), number)), Found::Version(exact));
                let below = versions.iter().rev().filter(|version| version.number < number);
                let query = Query::History { key: file(path), before: Some(number), limit };
                prop_assert_eq!(ring.ask(query), Found::History(below.take(limit.max(1) as usize).cloned().collect(), Vec::new()));
            }
        }
    }

    #[test]
    fn a_walk_and_the_nodes_name_the_content_of_every_version(writes in writes(), limit in 0..20usize) {
        let (ring, mut walked, mut from) = (Ring::new(writes), Vec::new(), Some(Bookmark::default()));
        while let Some(bookmark) = from {
            let (contents, next) = ring.state.contents(&committee(1).range, &bookmark, limit).unwrap();
            prop_assert!(contents.len() <= limit.max(1));
            walked.extend(contents);
            from = next;
        }
        let (mut held, mut from) = (Vec::new(), Some(Bookmark::default()));
        while let Some(bookmark) = from {
            let (contents, next) = ring.state.held_contents(&committee(1).range, &bookmark, limit);
            held.extend(contents);
            from = next;
        }
        let mut in_nodes: Vec<_> = ring.state.map().unflushed().iter().flat_map(|node| contents_of(node)).collect();
        let own = ring.files.values().flatten().filter_map(|version| Some((PROJECT, version.content?)));
        let mut expected: Vec<_> = own.chain([(OTHER, version(1, true).content.unwrap())]).collect();
        [&mut walked, &mut held, &mut in_nodes, &mut expected].into_iter().for_each(|contents| contents.sort());
        prop_assert_eq!((&walked, &held, &in_nodes), (&expected, &expected, &expected));
    }
}

#[test]
fn rights_and_outcomes_are_proved_present_or_absent() {
    let ring = Ring::new([]);
    assert_eq!(ring.ask(Query::Right(PROJECT, READER)), Found::Right(Some(Right::Read)));
    assert_eq!(ring.ask(Query::Right(PROJECT, REVOKED)), Found::Right(None));
    assert_eq!(ring.ask(Query::Right(OTHER, READER)), Found::Right(None));
    assert_eq!(ring.state.right(ProjectId::CATALOG, &READER), Ok(Some(Right::Read)));
    assert_eq!(ring.ask(Query::Outcome(REQUEST)), Found::Outcome(Some(Outcome::Saved(VersionNumber(1)))));
    assert_eq!(ring.ask(Query::Outcome(RequestKey { expires: Time(4), ..REQUEST })), Found::Outcome(None));
}

#[test]
fn every_tampered_proof_is_rejected() {
    let ring = Ring::numbered(300);
    for query in every_kind_of_query() {
        let Proof(nodes) = ring.prove(&query);
        let rejects = |tamper: &dyn Fn(&mut Vec<Blob>)| {
            let mut nodes = nodes.clone();
            tamper(&mut nodes);
            assert_eq!(ring.certificate.lookup(&query, &Proof(nodes)), Err(Invalid::Proof), "{query:?}");
        };
        for (index, node) in nodes.iter().enumerate() {
            rejects(&|nodes| drop(nodes.remove(index)));
            rejects(&|nodes| nodes.truncate(index));
            rejects(&|nodes| nodes.push(node.clone()));
            rejects(&|nodes| nodes[index] = [node, &[0][..]].concat().into());
            for at in 0..node.len() {
                rejects(&|nodes| {
                    nodes[index] = [&node[..at], &[node[at] ^ 1], &node[at + 1..]].concat().into()
                });
                rejects(&|nodes| nodes[index] = node.0.slice(..at).into());
            }
        }
        rejects(&|nodes| nodes.reverse());
    }
}

#[test]
fn a_true_proof_of_something_else_proves_nothing_false() {
    let (ring, older) = (Ring::numbered(300), Ring::numbered(299));
    for query in every_kind_of_query() {
        assert_eq!(ring.certificate.lookup(&query, &older.prove(&query)), Err(Invalid::Proof));
        for other in every_kind_of_query() {
            if let Ok(found) = ring.certificate.lookup(&query, &ring.prove(&other)) {
                assert_eq!(*found, ring.ask(query.clone()));
            }
        }
    }
}

#[test]
fn a_ring_proves_nothing_outside_its_range() {
    let mut ring = Ring::new(["a", "m", "n", "x"].map(|path| (path.to_owned(), true)));
    ring.certificate = certify(&ring.state, KeyRange { start: file("b"), end: file("n") });
    let outside = [
        Query::Latest(file("a")),
        Query::Latest(file("n")),
        Query::Version(file("z"), VersionNumber(1)),
        Query::History { key: file("z"), before: None, limit: 1 },
        list("", "", None, 9),
        list("", "n", None, 9),
        list("x", "c", None, 9),
        Query::Right(OTHER, READER),
    ];
    for query in outside {
        assert_eq!(ring.certificate.lookup(&query, &ring.prove(&query)), Err(Invalid::Range), "{query:?}");
    }
    let only = vec![Listed::File { path: "m".into(), version: version(1, true) }];
    assert_eq!(ring.page("", "b", None, 9), (only.clone(), Some("n".into())));
    assert_eq!(ring.page("m", "", None, 9), (only, None));
}

#[test]
fn a_proof_shows_no_other_projects_names_and_a_denial_shows_none() {
    let ring = Ring::numbered(9);
    let shows = |query: &Query, name: &[u8]| {
        ring.prove(query).0.iter().any(|node| node.windows(name.len()).any(|window| window == name))
    };
    assert!(shows(&Query::Latest(Key::new(OTHER, "")), b"secret"));
    assert!(!every_kind_of_query().iter().any(|query| shows(query, b"secret")));
    assert!(!shows(&Query::Right(OTHER, READER), b"secret"));
}

#[test]
fn deleted_files_cannot_make_a_page_costly() {
    let ring = Ring::new((0..30_000).map(|n| (format!("{n:05}"), n == 29_999)));
    assert!(encode(&ring.prove(&list("", "", None, 9))).len() < PAGE_PROOF_BYTES * 11 / 10);
    let (mut listed, mut from) = ring.page("", "", None, 9);
    assert!(listed.is_empty());
    while let Some(start) = from {
        (listed, from) = ring.page("", &start, None, 9);
    }
    assert_eq!(listed, ring.plain_listing("", None));
}

fn list_at(time: Time, delimiter: Option<&str>) -> Query {
    let moment = Moment { time, height: Height(5), serial: 0 };
    let (prefix, from, delimiter) = (file(""), String::new(), delimiter.map(Into::into));
    Query::ListAt { prefix, from, delimiter, deleted: false, limit: 99, moment }
}

/// Rule Q5.
#[test]
fn a_listing_at_a_moment_shows_what_the_ring_had_then() {
    let write = |n: u8| {
        let drawn = Hash::of("write", &n).0;
        (["a", "b/c", "b/d", "e/f"][usize::from(drawn[0] % 4)].to_owned(), drawn[1] < 128)
    };
    let ring = Ring::timed((0..60).map(write), Time);
    for (count, delimiter) in (0..=60).flat_map(|count| [(count, None), (count, Some("/"))]) {
        let items = Ring::timed((0..count).map(write), Time).plain_listing("", delimiter);
        assert_eq!(ring.ask(list_at(Time(count.into()), delimiter)), Found::Page { items, next: None });
    }
}

/// Rule Q5.
#[test]
fn a_listing_at_a_moment_leaves_out_a_later_block_of_the_same_time() {
    let (mut ring, time) = (Ring::new([]), Time(9));
    let made = |number, live, height| Version { time, born: Height(height), ..version(number, live) };
    let mut changes = ring.state.change();
    changes.add_version(&file("old"), None, &made(1, true, 5)).unwrap();
    changes.add_version(&file("old"), Some(&made(1, true, 5)), &made(2, false, 6)).unwrap();
    changes.add_version(&file("new"), None, &made(1, true, 6)).unwrap();
    ring.state = changes.finish().unwrap();
    ring.certificate = certify(&ring.state, committee(1).range);
    let items = vec![Listed::File { path: "old".into(), version: made(1, true, 5) }];
    assert_eq!(ring.ask(list_at(time, None)), Found::Page { items, next: None });
}

#[test]
fn a_listing_at_a_moment_shows_a_file_that_was_saved_while_the_clocks_were_ahead() {
    let (now, ahead) = (Time(1 << 40), Time(1 << 50));
    let mut ring = Ring::timed([("a".into(), true)], |_| Time(1 << 50));
    let timeline = Timeline::default().then(Time(0), ahead).and_then(|leapt| leapt.then(ahead, now)).unwrap();
    let mut changes = ring.state.change();
    changes.set_note(Note::Timeline, &timeline).unwrap();
    ring.state = changes.finish().unwrap();
    ring.certificate = certify(&ring.state, committee(1).range);
    assert_eq!(ring.ask(list_at(now, None)), Found::Page { items: ring.plain_listing("", None), next: None });
}

/// Rule Q5.
#[test]
fn a_listing_at_a_moment_is_torn_if_a_version_is_not_kept_and_files_have_moved_since() {
    let page = Found::Page { items: vec![], next: None };
    for (moved, found) in [
        (None, page.clone()),
        (Some(Time(0)), page),
        (Some(Time(1)), Found::Torn),
        (Some(Time(2)), Found::Torn),
    ] {
        let mut ring = Ring::timed([("old".into(), true)], Time);
        let mut changes = ring.state.change();
        for (path, number, live) in [("old", 2, false), ("new", 1, true)] {
            changes.add_version(&file(path), None, &version(number, live)).unwrap();
        }
        moved.into_iter().for_each(|time| changes.note_move(file("").project, time).unwrap());
        ring.state = changes.finish().unwrap();
        ring.certificate = certify(&ring.state, committee(1).range);
        assert_eq!(ring.ask(list_at(Time(1), None)), found);
    }
}

#[test]
fn a_listing_shows_deleted_files_if_it_is_asked_to() {
    let ring = Ring::new([("a", true), ("a", false), ("b/c", false)].map(|(path, live)| (path.into(), live)));
    let query = Query::List {
        prefix: file(""),
        from: String::new(),
        delimiter: Some("/".into()),
        deleted: true,
        limit: 9,
    };
    let items = vec![
        Listed::File { path: "a".into(), version: version(2, false) },
        Listed::Folder { path: "b/".into() },
    ];
    assert_eq!(ring.ask(query), Found::Page { items, next: None });
    assert_eq!(ring.page("", "", Some("/"), 9), (Vec::new(), None));
}
