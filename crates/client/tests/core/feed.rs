//! The feed of changes (rules Y1 and Y2).

use std::collections::BTreeSet;

use keel_client::{Feed, User};
use keel_proof::state::{FeedPage, FeedQuery, Position};
use keel_proof::{Condition, Found, Key, Query, Verifier};

use crate::colluders::Colluders;
use crate::ring::{HOME, Moment, Ring, START};

fn query(ring: &Ring, prefix: &str, from: &str, since: Option<Position>) -> Query {
    Query::Feed(
        FeedQuery { prefix: ring.key(prefix), from: from.into(), until: None, since, may_wait: false }.into(),
    )
}

/// The verified page, and the size of its proof.
fn page(moment: &Moment, query: &Query) -> (FeedPage, usize) {
    let proof = moment.answer(query).proof;
    let certificate = Verifier::default().certificate(&moment.committee, moment.certificate.clone()).unwrap();
    for left_out in 0..proof.0.len() {
        let mut short = proof.clone();
        short.0.remove(left_out);
        assert!(certificate.lookup(query, &short).is_err());
    }
    let Found::Feed(page) = certificate.lookup(query, &proof).unwrap().into_inner() else { panic!() };
    (page, proof.0.iter().map(|node| node.len()).sum())
}

fn position(ring: &mut Ring) -> Position {
    let moment = ring.certify(START, None);
    let from = moment.certificate.header.range.start.path.clone();
    page(&moment, &query(ring, "", &from, None)).0.position(&moment.certificate.header)
}

fn paths(page: &FeedPage) -> Vec<&str> {
    page.files.iter().map(|(path, _)| path.as_str()).collect()
}

#[test]
fn a_page_has_exactly_the_changes_and_costs_what_they_do() {
    let (mut ring, name) = (Ring::new(), |n: usize| format!("{}/{n}", n % 7));
    (0..5000).for_each(|n| _ = ring.save(&name(n), b"old"));
    for round in 0..40 {
        let since = position(&mut ring);
        let changed = BTreeSet::from_iter((0..round % 4).map(|n| name((round * 977 + n * 131) % 7000)));
        changed.iter().for_each(|path| _ = ring.save(path, b"new"));
        let moment = ring.certify(START, None);
        for prefix in ["", "3/"] {
            let (page, bytes) = page(&moment, &query(&ring, prefix, "", Some(since)));
            assert_eq!(paths(&page), Vec::from_iter(changed.iter().filter(|path| path.starts_with(prefix))));
            assert!(page.next.is_none() && bytes < 2000 + 50_000 * changed.len(), "{bytes} bytes");
        }
    }
}

#[test]
fn a_position_outlasts_a_split_and_a_recovery_unless_that_drops_it() {
    let mut ring = Ring::new();
    (0..300).for_each(|n| _ = ring.save(&n.to_string(), b"old"));
    let (kept, mut backup) = (position(&mut ring), ring.fork());
    ["1", "7"].iter().for_each(|path| _ = ring.save(path, b"new"));
    let dropped = position(&mut ring);
    let mut upper = ring.split("5");
    for (half, from, new, changed) in [(&mut ring, "", "2", ["1", "2"]), (&mut upper, "5", "8", ["7", "8"])] {
        let moment = half.save(new, b"new");
        let (page, _) = page(&moment, &query(half, "", from, Some(kept)));
        assert!(page.goes_on_from(&moment.certificate.header, kept));
        assert_eq!((paths(&page), page.next.as_deref()), (changed.into(), from.is_empty().then_some("5")));
    }
    backup.recover();
    let moment = (0..9).map(|_| backup.save("3", b"new")).last().unwrap();
    let goes_on = |since| {
        page(&moment, &query(&backup, "", "", Some(since))).0.goes_on_from(&moment.certificate.header, since)
    };
    assert_eq!([kept, dropped].map(goes_on), [true, false]);
}

async fn save(user: &User, top: &Key, path: &str) {
    user.save(&Key::new(top.project, path), "x".into(), Condition::Always).await.unwrap().saved().unwrap();
}

async fn rest_of_round(feed: &mut Feed) -> Vec<(String, u64)> {
    let mut all = Vec::new();
    while let Some(changed) = feed.next().await.unwrap() {
        assert!(changed.reset.is_none());
        all.extend(changed.versions.into_iter().map(|(path, version)| (path, version.number.0)));
    }
    feed.begin_round(false);
    all
}

#[tokio::test]
async fn each_version_is_given_once_though_files_change_between_pages() {
    let servers = Colluders::start();
    let user = servers.profile(0).connect().unwrap();
    let top = Key::new(user.create_project("reef", HOME, 1).await.unwrap().id, "");
    // The map's separators end inside such characters.
    let names = Vec::from_iter(('一'..).take(1100).map(String::from));
    save(&user, &top, "before").await;
    let mut feed = Feed::from_now(&user, top.clone()).await.unwrap();
    feed.gives_every_version = true;
    for name in &names {
        save(&user, &top, name).await;
    }
    let first_page = feed.next().await.unwrap().unwrap().versions;
    assert!(first_page.len() < names.len());
    let mut given = Vec::from_iter(first_page.into_iter().map(|(path, version)| (path, version.number.0)));
    let again = [(0, 2), (0, 3), (1099, 2), (1099, 3)].map(|(n, number)| (names[n].clone(), number));
    for (name, _) in &again {
        save(&user, &top, name).await;
    }
    for _ in 0..3 {
        given.extend(rest_of_round(&mut feed).await);
    }
    let mut wanted = Vec::from_iter(names.iter().map(|name| (name.clone(), 1)).chain(again));
    wanted.sort();
    given.sort_by(|a, b| a.0.cmp(&b.0));
    assert_eq!(given, wanted);
}

#[tokio::test]
async fn a_cursor_whose_state_is_dropped_gives_everything_again_and_a_wrong_one_is_refused() {
    let servers = Colluders::start();
    let user = servers.profile(0).connect().unwrap();
    let top = Key::new(user.create_project("reef", HOME, 1).await.unwrap().id, "");
    save(&user, &top, "kept").await;
    let backup = servers.snapshot();
    servers.set_height(top.project.born_in(), 1000);
    // A client would send its request to several servers, and a late copy would apply again after the rollback.
    servers.save(&Key::new(top.project, "dropped"), Some(servers.keep(b"x")), Default::default());
    let cursor = Feed::from_now(&user, top.clone()).await.unwrap().cursor();
    assert!(Feed::resume(&user, Key::new(top.project, "other/"), &cursor).is_err());
    for wrong in
        [&cursor[2..], &cursor[..cursor.len() - 2], &format!("{}ff", &cursor[..cursor.len() - 2]), ""]
    {
        assert!(Feed::resume(&user, top.clone(), wrong).is_err());
    }

    servers.roll_back(&backup);
    servers.set_height(top.project.born_in(), 100);
    let mut feed = Feed::resume(&servers.profile(0).connect().unwrap(), top, &format!("{cursor}\n")).unwrap();
    let changed = feed.next().await.unwrap().unwrap();
    assert_eq!(changed.reset, Some((String::new(), None)));
    assert_eq!(Vec::from_iter(changed.versions.iter().map(|(path, _)| path)), ["kept"]);
}
