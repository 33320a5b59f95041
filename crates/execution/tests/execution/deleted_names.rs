//! Rule Q7: deleted names cost a listing nothing, and every other read still finds them.

use std::collections::BTreeMap;

use keel_proof::snapshot::At;
use keel_proof::state::{FeedQuery, Moment, Position};
use keel_proof::*;

use crate::ring::*;

const DELETE: Op = Op::Delete { condition: Condition::Always };

fn list(from: String, deleted: bool) -> Query {
    Query::List { prefix: file(""), from, delimiter: None, deleted, limit: 7 }
}

pub fn list_at(moment: Moment) -> impl Fn(String) -> Query {
    move |from| Query::ListAt { prefix: file(""), from, delimiter: None, deleted: false, limit: 7, moment }
}

fn list_earlier(at: &At, delimiter: Option<&str>) -> impl Fn(String) -> Query {
    move |from| {
        let delimiter = delimiter.map(String::from);
        Query::ListEarlier { prefix: file(""), from, delimiter, deleted: false, limit: 7, at: at.clone() }
    }
}

impl Ring {
    pub fn moment(&self) -> Moment {
        Moment::of(&self.tip.header, &self.evidence(&list(String::new(), false)).1)
    }

    fn run_on_each(&mut self, paths: &[String], op: &Op) {
        for some in paths.chunks(500) {
            let mut draft = self.draft();
            some.iter().for_each(|path| _ = draft.push(self.entry(OWNER, file(path), op.clone())).unwrap());
            self.commit(draft);
        }
    }

    fn make_and_delete(&mut self, count: usize) {
        let paths = Vec::from_iter((0..count).map(|number| format!("job-{number}")));
        self.run_on_each(&paths, &save(Condition::Always, b""));
        self.run_on_each(&paths, &DELETE);
    }

    /// Each path with its version's number, or 0 for a folder, and the size of all the proofs.
    fn all_pages(&self, query: impl Fn(String) -> Query) -> (Vec<(String, u64)>, usize) {
        let (mut all, mut bytes, mut page) = (Vec::new(), 0, Some(String::new()));
        while let Some(from) = page {
            let (found, proof) = self.tip.state.prove(&self.tip.header.range, &query(from)).unwrap();
            let Found::Page { items, next } = found else { panic!("{found:?}") };
            all.extend(items.into_iter().map(|item| match item {
                Listed::File { path, version } => (path, version.number.0),
                Listed::Folder { path } => (path, 0),
            }));
            (bytes, page) = (bytes + encode(&proof).len(), next);
        }
        (all, bytes)
    }

    fn changes_since(&self, since: Option<Position>) -> (Vec<(String, u64)>, Position) {
        let query = FeedQuery { prefix: file(""), from: String::new(), until: None, since, may_wait: false };
        let Found::Feed(page) = self.look_up(Query::Feed(query.into())) else { panic!() };
        assert_eq!(page.next, None);
        let files = page.files.iter().map(|(path, version)| (path.clone(), version.number.0));
        (files.collect(), page.position(&self.tip.header))
    }
}

#[test]
fn q7_deleted_names_are_in_no_listings_proof() {
    let mut ring = Ring::with_project();
    ring.put("kept", 1);
    ring.make_and_delete(5000);
    let (at, moment) = (At::Snapshot(ring.snapshot("then")), ring.moment());
    ring.make_and_delete(1);
    let (everything, all_bytes) = ring.all_pages(|from| list(from, true));
    assert!(everything.len() == 5001 && all_bytes > 500_000);
    for ((files, bytes), most) in [
        (ring.all_pages(|from| list(from, false)), 2000),
        (ring.all_pages(list_at(moment)), 50_000),
        (ring.all_pages(list_earlier(&at, None)), 50_000),
    ] {
        assert_eq!(files, [("kept".into(), 1)]);
        assert!(bytes < most, "one file's listing takes {bytes} bytes");
    }
    assert_eq!([ring.put("job-0", 1), ring.put("job-1", 1)], [saved(5), saved(3)]);
}

