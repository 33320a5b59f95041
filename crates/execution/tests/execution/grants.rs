//! Rule W28: rights that are limited to adding files, or in time.

use std::time::Duration;

use keel_proof::call::{Action, Call};
use keel_proof::grant::{GrantChange, MOST_GRANTS, OWN_FOR};
use keel_proof::provided::{Guard, Names};
use keel_proof::state::Moment;
use keel_proof::*;

use crate::ring::*;

const OTHER: u32 = 32;
const DELETE: Op = Op::Delete { condition: Condition::Always };
const MINUTE: Duration = Duration::from_secs(60);

fn change(who: u32, folder: &str, right: Option<Right>, until: Option<Time>) -> Op {
    Op::Grant(Box::new(GrantChange { who: public(who), folder: folder.into(), right, until, link: None }))
}

fn share(who: u32, right: Option<Right>) -> Op {
    Op::Share { grants: vec![(public(who), right)] }
}

impl Ring {
    fn give(&mut self, who: u32, folder: &str, right: Right, lasts: Option<Duration>) {
        let until = lasts.map(|span| Time((self.time + span).0 / 1_000_000 * 1_000_000));
        assert_eq!(self.run(OWNER, file(""), change(who, folder, Some(right), until)), DONE);
    }

    fn deposit(&mut self, author: u32, path: &str) -> Outcome {
        self.run(author, file(path), save(Condition::Always, path.as_bytes()))
    }

    /// Her right as a proof shows it.
    fn shown(&self, who: u32) -> Option<Right> {
        match self
            .tip
            .state
            .prove(&self.tip.header.range, &Query::Right(project().id, public(who)))
            .unwrap()
            .0
        {
            Found::Right(right) => right,
            other => panic!("{other:?}"),
        }
    }

    fn pass(&mut self, span: Duration) {
        self.wait(span);
        self.idle(1);
    }
}

fn halves() -> [Ring; 2] {
    let mut first = Ring::with_project();
    assert_eq!(first.split(Some("m")), DONE);
    let second = first.child_ring();
    [first, second]
}

#[test]
fn w28_whoever_may_add_creates_in_her_folder_and_does_nothing_else() {
    let mut ring = Ring::with_project();
    assert_eq!(ring.deposit(OWNER, "raw/theirs"), saved(1));
    ring.give(GUEST, "raw/", Right::Add, None);
    assert_eq!(
        (ring.shown(GUEST), ring.tip.state.right(project().id, &public(GUEST))),
        (Some(Right::Add), Ok(None))
    );
    assert_eq!(
        ["raw/a", "raw/a", "raw/b/c"].map(|path| ring.deposit(GUEST, path)),
        [saved(1), saved(2), saved(1)]
    );
    assert_eq!(["raw/theirs", "raw", "rawer/a", "a"].map(|path| ring.deposit(GUEST, path)), [DENIED; 4]);
    for hides in ["raw/b", "raw/theirs/a"] {
        assert!(matches!(ring.deposit(GUEST, hides), Outcome::Refused(Refusal::Clash(_))));
    }
    let conflict = Outcome::Conflict { latest: VersionNumber(1), live: true };
    assert_eq!(ring.run(GUEST, file("raw/theirs"), save(Condition::Absent, b"")), conflict);
    assert_eq!(ring.run(GUEST, file("raw/theirs"), save(Condition::Version(VersionNumber(1)), b"")), DENIED);

    let call = |action| Op::Call(Box::new(Call { token: None, alias: None, action }));
    let (content, metadata) = (content::Content::of_chunk(b""), Metadata::new());
    let by_call = Action::Save { condition: Condition::Always, content, metadata, completes: None };
    assert_eq!(ring.run(GUEST, file("raw/theirs"), call(by_call.clone())), DENIED);
    assert!(ring.run(GUEST, file("raw/d"), call(by_call)).is_applied());
    for op in [
        Op::Delete { condition: Condition::Always },
        call(Action::Delete { condition: Condition::Always }),
        call(Action::RollBack { latest: VersionNumber(2), to: VersionNumber(1) }),
        Op::Erase(VersionNumber(1)),
        Op::BeginPublication,
        Op::ClearName("secret".into()),
        save(Condition::Always, b"").provided(vec![Guard::Path("secret".into(), Condition::Absent)]),
    ] {
        assert_eq!(ring.run(GUEST, file("raw/a"), op.clone()), DENIED, "{op:?}");
    }
    assert_eq!(ring.run(GUEST, file(""), change(OTHER, "raw/", Some(Right::Add), None)), DENIED);

    // DV7.
    assert_eq!(ring.run(OWNER, file("raw/theirs"), Op::Delete { condition: Condition::Always }), saved(2));
    assert_eq!(ring.run(OWNER, file(""), Op::Configure(vec![Setting::KeepVersions(Some(2))])), DONE);
    assert_eq!(ring.deposit(GUEST, "raw/theirs"), DENIED);

    ring.pass(OWN_FOR);
    assert_eq!([ring.deposit(GUEST, "raw/a"), ring.deposit(GUEST, "raw/e")], [DENIED, saved(1)]);
    assert_eq!(ring.run(OWNER, file(""), share(GUEST, None)), DONE);
    assert_eq!((ring.deposit(GUEST, "raw/f"), ring.shown(GUEST)), (DENIED, None));
}

