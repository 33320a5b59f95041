//! What a real server does for a machine, as seen by a probe that the lab's hook puts in place of the consensus
//! part.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, SystemTime};

use keel_machine::{Action, Event, Input, Instant, Machine, Notice, Now, Part, RareEvent, Ticket, Write};
use keel_net::random_key;
use keel_proof::{Administrators, Hash, Layout, RingId, Role, SecretKey, ServerId, Site, SiteId, Time};
use keel_server::{Config, Error, Folder, Hooks, Server};

const SIGN: Duration = Duration::from_millis(30);
const SYNC: Duration = Duration::from_millis(20);
const LIFE: Duration = Duration::from_millis(50);

/// Asks for two signatures and a sync, and reports the answers. Some time after the last, it panics.
struct Probe {
    key: SecretKey,
    started: Option<Instant>,
    awaited: usize,
    dies: Option<Instant>,
    report: mpsc::Sender<(Duration, Input)>,
}

impl Machine for Probe {
    fn handle(&mut self, now: Now, input: Input, _: &mut Vec<Action>) {
        if matches!(input, Input::Signed(_) | Input::Synced(_)) {
            self.report.send((now.instant.since(self.started.unwrap()), input)).unwrap();
            self.awaited -= 1;
            self.dies = (self.awaited == 0).then(|| now.instant + LIFE);
        }
    }

    fn poll(&mut self, now: Now, out: &mut Vec<Action>) {
        assert!(self.dies.is_none_or(|dies| now.instant < dies), "the probe's time is up");
        if self.started.is_none() {
            self.started = Some(now.instant);
            out.extend([1, 2].map(|byte| Action::Sign(self.key.clone(), Hash([byte; 32]))));
            out.extend([Action::Write(Write::Record(vec![1].into())), Action::Sync(Ticket(7))]);
            out.push(Action::Notice(Notice::Rare(RingId(0), RareEvent::Resigned)));
        }
    }

    fn deadline(&self) -> Option<Instant> {
        self.dies
    }
}

struct Doomed;

impl Machine for Doomed {
    fn handle(&mut self, _: Now, _: Input, _: &mut Vec<Action>) {}

    fn poll(&mut self, _: Now, _: &mut Vec<Action>) {
        panic!("it is doomed");
    }

    fn deadline(&self) -> Option<Instant> {
        None
    }
}

/// These tests run one at a time, since a server stops on any panic in its process.
static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

/// One server of a cluster whose other four never start. They are primaries.
fn found(folder: &Folder, our_role: Role) {
    let (identity, first_key) = (random_key(), keel_proof::VotingKeys::make(|_| random_key()));
    let (mut sites, mut servers, mut voting) = (Vec::new(), Vec::new(), BTreeMap::new());
    for number in 0..5 {
        let (id, site, name) = (ServerId(number.into()), SiteId(number), number.to_string());
        let ours = |key: &SecretKey| if number == 0 { key.public() } else { random_key().public() };
        let (role, address) = (if number == 0 { our_role } else { Role::Primary }, "127.0.0.1:0".into());
        sites.push(Site { id: site, name: name.clone(), round_trips_ms: Vec::new() });
        servers.push(keel_proof::Server { id, name, site, role, address, identity: ours(&identity) });
        voting.insert(
            id,
            keel_proof::VotingKeys { rings: ours(&first_key.rings), catalog: ours(&first_key.catalog) },
        );
    }
    voting.retain(|id, _| servers[id.0 as usize].role == Role::Primary);
    let administrators = Administrators { keys: [random_key().public()].into(), threshold: 1 };
    let layout = Layout { name: "test".into(), time: Time(0), administrators, sites, servers, voting };
    let config =
        Config { sign_ms: SIGN.as_millis() as u64, sync_ms: SYNC.as_millis() as u64, ..Config::default() };
    folder.create(&identity, Some(&first_key).filter(|_| our_role == Role::Primary)).unwrap();
    folder.join(&layout.found().unwrap(), &config).unwrap();
    assert!(matches!(folder.create(&identity, Some(&first_key)), Err(Error::AlreadyCreated(_))));
}