#[test]
fn q7_the_first_rules_deletes_are_moved_and_nobody_sees_a_change() {
    let mut ring = Ring::with_project_under(Ruleset::V0);
    ring.put("kept", 1);
    ring.make_and_delete(1000);
    ring.run(IDENTITY, file(""), Op::RaiseRules { epoch: Epoch(0), ruleset: Ruleset::V1 });
    ring.idle(1);
    // This block also searches the first files, as they were before it.
    ring.wait(std::time::Duration::from_secs(1));
    assert_eq!([ring.put("job-0", 1), ring.put("job-999", 1)], [saved(3); 2]);
    let (everything, position) = (ring.all_pages(|from| list(from, true)).0, ring.moment());
    let position = Position {
        height: position.height,
        serial: position.serial,
        mark: state::Mark::of(&ring.tip.header),
    };
    for _ in 0..4 {
        ring.idle(1);
        assert_eq!(ring.all_pages(|from| list(from, true)).0, everything);
        assert_eq!(ring.changes_since(Some(position)).0, []);
    }
    let (files, bytes) = ring.all_pages(|from| list(from, false));
    assert!(everything.len() == 1001 && files.len() == 3 && bytes < 3000, "{files:?} take {bytes} bytes");
    assert_eq!(ring.put("job-500", 1), saved(3));
}

#[test]
fn q7_no_run_of_saves_and_deletes_confuses_a_listing_or_the_feed() {
    let (mut ring, mut latest) = (Ring::with_project(), BTreeMap::<String, (u64, bool)>::new());
    let mut draws = (0_u64..).map(|n| usize::from(Hash::of("test", &n).0[0]));
    let mut below = |count: usize| draws.next().unwrap() % count;
    let numbers = |files: &BTreeMap<String, (u64, bool)>, keeps: &dyn Fn(&String, (u64, bool)) -> bool| {
        Vec::from_iter(
            files.iter().filter(|(path, it)| keeps(path, **it)).map(|(path, it)| (path.clone(), it.0)),
        )
    };
    let mut earlier = Vec::new();
    for round in 0..30 {
        let is_save = round % 3 == 0;
        let paths = Vec::from_iter((0..below(256)).map(|_| format!("é{}/😀{}", below(60), below(8))));
        ring.run_on_each(&paths, &if is_save { save(Condition::Always, b"") } else { DELETE });
        for path in paths {
            let (number, is_live) = latest.get(&path).copied().unwrap_or_default();
            latest.extend((is_save || is_live).then_some((path, (number + 1, is_save))));
        }
        let ats = [At::Snapshot(ring.snapshot(&format!("s{round}"))), At::Time(ring.time)];
        earlier.push((latest.clone(), ring.moment(), ring.changes_since(None).1, ats));
        ring.idle(1);
        assert_eq!(ring.all_pages(|from| list(from, true)).0, numbers(&latest, &|_, _| true));
        assert_eq!(ring.all_pages(|from| list(from, false)).0, numbers(&latest, &|_, it| it.1));
        for (then, moment, position, ats) in &earlier {
            let live = numbers(then, &|_, it| it.1);
            let mut folders =
                Vec::from_iter(live.iter().map(|(path, _)| (path[..path.len() - 5].to_owned(), 0)));
            folders.dedup();
            assert_eq!(ring.all_pages(list_at(*moment)).0, live);
            for at in ats {
                assert_eq!(ring.all_pages(list_earlier(at, None)).0, live);
                assert_eq!(ring.all_pages(list_earlier(at, Some("/"))).0, folders);
            }
            let changed = numbers(&latest, &|path, it| then.get(path) != Some(&it));
            assert_eq!(ring.changes_since(Some(*position)).0, changed);
        }
    }
}

#[test]
fn q7_each_half_of_a_split_keeps_only_its_own_deleted_names() {
    let mut lower = Ring::with_project();
    lower.make_and_delete(10);
    assert_eq!(lower.split(Some("job-5")), DONE);
    let mut upper = lower.child_ring();
    for (half, own, other) in [(&mut lower, "job-4", "job-5"), (&mut upper, "job-5", "job-4")] {
        half.idle(2);
        assert_eq!(half.tip.state.latest(&file(other)), Ok(None));
        assert_eq!(half.counted().records.0, 5 * 2 * 133);
        assert_eq!(half.put(own, 1), saved(3));
    }
}