/// GU1.
#[test]
fn w28_whoever_may_add_clears_the_folders_above_her_own_and_no_other_name() {
    let mut ring = Ring::with_project();
    ring.give(GUEST, "course/inbox/", Right::Add, None);
    let mut clear =
        |name: &str| ring.run(GUEST, file(name.trim_end_matches('/')), Op::ClearName(name.into()));
    assert_eq!(["course/", "course/inbox/"].map(&mut clear), [DONE; 2]);
    assert_eq!(["course", "course/in/", "course/marks/", "other/"].map(&mut clear), [DENIED; 4]);
}

#[test]
fn w28_a_grant_is_in_no_block_from_its_end_on_and_leaves_her_other_rights() {
    let mut ring = Ring::with_project();
    assert_eq!(ring.run(OWNER, file(""), share(OTHER, Some(Right::Read))), DONE);
    ring.give(OTHER, "raw/", Right::Add, Some(MINUTE));
    assert_eq!(ring.run(OWNER, file(""), share(GUEST, Some(Right::Write))), DONE);
    ring.give(GUEST, "", Right::Write, Some(MINUTE));
    ring.give(GUEST, "raw/", Right::Add, Some(2 * MINUTE));
    assert_eq!([ring.deposit(GUEST, "a"), ring.deposit(OTHER, "raw/a")], [saved(1); 2]);
    ring.wait(MINUTE);
    assert_eq!(
        [ring.deposit(GUEST, "a"), ring.deposit(OTHER, "raw/b"), ring.deposit(GUEST, "raw/c")],
        [DENIED, DENIED, saved(1)]
    );
    assert_eq!([GUEST, OTHER].map(|who| ring.shown(who)), [Some(Right::Add), Some(Right::Read)]);

    // A lasting right takes the place of one that would end.
    ring.give(OTHER, "", Right::Write, Some(MINUTE));
    assert_eq!(ring.run(OWNER, file(""), share(OTHER, Some(Right::Read))), DONE);
    ring.pass(MINUTE);
    assert_eq!([GUEST, OTHER].map(|who| ring.shown(who)), [None, Some(Right::Read)]);
}

#[test]
fn w28_a_ring_refuses_a_grant_that_it_could_not_keep_to() {
    let mut ring = Ring::with_project();
    let later = Some(Time((ring.time + MINUTE).0 / 1_000_000 * 1_000_000));
    for op in [
        change(GUEST, "raw", Some(Right::Read), later),
        change(GUEST, "raw", Some(Right::Add), None),
        change(GUEST, "", Some(Right::Own), later),
        change(OWNER, "", Some(Right::Write), later),
    ] {
        assert_eq!(ring.run(OWNER, file(""), op.clone()), INVALID, "{op:?}");
    }
    assert_eq!(ring.run(OWNER, file(""), change(GUEST, "", Some(Right::Read), Some(Time(0)))), OUTDATED);
    (0..MOST_GRANTS).for_each(|number| ring.give(GUEST, &format!("{number}/"), Right::Add, None));
    let one_more = change(GUEST, "raw/", Some(Right::Add), None);
    assert_eq!(ring.run(OWNER, file(""), one_more), Outcome::Refused(Refusal::Quota));
}

#[test]
fn w28_the_rings_of_a_split_project_agree_though_each_ends_a_grant_in_its_own_time() {
    let [mut first, mut second] = halves();
    assert_eq!(first.run(OWNER, file(""), share(GUEST, Some(Right::Write))), DONE);
    first.give(GUEST, "", Right::Read, Some(MINUTE));
    first.give(OTHER, "z/", Right::Add, None);
    second.follow_log_of(&first);
    assert_eq!((second.shown(GUEST), second.deposit(OTHER, "z/a")), (Some(Right::Read), saved(1)));
    second.pass(2 * MINUTE);
    first.give(OTHER, "", Right::Write, Some(MINUTE));
    second.follow_log_of(&first);
    assert_eq!([GUEST, OTHER].map(|who| second.shown(who)), [None, Some(Right::Add)]);
    assert_eq!(second.watermark(), first.watermark());
}