#[test]
fn a_server_signs_in_turn_syncs_keeps_time_and_stops_on_a_panic() {
    let _alone = ONE_AT_A_TIME.lock();
    let temporary = tempfile::tempdir().unwrap();
    let (folder, key, (report, answers)) = (Folder::new(temporary.path()), random_key(), mpsc::channel());
    found(&folder, Role::Primary);
    let expected = [1, 2].map(|byte| key.sign(&Hash([byte; 32])));
    let probe =
        move || Probe { key: key.clone(), started: None, awaited: 3, dies: None, report: report.clone() };
    let hooks = Hooks {
        wrap: Some(Box::new(
            move |part, _, _, real| if part == Part::Consensus { Box::new(probe()) } else { real },
        )),
        ..Hooks::default()
    };
    let server = Server::start(&folder, hooks).unwrap();
    let metrics = server.metrics();
    assert!(matches!(server.wait(), Error::Panicked(thread) if thread == "consensus"));

    assert_eq!(metrics.event(RareEvent::Resigned).get(), 1);
    let mut signatures = Vec::new();
    for (after, answer) in answers.try_iter() {
        match answer {
            Input::Signed(signature) => {
                signatures.push(signature);
                assert!(after >= SIGN * signatures.len() as u32);
            }
            other => assert!(matches!(other, Input::Synced(Ticket(7))) && after >= SYNC),
        }
    }
    assert_eq!(signatures, expected);
}

#[test]
fn a_secondary_stops_on_a_panic_too_though_its_part_runs_beside_the_network() {
    let _alone = ONE_AT_A_TIME.lock();
    let temporary = tempfile::tempdir().unwrap();
    let folder = Folder::new(temporary.path());
    found(&folder, Role::Secondary);
    let hooks = Hooks { wrap: Some(Box::new(|_, _, _, _| Box::new(Doomed))), ..Hooks::default() };
    let server = Server::start(&folder, hooks).unwrap();
    assert!(matches!(server.wait(), Error::Panicked(part) if part == "reads"));
}

#[test]
fn a_vote_log_that_another_version_wrote_is_refused_and_kept() {
    let _alone = ONE_AT_A_TIME.lock();
    let temporary = tempfile::tempdir().unwrap();
    let folder = Folder::new(temporary.path());
    found(&folder, Role::Primary);
    fs::remove_dir_all(folder.data()).unwrap();
    let record_of_unknown_kind = vec![u8::MAX];
    keel_store::found(&folder.data(), folder.identity().unwrap().public(), record_of_unknown_kind.into())
        .unwrap();

    // The second start shows that the first left the record in place.
    for _ in 0..2 {
        let refusal = Server::start(&folder, Hooks::default()).err().expect("the server started");
        assert!(refusal.to_string().contains("cannot read a record of the vote log"), "{refusal}");
    }
}

/// Every file and folder below this one, with its time and its bytes.
fn contents(folder: &Path) -> BTreeMap<PathBuf, (SystemTime, Vec<u8>)> {
    let mut found = BTreeMap::new();
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        found.extend(if path.is_dir() { contents(&path) } else { BTreeMap::new() });
        found.insert(
            path.clone(),
            (path.metadata().unwrap().modified().unwrap(), fs::read(path).unwrap_or_default()),
        );
    }
    found
}

/// A primary's folder, whose store has been opened once.
fn used(temporary: &Path, name: &str) -> Folder {
    let folder = Folder::new(temporary.join(name));
    found(&folder, Role::Primary);
    let (identity, directory) = (folder.identity().unwrap().public(), folder.directory().unwrap());
    let config = keel_store::Config::new(Role::Primary);
    keel_store::Store::open(&folder.data(), identity, &config, &directory, &Default::default(), drop)
        .unwrap();
    folder
}

#[track_caller]
fn assert_refused_and_untouched(folder: &Folder, why: &str) {
    let before = contents(folder.path());
    let refusal = Server::start(folder, Hooks::default()).err().expect("the server started");
    assert!(refusal.to_string().contains(why), "{refusal}");
    assert!(contents(folder.path()) == before, "the folder was changed");
}

