use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;

use keel_client::Profile;
use keel_client::core::Floor;
use keel_proof::catalog::{LAYOUT, Record};
use keel_proof::*;

use crate::ring::{HOME, Moment, Ring, START, founding, owner, secret};
use crate::splits::{completed_and_dropped_handovers, floor_of_a_save, reports_a_loss};

fn floor(height: u64) -> Floor {
    Floor { epoch: Epoch(0), height: Height(height), ..Floor::default() }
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
            user.session().raise(RingId(0), floor(*number));
            user.session().raise(RingId(*number), floor(7));
            scope.spawn(|| profile.remember(user).unwrap());
        }
    });
    let expected = (0..=16).map(|ring| (RingId(ring), floor(if ring == 0 { 16 } else { 7 })));
    assert_eq!(profile.connect().unwrap().session().floors(), expected.collect());
}

#[tokio::test]
async fn a_damaged_memory_is_an_error_and_not_a_fresh_start() {
    let folder = tempfile::tempdir().unwrap();
    let profile = Profile::create(&folder, &founding(), &owner(), HOME).unwrap();
    let user = profile.connect().unwrap();
    user.session().raise(RingId(1), floor(7));
    profile.remember(&user).unwrap();

    let path = folder.path().join("memory");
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
    catalog.recover();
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

/// A profile's `memory` in format 3.
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
struct EarlierMemory {
    floors: BTreeMap<RingId, (Epoch, Height, View)>,
    epoch_changes: BTreeMap<RingId, (Epoch, Vec<EpochChange>)>,
    records: BTreeMap<String, (VersionNumber, Option<Record>)>,
    confirmation_due: Time,
}

impl Document for EarlierMemory {
    const KIND: &'static str = "memory";
    const FORMAT: u32 = 3;
}

#[tokio::test]
async fn a_memory_of_the_format_before_keeps_its_floors_and_its_records() {
    let (mut catalog, folder) = (Ring::catalog(), tempfile::tempdir().unwrap());
    catalog.certify(START, None);
    catalog.recover();
    let old = moved(&mut catalog, 0, "old:1");
    let new = Record::Server(Server { address: "new:1".into(), ..catalog.directory.servers[&MOVER].clone() });
    let memory = EarlierMemory {
        floors: [(RingId(1), (Epoch(0), Height(7), View(0)))].into(),
        epoch_changes: [(RingId::CATALOG, (Epoch(1), catalog.epoch_chain.since(Epoch(0)).to_vec()))].into(),
        records: [(new.key().path, (VersionNumber(1_000_000_002), Some(new)))].into(),
        confirmation_due: Time(0),
    };
    fs::write(folder.path().join("memory"), memory.to_text()).unwrap();
    for _ in 0..2 {
        assert_eq!(address_after(folder.path(), &old).unwrap(), "new:1");
        let profile = Profile::open(&folder).unwrap();
        let user = profile.connect().unwrap();
        assert_eq!(user.session().floor(RingId(1)), floor(7));
        user.session().raise(RingId(2), floor(1));
        profile.remember(&user).unwrap();
    }
}

/// Format 4 with floors and epoch changes only.
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
struct MemoryWithoutAncestry {
    floors: BTreeMap<RingId, (Epoch, Height, View, Option<Lineage>)>,
    epoch_changes: BTreeMap<RingId, (Epoch, Vec<EpochChange>)>,
    no_records_or_names: [u32; 2],
    confirmation_due: Time,
}

impl Document for MemoryWithoutAncestry {
    const KIND: &'static str = "memory";
    const FORMAT: u32 = 4;
}

#[tokio::test]
async fn a_floor_of_an_earlier_format_takes_its_ancestry_from_the_epoch_changes_beside_it() {
    let mut ring = Ring::new();
    ring.save("a", b"one");
    let (mut handed_over, mut split) = (ring.fork(), ring.fork().split("0").split("a"));
    handed_over.hand_over();
    ring.recover();
    for (history, is_lost) in [(&mut handed_over, true), (&mut split, true), (&mut ring.fork(), false)] {
        let (id, Floor { epoch, height, view, ancestry, .. }) = floor_of_a_save(history);
        let epoch_changes = BTreeMap::from([(id, (epoch, history.epoch_chain.since(Epoch(0)).to_vec()))]);
        let format_3 = EarlierMemory {
            floors: [(id, (epoch, height, view))].into(),
            epoch_changes: epoch_changes.clone(),
            records: BTreeMap::new(),
            confirmation_due: Time(0),
        };
        let floors = [(id, (epoch, height, view, None))].into();
        let format_4 = MemoryWithoutAncestry {
            floors,
            epoch_changes,
            no_records_or_names: [0; 2],
            confirmation_due: Time(0),
        };
        for text in [format_3.to_text(), format_4.to_text()] {
            let folder = tempfile::tempdir().unwrap();
            let profile = Profile::create(&folder, &founding(), &owner(), HOME).unwrap();
            fs::write(folder.path().join("memory"), text).unwrap();
            let floor = profile.connect().unwrap().session().floor(id);
            assert_eq!(floor.ancestry[0], ancestry[0]);
            assert_eq!(reports_a_loss(&mut ring, &[(id, floor)]), is_lost);
        }
    }
}

#[tokio::test]
async fn a_floor_takes_no_ancestry_from_epoch_changes_that_its_recovery_dropped() {
    let (mut ring, folder) = (Ring::new(), tempfile::tempdir().unwrap());
    let mut dropped = ring.fork();
    dropped.hand_over();
    ring.recover();
    let (id, Floor { epoch, height, view, lineage, .. }) = floor_of_a_save(&mut ring);
    let memory = MemoryWithoutAncestry {
        floors: [(id, (epoch, height, view, lineage))].into(),
        epoch_changes: [(id, (epoch, dropped.epoch_chain.since(Epoch(0)).to_vec()))].into(),
        no_records_or_names: [0; 2],
        confirmation_due: Time(0),
    };
    let profile = Profile::create(&folder, &founding(), &owner(), HOME).unwrap();
    fs::write(folder.path().join("memory"), memory.to_text()).unwrap();
    let floor = profile.connect().unwrap().session().floor(id);
    assert!(floor.lineage == lineage && !reports_a_loss(&mut ring, &[(id, floor)]));
}

// Known issue K60g. Format 3 does not say which of two handovers the floor is from.
#[tokio::test]
#[should_panic(expected = "a loss is reported that did not happen")]
async fn a_floor_of_format_3_beside_a_dropped_handover_shows_no_loss() {
    let ((mut ring, dropped), folder) = (completed_and_dropped_handovers(), tempfile::tempdir().unwrap());
    let (id, Floor { epoch, height, view, .. }) = floor_of_a_save(&mut ring);
    let memory = EarlierMemory {
        floors: [(id, (epoch, height, view))].into(),
        epoch_changes: [(id, (epoch, dropped.epoch_chain.since(Epoch(0)).to_vec()))].into(),
        records: BTreeMap::new(),
        confirmation_due: Time(0),
    };
    let profile = Profile::create(&folder, &founding(), &owner(), HOME).unwrap();
    fs::write(folder.path().join("memory"), memory.to_text()).unwrap();
    let floor = profile.connect().unwrap().session().floor(id);
    assert!(!reports_a_loss(&mut ring, &[(id, floor)]), "a loss is reported that did not happen");
}

/// Format 3 with one record: the tag and the fields of an announcement, whose cuts have no names.
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
struct EarlierMemoryWithACut {
    no_floors_or_epoch_changes: [u32; 2],
    records: BTreeMap<String, (VersionNumber, Option<EarlierAnnouncement>)>,
    confirmation_due: Time,
}

type EarlierAnnouncement = (u8, Committee, Vec<(Epoch, Height, View)>);

impl Document for EarlierMemoryWithACut {
    const KIND: &'static str = "memory";
    const FORMAT: u32 = 3;
}

#[tokio::test]
async fn a_memory_of_the_format_before_that_lists_a_cut_is_refused_and_left_as_it_is() {
    let (mut catalog, folder) = (Ring::catalog(), tempfile::tempdir().unwrap());
    catalog.certify(START, None);
    let announcement = (7, (**catalog.epoch_chain.committee()).clone(), vec![(Epoch(1), Height(5), View(0))]);
    let records = [("ring".to_owned(), (VersionNumber(1), Some(announcement)))].into();
    let text =
        EarlierMemoryWithACut { no_floors_or_epoch_changes: [0; 2], records, confirmation_due: Time(0) }
            .to_text();
    fs::write(folder.path().join("memory"), &text).unwrap();
    let error = address_after(folder.path(), &moved(&mut catalog, 0, "old:1")).unwrap_err();
    assert!(format!("{error:?}").contains("found: 3"), "{error:?}");
    assert_eq!(fs::read_to_string(folder.path().join("memory")).unwrap(), text);
}