#[test]
fn w28_a_recovery_that_may_have_lost_a_withdrawal_voids_every_grant_in_every_ring() {
    let [mut first, mut second] = halves();
    assert_eq!(first.run(OWNER, file(""), share(OTHER, Some(Right::Read))), DONE);
    first.give(OTHER, "z/", Right::Add, None);
    first.give(GUEST, "", Right::Read, Some(OWN_FOR));
    second.follow_log_of(&first);
    first.idle(1);
    first.recover_lossily();
    second.follow_log_of(&first);
    for (ring, path) in [(&first, ""), (&second, "m")] {
        assert_eq!([GUEST, OTHER].map(|who| ring.shown(who)), [None, Some(Right::Read)]);
        let query = Query::Grants { key: file(path), from: PublicKey([0; 32]) };
        let found = ring.tip.state.prove(&ring.tip.header.range, &query).unwrap().0;
        assert_eq!(found, Found::Grants { grants: Vec::new(), next: None });
    }
}

impl Ring {
    fn link(&mut self, who: u32, folder: &str, right: Right, bytes_left: u64) {
        let until = Some(Time((self.time + 10 * MINUTE).0 / 1_000_000 * 1_000_000));
        let link = Some(grant::Link { bytes_left });
        let change = GrantChange { who: public(who), folder: folder.into(), right: Some(right), until, link };
        assert_eq!(self.run(OWNER, file(""), Op::Grant(Box::new(change))), DONE);
    }

    fn told(&self, who: u32, query: Query) -> Option<Found> {
        let state = &self.tip.state;
        assert_eq!(state.right(project().id, &public(who)), Ok(None));
        let oldest_clients = self.rules.directory.founding.oldest_clients(self.rules.committee.ruleset);
        let guest = state.guest(project().id, public(who)).unwrap()?.among_clients_of(oldest_clients);
        let (found, _) = state.prove(&self.tip.header.range, &guest.query_for(&query)).unwrap();
        guest.may_learn(state, self.time, &query, &found).unwrap().then_some(found)
    }

    fn tells(&self, who: u32, query: Query) -> bool {
        self.told(who, query).is_some()
    }

    /// The files of her page at this moment, each with its version's number, and where the next page begins.
    fn page(&self, who: u32, from: &str, limit: u32, moment: Moment) -> (Vec<(String, u64)>, Option<String>) {
        let (prefix, from) = (file("out/"), from.into());
        let query = Query::ListAt { prefix, from, delimiter: None, deleted: false, limit, moment };
        let Some(Found::Page { items, next }) = self.told(who, query) else { panic!("she got no page") };
        let numbered = |item| match item {
            Listed::File { path, version } => (path, version.number.0),
            Listed::Folder { .. } => unreachable!("there is no delimiter"),
        };
        (items.into_iter().map(numbered).collect(), next)
    }

    fn now(&self) -> Moment {
        Moment::of(&self.tip.header, &Proof::default())
    }

    /// Runs this for each path, in few blocks.
    fn for_all(&mut self, paths: &[String], op: &Op) {
        for paths in paths.chunks(200) {
            let mut draft = self.draft();
            for path in paths {
                assert!(draft.push(self.entry(OWNER, file(path), op.clone())).unwrap().is_applied());
            }
            self.commit(draft);
        }
    }

    /// Whether she is served these bytes as a version of that file.
    fn serves(&self, who: u32, path: &str, bytes: &[u8]) -> bool {
        let guest = self.tip.state.guest(project().id, public(who)).unwrap().unwrap();
        guest.content(&self.tip.state, &file(path), Hash::of_bytes(bytes)).unwrap().is_some()
    }
}

fn listing(prefix: &str, deleted: bool) -> Query {
    Query::List { prefix: file(prefix), from: String::new(), delimiter: None, deleted, limit: 100 }
}

fn history(path: &str) -> Query {
    Query::History { key: file(path), before: None, limit: 100 }
}