#[test]
fn the_data_of_another_cluster_is_refused_and_untouched() {
    let _alone = ONE_AT_A_TIME.lock();
    let temporary = tempfile::tempdir().unwrap();
    let folder = used(temporary.path(), "ours");
    let mut founded_again = folder.directory().unwrap().directory_file();
    founded_again.founding.time = Time(1);
    folder.keep(&founded_again).unwrap();
    assert_refused_and_untouched(&folder, "holds the data of cluster");
}

#[test]
fn the_data_of_another_server_is_refused_and_untouched() {
    let _alone = ONE_AT_A_TIME.lock();
    let temporary = tempfile::tempdir().unwrap();
    let [ours, theirs] = ["ours", "theirs"].map(|name| used(temporary.path(), name));
    fs::remove_dir_all(ours.data()).and_then(|()| fs::create_dir(ours.data())).unwrap();
    fs::rename(theirs.data().join("log"), ours.data().join("log")).unwrap();
    assert_refused_and_untouched(&ours, "does not say which server's");

    fs::rename(ours.data().join("log"), theirs.data().join("log")).unwrap();
    fs::rename(theirs.data(), ours.data()).unwrap();
    assert_refused_and_untouched(&ours, "holds the data of the server");
}

#[test]
fn a_server_does_not_start_without_the_votes_of_a_ring_that_its_directory_lacks() {
    let _alone = ONE_AT_A_TIME.lock();
    let temporary = tempfile::tempdir().unwrap();
    let folder = Folder::new(temporary.path());
    found(&folder, Role::Primary);
    fs::remove_dir_all(folder.data()).unwrap();
    let vote_state = keel_proof::encode(&(1u8, RingId(99), 1u8, [0u8; 19]));
    keel_store::found(&folder.data(), folder.identity().unwrap().public(), vote_state.into()).unwrap();

    for _ in 0..2 {
        let refusal = Server::start(&folder, Hooks::default()).err().expect("the server started");
        assert!(matches!(refusal, Error::UnknownRing(RingId(99))), "{refusal}");
    }
}

/// As the reads part, it tells of a directory. As the consensus part, it then votes, and panics once that is synced.
struct Messenger(Option<Event>, mpsc::Sender<Input>);

impl Machine for Messenger {
    fn handle(&mut self, _: Now, input: Input, out: &mut Vec<Action>) {
        let is_synced = matches!(input, Input::Synced(_));
        if is_synced || matches!(input, Input::Event(Event::Directory(_))) {
            self.1.send(input).unwrap();
            assert!(!is_synced, "the messenger is done");
            out.extend([Action::Write(Write::Record(vec![1].into())), Action::Sync(Ticket(7))]);
        }
    }

    fn poll(&mut self, _: Now, out: &mut Vec<Action>) {
        out.extend(self.0.take().map(|event| Action::Tell(Part::Consensus, event)));
    }

    fn deadline(&self) -> Option<Instant> {
        None
    }
}

#[test]
fn a_new_directory_is_stored_before_the_next_vote_and_no_machine_waits_for_that() {
    let _alone = ONE_AT_A_TIME.lock();
    let temporary = tempfile::tempdir().unwrap();
    let (folder, (report, inputs)) = (Folder::new(temporary.path()), mpsc::channel());
    found(&folder, Role::Primary);
    // Whoever opens this for writing hangs until it is read.
    let draft = temporary.path().join("founding.draft");
    assert!(std::process::Command::new("mkfifo").arg(&draft).status().unwrap().success());
    let wrap: keel_server::Wrap = Box::new(move |part, context, _, _| {
        let news = (part == Part::Reads).then(|| Event::Directory(Arc::clone(&context.directory)));
        Box::new(Messenger(news, report.clone()))
    });
    let server = Server::start(&folder, Hooks { wrap: Some(wrap), ..Hooks::default() }).unwrap();
    assert!(matches!(inputs.recv_timeout(Duration::from_secs(60)), Ok(Input::Event(_))));
    assert!(inputs.recv_timeout(SYNC * 25).is_err());
    assert!(!fs::read(&draft).unwrap().is_empty());
    assert!(matches!(server.wait(), Error::Panicked(_)));
    assert!(matches!(inputs.try_recv(), Ok(Input::Synced(_))));
}
