use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;

use keel_client::Profile;
use keel_client::core::{Floor, Session};
use keel_proof::catalog::{LAYOUT, Record};
use keel_proof::*;

use crate::histories::reports_a_loss;
use crate::ring::{HOME, Moment, Ring, START, founding, owner, secret};

fn floor(ring: u64, height: u64) -> Floor {
    let (range, mark) =
        (KeyRange::born_in(RingId(ring)), state::Mark { term: Term(1), height: Height(height) });
    Floor { range, era: Era(0), epoch: Epoch(0), mark, time: START, ancestors: Vec::new() }
}

#[test]
fn a_key_is_private_and_never_replaced() {
    let folder = tempfile::tempdir().unwrap();
    Profile::create(&folder, &founding(), &owner(), HOME).unwrap();
    assert_eq!(fs::metadata(folder.path().join("user.key")).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(Profile::create(&folder, &founding(), &secret("user", 1), HOME).is_err());
    assert_eq!(Profile::open(&folder).unwrap().key().public(), owner().public());
}

#[tokio::test]
async fn commands_that_share_a_profile_merge_their_floors() {
    let folder = tempfile::tempdir().unwrap();
    let profile = Profile::create(&folder, &founding(), &owner(), HOME).unwrap();
    let users: Vec<_> = (1..=16).map(|number| (number, profile.connect().unwrap())).collect();
    std::thread::scope(|scope| {
        for (number, user) in &users {
            user.session().raise(floor(0, *number));
            user.session().raise(floor(*number, 7));
            scope.spawn(|| profile.remember(user).unwrap());
        }
    });
    let expected = (0..=16).map(|ring| floor(ring, if ring == 0 { 16 } else { 7 }));
    assert!(profile.connect().unwrap().session().floors().iter().cloned().eq(expected));
}

#[tokio::test]
async fn a_damaged_memory_is_an_error_and_not_a_fresh_start() {
    let folder = tempfile::tempdir().unwrap();
    let profile = Profile::create(&folder, &founding(), &owner(), HOME).unwrap();
    let user = profile.connect().unwrap();
    user.session().raise(floor(1, 7));
    profile.remember(&user).unwrap();

    let mut files = fs::read_dir(folder.path().join("seen")).unwrap().map(|file| file.unwrap().path());
    let path = files.find(|path| path.to_string_lossy().contains("floors-")).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    bytes[52] ^= 1;
    fs::write(&path, bytes).unwrap();
    assert!(profile.connect().is_err_and(|error| error.to_string().contains("is damaged")));
}

const MOVER: ServerId = ServerId(0);

/// Has the catalog publish a new address of one server, in place of this version of its record. Returns the file that a
/// server would then keep.
fn moved(catalog: &mut Ring, replaces: u64, address: &str) -> DirectoryFile {
    let server = Server { address: address.into(), ..catalog.directory.servers[&MOVER].clone() };
    let command = Command::Publish(vec![(VersionNumber(replaces), Record::Server(server))]);
    let order = catalog.directory.order(START + std::time::Duration::from_secs(1), command);
    let moment = catalog.apply(&owner(), "", Op::Order(order.signed_by(&secret("admin", 0)).into()));
    let file = listed(&moment);
    assert_eq!(file.clone().open().unwrap().servers[&MOVER].address, address);
    file
}

fn listed(moment: &Moment) -> DirectoryFile {
    let prefix = Key::new(ProjectId::CATALOG, LAYOUT);
    let listing =
        Query::List { prefix, from: String::new(), delimiter: None, deleted: false, limit: u32::MAX };
    let Answer { epoch_changes, certificate, proof } = moment.answer(&listing);
    let layouts = vec![LayoutProof { epoch_changes, pages: vec![(certificate, proof)] }];
    DirectoryFile { founding: founding(), layouts, introductions: Vec::new() }
}

/// Logs in with the file, and returns the address that the profile's next command would dial.
fn address_after(folder: &Path, file: &DirectoryFile) -> Result<String, keel_client::Error> {
    let profile = Profile::join(folder, &file.clone().open().unwrap(), &owner(), HOME)?;
    let user = profile.connect()?;
    profile.remember(&user)?;
    Ok(user.client().directory().servers[&MOVER].address.clone())
}

#[test]
fn a_founding_file_holds_only_what_its_clusters_catalog_has_certified() {
    let (mut catalog, mut forger) = (Ring::catalog(), Ring::catalog());
    let (sound, forged) = (moved(&mut catalog, 0, "true:1"), moved(&mut forger, 0, "forged:1"));
    let [(certificate, _), (forged_certificate, forged_proof)] =
        [&sound, &forged].map(|file| file.layouts[0].pages[0].clone());
    let header = forged_certificate.header.clone();
    let unsigned = Certificate(Arc::new(QuorumCert { header, ..(*certificate.0).clone() }));
    for pages in [vec![(unsigned, forged_proof.clone())], vec![(certificate, forged_proof)], vec![]] {
        let layouts = vec![LayoutProof { epoch_changes: Vec::new(), pages }];
        assert!(DirectoryFile { layouts, ..sound.clone() }.open().is_err());
    }
    // The true id, with the sender's own catalog.
    let mut other = forged;
    other.founding.name = "another".into();
    assert!(other.open().is_err());
}

#[tokio::test]
async fn a_founding_file_brings_a_profile_forward_and_never_back() {
    let (mut catalog, folder) = (Ring::catalog(), tempfile::tempdir().unwrap());
    let files = [moved(&mut catalog, 0, "old:1"), moved(&mut catalog, 1, "new:1"), founding().into()];
    let addresses = [0, 1, 0, 2].map(|at| address_after(folder.path(), &files[at]).unwrap());
    assert_eq!(addresses, ["old:1", "new:1", "new:1", "new:1"]);
    assert_eq!(Profile::open(&folder).unwrap().directory().directory_file(), files[1]);
}

#[tokio::test]
async fn only_a_recovery_of_the_catalog_lets_a_lower_number_replace_a_record() {
    let (mut catalog, folder) = (Ring::catalog(), tempfile::tempdir().unwrap());
    catalog.certify(START, None);
    let (mut liars, mut recovered) = (catalog.fork(), catalog.fork());
    moved(&mut catalog, 0, "lost:1");
    let lost = moved(&mut catalog, 1, "lost:2");
    assert_eq!(address_after(folder.path(), &lost).unwrap(), "lost:2");

    let deceived = tempfile::tempdir().unwrap();
    address_after(deceived.path(), &lost).unwrap();
    let id = liars.epoch_chain.committee().members[0].server.0;
    let member = secret("identity", id);
    let voting = OfferedKey::new(&secret("new voting", id), member.public());
    liars.apply(&member, "", Op::Rekey { epoch: Epoch(0), voting });
    assert_eq!(liars.epoch_chain.committee().epoch, Epoch(1));
    assert_eq!(address_after(deceived.path(), &moved(&mut liars, 0, "liars:1")).unwrap(), "lost:2");

    recovered.recover();
    let files = [moved(&mut recovered, 0, "new:1"), moved(&mut recovered, 1_000_000_001, "new:2"), lost];
    let addresses = [0, 2, 1, 0].map(|at| address_after(folder.path(), &files[at]).unwrap());
    assert_eq!(addresses, ["new:1", "new:1", "new:2", "new:2"]);
}

#[tokio::test]
async fn a_founding_file_signed_with_retired_keys_changes_no_profile_that_knows_better() {
    let (mut catalog, folder) = (Ring::catalog(), tempfile::tempdir().unwrap());
    let first = moved(&mut catalog, 0, "true:1");
    let mut thief = catalog.fork();
    catalog.retire_administrators();
    address_after(folder.path(), &first).unwrap();
    let profile = Profile::open(&folder).unwrap();
    let user = profile.connect().unwrap();
    user.client().follow(RingId::CATALOG, catalog.epoch_chain.since(Epoch(0))).unwrap();
    profile.remember(&user).unwrap();

    assert_eq!(address_after(folder.path(), &moved(&mut thief, 1, "thief:1")).unwrap(), "true:1");
    thief.recover();
    let error = address_after(folder.path(), &moved(&mut thief, 2, "thief:2")).unwrap_err();
    assert!(format!("{error:?}").contains("contradicts"), "{error:?}");
    assert_eq!(Profile::open(&folder).unwrap().directory().directory_file(), first);
}

#[test]
fn a_directory_keeps_its_proof_of_records_that_a_recovery_lost() {
    let mut catalog = Ring::catalog();
    catalog.certify(START, None);
    let mut recovered = catalog.fork();
    let mut directory = moved(&mut catalog, 0, "lost:1").open().unwrap();
    recovered.recover();
    let empty = listed(&recovered.certify(START, None)).open().unwrap();
    assert!(directory.adopt(Arc::clone(&empty.layouts()[0])));
    assert_eq!(directory.directory_file().open().unwrap().servers[&MOVER].address, "lost:1");
}

/// A profile's `memory` in format 5, with no records.
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
struct EarlierMemory {
    floors: BTreeMap<RingId, EarlierFloor>,
    epoch_changes: BTreeMap<RingId, (Epoch, Vec<EpochChange>)>,
    no_records_or_names: [u32; 2],
    confirmation_due: Time,
}

/// Its epoch, height, view and last recovery. It names no committees, and no fork.
type EarlierFloor = (Epoch, Height, View, Option<(Epoch, u64)>, [u8; 9]);

impl Document for EarlierMemory {
    const KIND: &'static str = "memory";
    const FORMAT: u32 = 5;
}

/// The floors of a profile that Keel 0.1 left with a floor at this header and with the ring's epoch changes, once the
/// profile has been converted.
fn converted(ring: &Ring, seen: &Moment) -> Vec<Floor> {
    let (folder, Header { ring: id, epoch, height, .. }) =
        (tempfile::tempdir().unwrap(), seen.certificate.header.clone());
    let followed = (ring.epoch_chain.committee().epoch, ring.epoch_chain.since(Epoch(0)).to_vec());
    let memory = EarlierMemory {
        floors: [(id, (epoch, height, View(0), Some((Epoch(0), 0)), [0; 9]))].into(),
        epoch_changes: [(ring.epoch_chain.ring(), followed)].into(),
        no_records_or_names: [0; 2],
        confirmation_due: Time(0),
    };
    let profile = Profile::create(&folder, &ring.directory.founding, &owner(), HOME).unwrap();
    fs::write(folder.path().join("memory"), memory.to_text()).unwrap();
    let before = profile.connect().unwrap();
    profile.remember(&before).unwrap();
    let after = profile.connect().unwrap();
    assert!(!folder.path().join("memory").exists() && before.session().floors() == after.session().floors());
    assert_eq!(after.client().committee(ring.epoch_chain.ring()), *ring.epoch_chain.committee());
    after.session().floors().iter().cloned().collect()
}

fn under_the_first_rules() -> Ring {
    let mut founding = founding();
    founding.rings.iter_mut().for_each(|plan| plan.ruleset = Ruleset::V0);
    Ring::founded_by(founding)
}

fn upgrade(ring: &mut Ring) {
    let epoch = ring.epoch_chain.committee().epoch;
    let key = ring.epoch_chain.committee().range.start.path.clone();
    ring.apply(&secret("identity", 10), &key, Op::RaiseRules { epoch, ruleset: Ruleset::V1 });
}

#[tokio::test]
async fn a_floor_of_format_5_holds_after_the_upgrade_and_shows_a_later_loss() {
    let mut ring = under_the_first_rules();
    ring.save("a", b"one");
    let (mut recovered, seen) = (ring.fork(), ring.save("a", b"two"));
    let floors = converted(&ring, &seen);
    assert!(matches!(&floors[..], [floor] if floor.mark.height == seen.certificate.header.height));
    assert!(!reports_a_loss(&mut ring, &floors));
    upgrade(&mut ring);
    recovered.recover();
    assert!(!reports_a_loss(&mut ring, &floors) && reports_a_loss(&mut recovered, &floors));
}

#[tokio::test]
async fn a_floor_of_format_5_in_a_child_ring_counts_for_that_ring_alone() {
    let mut upper = under_the_first_rules().split("a");
    let seen = upper.save("a", b"two");
    let mut lower = Ring::founded_by((*upper.directory.founding).clone());
    lower.split("a");
    let (folder, id) = (tempfile::tempdir().unwrap(), upper.epoch_chain.ring());
    let followed =
        |ring: &Ring| (ring.epoch_chain.ring(), (Epoch(1), ring.epoch_chain.since(Epoch(0)).to_vec()));
    let memory = EarlierMemory {
        floors: [(id, (Epoch(1), seen.certificate.header.height, View(0), None, [0; 9]))].into(),
        epoch_changes: [followed(&lower), followed(&upper)].into(),
        no_records_or_names: [0; 2],
        confirmation_due: Time(0),
    };
    let profile = Profile::create(&folder, &upper.directory.founding, &owner(), HOME).unwrap();
    fs::write(folder.path().join("memory"), memory.to_text()).unwrap();
    let floors = profile.connect().unwrap().session().floors();
    assert!(floors.iter().map(|floor| &floor.range).eq([&seen.certificate.header.range]));
}

/// Keel 0.1 recovered the ring, so no term shows the loss. It dropped a header, or a whole epoch.
#[tokio::test]
async fn a_loss_that_a_profile_of_format_5_had_yet_to_accept_is_still_reported() {
    let mut ring = under_the_first_rules();
    let (kept, mut handed_over) = (ring.save("a", b"one"), ring.fork());
    handed_over.hand_over();
    let dropped = [ring.fork().save("a", b"two"), handed_over.save("a", b"two")];
    let last = kept.certificate.header.clone();
    let next =
        Committee { recovered_from: Some(last.hash()), ..ring.epoch_chain.committee().successor(View(0)) };
    ring.follow_recovery(last, next).unwrap();
    let (kept, dropped) = (converted(&ring, &kept), dropped.map(|seen| converted(&ring, &seen)));
    upgrade(&mut ring);
    assert!(
        !reports_a_loss(&mut ring, &kept) && dropped.iter().all(|floors| reports_a_loss(&mut ring, floors))
    );

    // The ring uses the dropped number again, so nothing that names it is signed until the loss is accepted.
    let session = Session::new(owner(), ring.directory.cluster, &owner().public());
    let sign = |op: &Op| session.prepare(START, 0, ring.key("a"), op.clone(), Blob::default());
    let number = VersionNumber(2);
    let named = [Op::Erase(number), Op::Delete { condition: Condition::Version(number) }];
    dropped[0].iter().for_each(|floor| session.raise(floor.clone()));
    assert!(named.iter().all(|op| matches!(sign(op), Err(keel_client::Error::Rewound { .. }))));
    sign(&Op::Delete { condition: Condition::Always }).unwrap();
    session.accept_loss(&dropped[0]);
    assert!(named.iter().all(|op| sign(op).is_ok()));
}

#[tokio::test]
async fn a_memory_of_an_unknown_format_is_refused_and_left_as_it_is() {
    let folder = tempfile::tempdir().unwrap();
    let profile = Profile::create(&folder, &founding(), &owner(), HOME).unwrap();
    fs::write(folder.path().join("memory"), "keel memory 3\n00\n").unwrap();
    assert!(profile.connect().is_err_and(|error| error.to_string().contains("format 3")));
    assert!(folder.path().join("memory").exists());
}

#[test]
fn of_two_logins_at_once_one_keeps_its_key() {
    let folder = tempfile::tempdir().unwrap();
    let login =
        |user| Profile::create(&folder, &founding(), &secret("user", user), HOME).is_ok().then_some(user);
    let winners: Vec<_> = std::thread::scope(|threads| {
        let logins = Vec::from_iter((0..8).map(|user| threads.spawn(move || login(user))));
        logins.into_iter().filter_map(|login| login.join().unwrap()).collect()
    });
    let key = Profile::open(&folder).unwrap().key().public();
    assert!(matches!(winners[..], [user] if secret("user", user).public() == key));
}

/// That is what a process leaves which was paused just before it replaced the file.
#[tokio::test]
async fn an_older_founding_file_that_is_put_in_place_takes_no_profile_back() {
    let (mut catalog, folder) = (Ring::catalog(), tempfile::tempdir().unwrap());
    let [old, new] =
        [(0, "old:1"), (1, "new:1")].map(|(replaces, address)| moved(&mut catalog, replaces, address));
    address_after(folder.path(), &new).unwrap();
    fs::write(folder.path().join("founding.keel"), old.to_text()).unwrap();
    assert_eq!(Profile::open(&folder).unwrap().directory().servers[&MOVER].address, "new:1");
}

#[tokio::test]
async fn a_profile_that_cannot_be_written_names_the_cause() {
    let folder = tempfile::tempdir().unwrap();
    let profile = Profile::create(&folder, &founding(), &owner(), HOME).unwrap();
    let (user, seen) = (profile.connect().unwrap(), folder.path().join("seen"));
    profile.remember(&user).unwrap();
    fs::set_permissions(&seen, fs::Permissions::from_mode(0o500)).unwrap();
    let remember = || {
        // Root could write there all the same. Capabilities are those of one thread.
        let none = rustix::thread::CapabilitySet::empty();
        let sets = rustix::thread::CapabilitySets { effective: none, permitted: none, inheritable: none };
        rustix::thread::set_capabilities(None, sets).unwrap();
        profile.remember(&user).expect("it has nothing new to record");
        user.session().raise(floor(1, 7));
        profile.remember(&user).unwrap_err().to_string()
    };
    let error = std::thread::scope(|threads| threads.spawn(remember).join().unwrap());
    fs::set_permissions(&seen, fs::Permissions::from_mode(0o700)).unwrap();
    assert!(error.contains("even a read is recorded") && error.contains("KEEL_HOME"), "{error}");
}