#[test]
fn w28_a_folders_writer_changes_nothing_outside_it() {
    let mut ring = Ring::with_project();
    assert_eq!(["paper/a", "paper/b", "secret"].map(|path| ring.deposit(OWNER, path)), [saved(1); 3]);
    ring.give(GUEST, "paper/", Right::Write, None);
    ring.give(GUEST, "data/", Right::Read, None);
    assert_eq!(ring.shown(GUEST), Some(Right::Guest));
    assert_eq!(["paper", "papers/a", "data/a", "secret"].map(|path| ring.deposit(GUEST, path)), [DENIED; 4]);

    let moving = |from: &str, to: &str| {
        let content = content::Content::of_chunk(from.as_bytes());
        let (version, replaces) = (VersionNumber(1), VersionNumber(0));
        Move { from: from.into(), version, content, to: to.into(), replaces, path_tag: None }
    };
    let deletion = |path: &str| Deletion { path: path.into(), version: VersionNumber(1) };
    for op in [
        Op::Move(vec![moving("secret", "paper/b2")]),
        Op::Move(vec![moving("paper/b", "paper/b2"), moving("paper/a", "out")]),
        save(Condition::Always, b"").provided(vec![Guard::NothingBelow("secret/".into())]),
        Op::Erase(VersionNumber(1)),
        change(OTHER, "paper/", Some(Right::Read), None),
    ] {
        assert_eq!(ring.run(GUEST, file("paper/b2"), op.clone()), DENIED, "{op:?}");
    }
    let both = Op::DeleteFiles(vec![deletion("paper/a"), deletion("secret")]);
    assert_eq!(ring.run(GUEST, file("paper/a"), both), DENIED);
    assert_eq!(ring.run(GUEST, file("paper"), Op::BeginPublication), DENIED);

    assert_eq!(ring.run(GUEST, file("paper/b2"), Op::Move(vec![moving("paper/b", "paper/b2")])), saved(1));
    assert_eq!(ring.run(GUEST, file("paper/a"), Op::DeleteFiles(vec![deletion("paper/a")])), saved(2));
    assert_eq!(ring.run(GUEST, file("paper/"), Op::BeginPublication), DONE);
}

#[test]
fn w28_a_folders_reader_learns_nothing_outside_it() {
    let mut ring = Ring::with_project();
    assert_eq!(["a/in/f", "a/index", "a/", "b"].map(|path| ring.deposit(OWNER, path)), [saved(1); 4]);
    assert_eq!(ring.run(OWNER, file("a/in/f"), save(Condition::Always, b"new")), saved(2));
    ring.give(GUEST, "a/in/", Right::Read, None);
    let latest = |path| Query::Latest(file(path));
    for query in
        [latest("a/in/f"), latest("a/in/none"), latest("a"), history("a/in/f"), listing("a/in/", true)]
    {
        assert!(ring.tells(GUEST, query.clone()), "{query:?}");
        assert!(!ring.tells(OTHER, query));
    }
    for query in [
        latest("a/index"),
        latest("a/none"),
        latest("a/"),
        history("b"),
        Query::Version(file("b"), VersionNumber(1)),
        listing("a/in", false),
        listing("", false),
        Query::Members { key: file("a/in/"), from: PublicKey([0; 32]) },
        Query::Grants { key: file("a/in/"), from: PublicKey([0; 32]) },
        Query::GrantsOf(file("a/in/"), public(OWNER)),
        Query::Snapshots { key: file("a/in/"), from: String::new(), limit: 1 },
    ] {
        assert!(!ring.tells(GUEST, query.clone()), "{query:?}");
    }
    assert!(ring.serves(GUEST, "a/in/f", b"new") && ring.serves(GUEST, "a/in/f", b"a/in/f"));
    assert!(!ring.serves(GUEST, "a/in/f", b"b") && !ring.serves(GUEST, "b", b"b"));
}

#[test]
fn w29_a_link_shows_nothing_that_was_gone_before_it() {
    let mut ring = Ring::with_project();
    assert_eq!(["out/f", "out/g"].map(|path| ring.deposit(OWNER, path)), [saved(1); 2]);
    assert_eq!(ring.run(OWNER, file("out/f"), save(Condition::Always, b"fit to show")), saved(2));
    assert_eq!(ring.run(OWNER, file("out/g"), Op::Delete { condition: Condition::Always }), saved(2));
    let before = Moment { time: ring.tip.header.time, height: Height(0), serial: 0 };
    ring.pass(MINUTE);
    ring.link(GUEST, "", Right::Read, 0);
    ring.link(OTHER, "out/f", Right::Read, 0);
    let numbered = |path, number| Query::Version(file(path), VersionNumber(number));
    assert_eq!(ring.page(GUEST, "", 9, before), (vec![("out/f".into(), 2)], None));
    for query in [numbered("out/f", 1), numbered("out/g", 1), history("out/f"), listing("", true)] {
        assert!(!ring.tells(GUEST, query.clone()), "{query:?}");
    }
    assert!(ring.tells(GUEST, listing("", false)) && ring.tells(OTHER, numbered("out/f", 2)));
    assert!(!ring.tells(OTHER, listing("out/f", false)) && !ring.tells(OTHER, Query::Latest(file("out/f2"))));
    assert!(!ring.serves(GUEST, "out/f", b"out/f") && !ring.serves(GUEST, "out/g", b"out/g"));
    // A download that has begun can end.
    assert_eq!(ring.deposit(OWNER, "out/f"), saved(3));
    assert!(ring.serves(OTHER, "out/f", b"fit to show"));
}

/// LH2. The clocks of the files' ring are ahead of the first ring's, and may be put right before the link is made.
#[test]
fn w29_a_link_shows_nothing_old_whatever_the_clocks_were() {
    for (lead, is_put_right) in [(MINUTE, false), (OWN_FOR, true)] {
        let [mut first, mut second] = halves();
        second.idle(1);
        let true_time = second.time;
        assert!(second.set_clocks(true_time + lead));
        assert_eq!(["out/f", "out/g"].map(|path| second.deposit(OWNER, path)), [saved(1); 2]);
        let before = second.now();
        assert_eq!(second.run(OWNER, file("out/f"), save(Condition::Always, b"fit to show")), saved(2));
        assert_eq!(second.run(OWNER, file("out/g"), DELETE), saved(2));
        if is_put_right {
            assert!(second.set_clocks(true_time + Duration::from_secs(1)));
        }
        first.link(GUEST, "out/", Right::Read, 0);
        second.follow_log_of(&first);

        for path in ["out/f", "out/g"] {
            assert!(!second.tells(GUEST, Query::Version(file(path), VersionNumber(1))), "{path}");
            assert!(!second.serves(GUEST, path, path.as_bytes()), "{path}");
        }
        assert_eq!(second.told(GUEST, Query::Latest(file("out/g"))), Some(Found::Version(None)));
        assert_eq!(second.page(GUEST, "", 9, before), (vec![("out/f".into(), 2)], None));
        assert!(second.serves(GUEST, "out/f", b"fit to show"));
    }
}

/// LH2a.
#[test]
fn w29_a_link_reads_no_older_version_once_that_of_its_start_is_erased() {
    let mut ring = Ring::with_project();
    assert_eq!(ring.deposit(OWNER, "f"), saved(1));
    assert_eq!(ring.run(OWNER, file("f"), save(Condition::Always, b"fit to show")), saved(2));
    ring.link(GUEST, "", Right::Read, 0);
    assert_eq!(ring.run(OWNER, file("f"), save(Condition::Always, b"later")), saved(3));
    assert!(ring.run(OWNER, file("f"), Op::Erase(VersionNumber(2))).is_applied());
    assert!(ring.serves(GUEST, "f", b"later") && !ring.serves(GUEST, "f", b"f"));
}

/// LH1. The old names would fill several proofs. Deletes since the link then renew their leaves, so that none is skipped.
#[test]
fn w29_a_links_page_never_ends_at_a_name_that_was_deleted_before_it() {
    let mut ring = Ring::with_project();
    let named = |step, kind: &str| {
        let tail = kind.repeat(200);
        Vec::from_iter((0..1600).step_by(step).map(|number| format!("out/{number:04}-{tail}")))
    };
    let (old, live) = (named(1, "-old"), named(2, "live"));
    ring.for_all(&[&old[..], &live].concat(), &save(Condition::Always, b""));
    ring.for_all(&old, &DELETE);
    ring.link(GUEST, "out/", Right::Read, 0);
    let moment = ring.now();
    for deleted in [&[], &live[..]] {
        ring.for_all(deleted, &DELETE);
        for limit in [1, 7, 1000] {
            let (mut listed, mut next) = (Vec::new(), Some(String::new()));
            while let Some(from) = next {
                let items;
                (items, next) = ring.page(GUEST, &from, limit, moment);
                assert!(next.as_ref().is_none_or(|next| live.contains(next) && *next > from), "{next:?}");
                listed.extend(items.into_iter().map(|(path, _)| path));
            }
            assert!(listed == live, "{} of {}", listed.len(), live.len());
        }
    }
}

// Known issue LH3a.
#[test]
#[should_panic(expected = "the proof of the totals names an owner")]
fn w28_the_totals_that_a_guest_has_proved_name_nobody() {
    let mut ring = Ring::with_project();
    assert_eq!(ring.run(GUEST, file(""), ring.takeover_of(project(), &ADMINISTRATORS)), DONE);
    ring.link(OTHER, "in/", Right::Add, 1 << 20);
    assert!(ring.tells(OTHER, Query::Account(file(""))));
    let proof = encode(&ring.evidence(&Query::Account(file(""))).1);
    assert!(!proof.windows(32).any(|it| it == public(GUEST).0), "the proof of the totals names an owner");
}

// Known issue LH4a.
#[test]
#[should_panic(expected = "its outcome tells of the deleted file")]
fn w29_a_drop_box_cannot_tell_a_name_that_was_deleted_before_it() {
    let mut ring = Ring::with_project();
    assert_eq!(ring.deposit(OWNER, "in/old"), saved(1));
    assert_eq!(ring.run(OWNER, file("in/old"), DELETE), saved(2));
    ring.link(GUEST, "in/", Right::Add, 1 << 20);
    let [old, new] = ["in/old", "in/new"].map(|path| ring.deposit(GUEST, path));
    assert!(old.is_applied() && new.is_applied());
    assert_eq!(old, new, "its outcome tells of the deleted file");
}

#[test]
fn w28_a_guest_makes_nothing_that_leads_out_of_her_folder() {
    let mut ring = Ring::with_project();
    ring.give(GUEST, "paper/", Right::Write, None);
    ring.link(OTHER, "paper/", Right::Add, 1 << 20);
    let content = content::Content::of_chunk(b"../secret");
    let symbolic = |mode: &str| {
        let metadata = Metadata::from_iter([(mode::MODE.into(), mode.as_bytes().to_vec().into())]);
        Op::Save { condition: Condition::Always, content, metadata }
    };
    let refused = Outcome::Refused(Refusal::LeadsOut);
    for who in [GUEST, OTHER] {
        for mode in ["0120777", "120777", "41471"] {
            assert_eq!(ring.run(who, file("paper/draft"), symbolic(mode)), refused);
        }
        let long = format!("paper/{}", "n".repeat(256));
        for path in [&long, "paper/a\0b", "paper/bytes/", "paper/.keel-kept-0/x"] {
            assert_eq!(ring.deposit(who, path), refused, "{path}");
        }
        assert_eq!(["paper/../x", "paper/./x", "paper//x"].map(|path| ring.deposit(who, path)), [refused; 3]);
    }
    assert_eq!(ring.run(GUEST, file("paper/plain"), symbolic("0100644")), saved(1));
    assert_eq!(ring.run(OWNER, file("paper/in/link"), symbolic("0120777")), saved(1));
    for (from, to) in [("paper/in/link", "paper/link"), ("paper/plain", "paper/../plain")] {
        let (version, replaces) = (VersionNumber(1), VersionNumber(0));
        let moved = Move { from: from.into(), version, content, to: to.into(), replaces, path_tag: None };
        assert_eq!(ring.run(GUEST, file(to), Op::Move(vec![moved])), refused);
    }
    assert_eq!(ring.run(GUEST, file("paper/in/link"), Op::Delete { condition: Condition::Always }), saved(2));
}

#[test]
fn w28_a_folders_reader_sees_it_as_it_was_and_a_link_does_not() {
    let mut ring = Ring::with_project();
    assert_eq!(["a/f", "b"].map(|path| ring.deposit(OWNER, path)), [saved(1); 2]);
    let at = snapshot::At::Time(ring.tip.header.time);
    ring.give(GUEST, "a/", Right::Read, None);
    ring.link(OTHER, "a/", Right::Read, 0);
    let earlier = |path| Query::Earlier(file(path), at.clone());
    assert!(ring.tells(GUEST, earlier("a/f")));
    assert!(!ring.tells(GUEST, earlier("b")) && !ring.tells(OTHER, earlier("a/f")));
    assert!(ring.tells(GUEST, earlier("a")) && !ring.tells(OTHER, earlier("a")));
}

#[test]
fn w29_a_link_ends_with_its_makers_right() {
    const SECOND: u32 = 33;
    let mut ring = Ring::with_project();
    assert_eq!(ring.run(OWNER, file(""), share(SECOND, Some(Right::Own))), DONE);
    ring.link(GUEST, "", Right::Read, 0);
    ring.link(OTHER, "in/", Right::Add, 1 << 20);
    assert!(ring.tells(GUEST, listing("", false)));
    assert_eq!(ring.deposit(OTHER, "in/a"), saved(1));
    assert_eq!(ring.run(SECOND, file(""), share(OWNER, None)), DONE);
    assert!(!ring.tells(GUEST, listing("", false)));
    assert_eq!(ring.deposit(OTHER, "in/b"), DENIED);
}

#[test]
fn w29_a_link_stays_ended_when_its_maker_is_an_owner_again() {
    const SECOND: u32 = 33;
    const LATE: u32 = 34;
    const THEIRS: u32 = 35;
    let mut ring = Ring::with_project();
    assert_eq!(ring.run(OWNER, file(""), share(SECOND, Some(Right::Own))), DONE);
    ring.link(GUEST, "", Right::Read, 0);
    ring.give(OTHER, "", Right::Add, None);
    let until = Some(Time((ring.time + 10 * MINUTE).0 / 1_000_000 * 1_000_000));
    let link = |who| {
        let link = Some(grant::Link { bytes_left: 0 });
        Op::Grant(Box::new(GrantChange {
            who: public(who),
            folder: "".into(),
            right: Some(Right::Read),
            until,
            link,
        }))
    };
    let steps = [
        (OWNER, link(LATE)),
        (SECOND, link(THEIRS)),
        (SECOND, share(OWNER, Some(Right::Write))),
        (SECOND, share(OWNER, Some(Right::Own))),
    ];
    // A later ring that catches up may execute all of these in one block.
    let mut draft = ring.draft();
    for (author, op) in steps {
        assert_eq!(draft.push(ring.entry(author, file(""), op)).unwrap(), DONE);
    }
    ring.commit(draft);
    let rights = [GUEST, LATE, THEIRS, OTHER].map(|who| ring.shown(who));
    assert_eq!(rights, [None, None, Some(Right::Guest), Some(Right::Add)]);
    assert_eq!([GUEST, LATE, THEIRS].map(|who| ring.tells(who, listing("", false))), [false, false, true]);
}

#[test]
fn w29_a_drop_box_counts_a_bundle_only_when_it_is_published() {
    let mut ring = Ring::with_project();
    ring.link(GUEST, "in/", Right::Add, 3 * grant::LEAST_DROPPED_BYTES);
    let bundled = |nonce| {
        let op = save(Condition::Absent, b"x");
        Op::Bundled(bundle::Bundled { nonce, folder_bytes: 3, op }.into()).with_names(Names::Tree)
    };
    let publish = |nonce, changes| {
        let publication = bundle::bundle_id(&public(GUEST), nonce);
        Op::Publish(publication::Publish { publication, changes, era: Era(0) }).with_names(Names::Tree)
    };
    let full = Outcome::Refused(Refusal::LinkFull);
    let outcomes = ["in/a", "in/b", "in/c", "in/d"].map(|path| ring.run(GUEST, file(path), bundled(1)));
    assert_eq!(outcomes, [saved(1), saved(1), saved(1), full]);
    assert_eq!(["in/x", "in/y"].map(|path| ring.run(GUEST, file(path), bundled(2))), [saved(1); 2]);
    assert_eq!(ring.run(GUEST, file("in/"), publish(2, 2)), DONE);
    assert_eq!(ring.run(GUEST, file("in/"), publish(1, 3)), full);
    assert_eq!(["in/e", "in/f"].map(|path| ring.deposit(GUEST, path)), [saved(1), full]);
}

/// GS7a.
#[test]
fn w29_a_link_cannot_tell_a_name_that_was_deleted_before_it() {
    let mut ring = Ring::with_project();
    assert_eq!(["f", "later"].map(|path| ring.deposit(OWNER, path)), [saved(1); 2]);
    assert_eq!(ring.run(OWNER, file("f"), Op::Delete { condition: Condition::Always }), saved(2));
    ring.pass(MINUTE);
    ring.link(GUEST, "", Right::Read, 0);
    ring.give(OTHER, "", Right::Read, Some(MINUTE));
    assert_eq!(ring.run(OWNER, file("later"), Op::Delete { condition: Condition::Always }), saved(2));
    let is_shown = |query: Query| {
        ring.tip.state.prove(&ring.tip.header.range, &query).unwrap().0 != Found::Version(None)
    };
    let link =
        ring.tip.state.guest(project().id, public(GUEST)).unwrap().unwrap().among_clients_of(Ruleset::V4);
    let shown = ["f", "never", "later"].map(|path| is_shown(link.query_for(&Query::Latest(file(path)))));
    assert_eq!(shown, [false, false, true]);
    for (path, number) in [("f", 1), ("f", 2), ("f", 3), ("never", 1)] {
        assert!(!ring.tells(GUEST, Query::Version(file(path), VersionNumber(number))), "{path} {number}");
    }
    // A server that lies cannot hide the delete from anyone else in that way.
    assert!([OWNER, OTHER].iter().all(|who| is_shown(Query::LatestForLink(file("f"), public(*who)))));
}

/// GS11.
#[test]
fn w28_whoever_may_add_gives_no_record_to_a_folder_of_others_files() {
    let mut ring = Ring::with_project();
    ring.give(GUEST, "in/", Right::Add, None);
    ring.link(OTHER, "in/", Right::Add, 1 << 20);
    for (author, path) in
        [(OWNER, "in/theirs/m"), (GUEST, "in/theirs/z"), (GUEST, "in/hers/a"), (OTHER, "in/box/a")]
    {
        assert_eq!(ring.deposit(author, path), saved(1));
    }
    assert_eq!(ring.run(GUEST, file("in/theirs/"), save(Condition::Always, b"")), DENIED);
    let mut mark = |author, path| ring.run(author, file(path), save(Condition::Absent, b""));
    let exists = Outcome::Conflict { latest: VersionNumber(0), live: true };
    assert_eq!([mark(GUEST, "in/theirs/"), mark(GUEST, "in/"), mark(OTHER, "in/box/")], [exists; 3]);
    assert_eq!([mark(GUEST, "in/hers/"), mark(OTHER, "in/new/"), mark(OWNER, "in/theirs/")], [saved(1); 3]);
}

#[test]
fn e5_under_ruleset_3_whoever_may_add_gives_any_folder_its_record() {
    let mut ring = Ring::with_project_under(Ruleset::V3);
    ring.give(GUEST, "in/", Right::Add, None);
    assert_eq!(ring.deposit(OWNER, "in/theirs/m"), saved(1));
    assert_eq!(ring.run(GUEST, file("in/theirs/"), save(Condition::Absent, b"")), saved(1));
}

/// Her file's first version and the name `out/g` were gone before the link, and a second link comes at level 4.
fn upgraded_with_a_link() -> (Ring, Moment) {
    let mut ring = Ring::with_project_under(Ruleset::V3);
    assert_eq!(["out/f", "out/g"].map(|path| ring.deposit(OWNER, path)), [saved(1); 2]);
    let before = ring.now();
    assert_eq!(ring.run(OWNER, file("out/f"), save(Condition::Always, b"fit to show")), saved(2));
    assert_eq!(ring.run(OWNER, file("out/g"), DELETE), saved(2));
    ring.pass(MINUTE);
    ring.link(GUEST, "out/", Right::Read, 0);
    ring.raise_level();
    ring.link(GUEST, "other/", Right::Read, 0);
    (ring, before)
}

#[test]
fn w29_a_link_of_level_3_shows_the_same_at_level_4() {
    let (mut ring, before) = upgraded_with_a_link();
    assert_eq!(ring.run(OWNER, file("out/f"), save(Condition::Always, b"later")), saved(3));
    assert!(ring.serves(GUEST, "out/f", b"later") && ring.serves(GUEST, "out/f", b"fit to show"));
    assert!(
        !ring.serves(GUEST, "out/f", b"out/f")
            && !ring.tells(GUEST, Query::Version(file("out/f"), VersionNumber(1)))
    );
    let (prefix, from) = (file("out/"), String::new());
    let earlier = Query::ListAt { prefix, from, delimiter: None, deleted: false, limit: 9, moment: before };
    assert!(!ring.tells(GUEST, earlier));
    assert_eq!(ring.page(GUEST, "", 9, ring.now()), (vec![("out/f".into(), 3)], None));
}

// Known issue GS7a.
#[test]
#[should_panic(expected = "it is shown the delete")]
fn w29_a_link_of_an_upgraded_cluster_cannot_tell_a_name_that_was_deleted_before_it() {
    let (ring, _) = upgraded_with_a_link();
    let told = ring.told(GUEST, Query::Latest(file("out/g")));
    assert_eq!(told, Some(Found::Version(None)), "it is shown the delete");
}

/// GS8a.
#[test]
fn w28_whoever_may_add_is_told_only_of_a_version_that_she_may_replace() {
    let mut ring = Ring::with_project();
    ring.give(GUEST, "in/", Right::Add, None);
    ring.link(OTHER, "in/", Right::Add, 1 << 20);
    for (author, path) in [(GUEST, "in/hers"), (OWNER, "in/theirs"), (OTHER, "in/dropped")] {
        assert_eq!(ring.deposit(author, path), saved(1));
    }
    let last = |path| Query::History { key: file(path), before: None, limit: 1 };
    assert_eq!(
        ["in/hers", "in/theirs", "in/none"].map(|path| ring.tells(GUEST, last(path))),
        [true, false, false]
    );
    assert!(!ring.tells(OTHER, last("in/dropped")));
    ring.pass(OWN_FOR);
    assert!(!ring.tells(GUEST, last("in/hers")));
}

#[test]
fn w29_a_drop_box_replaces_nothing_and_fills_up() {
    let mut ring = Ring::with_project();
    ring.link(GUEST, "in/", Right::Add, 2 * grant::LEAST_DROPPED_BYTES + 1);
    let full = Outcome::Refused(Refusal::LinkFull);
    let outcomes = ["in/a", "in/a", "out", "in/b", "in/c"].map(|path| ring.deposit(GUEST, path));
    assert_eq!(outcomes, [saved(1), DENIED, DENIED, saved(1), full]);
    let (content, metadata) = (content::Content::of_chunk(b""), Metadata::new());
    let action = Action::Save { condition: Condition::Always, content, metadata, completes: None };
    let uncounted = Op::Call(Box::new(Call { token: None, alias: None, action }));
    assert_eq!(ring.run(GUEST, file("in/c"), uncounted), DENIED);
    assert!(!ring.tells(GUEST, Query::Latest(file("in/a"))));
}
