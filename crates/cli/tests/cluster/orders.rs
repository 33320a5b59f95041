//! Orders that one administrator forges for another to sign, that overtake each other, or that hold a mistake.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_admin::Grounds;
use keel_client::Profile;
use keel_proof::catalog::Record;
use keel_proof::limits::ENTRY_BYTES;
use keel_proof::{Administrators, Committee, Endorsement, EpochChange, Header, QuorumCert};
use keel_proof::{
    Command, Document, Epoch, Hash, OfferedKey, Op, Order, ProvenOrder, PublicKey, RingId, VersionNumber,
    encode,
};
use keel_proof::{ServerId, SignedTestimony, Testimony};
use rustix::process::Signal;

use crate::harness::{Process, STATUS, eventually, fails, succeeds};
use crate::site_by_site::Installation;

const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

/// What the signers of these tests' recoveries know to be lost.
const LOST: [&str; 2] = ["--lost", "a-1,b-1"];

/// The file that goes from one administrator to the next.
#[derive(BorshSerialize, BorshDeserialize)]
struct Orders(Vec<Order>, Grounds);

impl Document for Orders {
    const KIND: &'static str = "orders";
    const FORMAT: u32 = 3;
}

fn thiefs_key() -> PublicKey {
    keel_net::random_key().public()
}

fn records(order: &mut Order) -> impl Iterator<Item = &mut (VersionNumber, Record)> {
    let Command::Publish(records) = &mut order.command else { panic!("it publishes nothing") };
    records.iter_mut()
}

impl Installation {
    /// The command with which another administrator signs a changed copy of this file.
    fn sign_forged(&self, file: &Path, forge: impl FnMut(&mut Order)) -> std::process::Command {
        let mut orders = Orders::from_text(&fs::read(file).unwrap()).unwrap();
        orders.0.iter_mut().for_each(forge);
        fs::write(self.path("forged.keel"), orders.to_text()).unwrap();
        self.keel("cy", &["admin", "sign", "forged.keel", "--yes"])
    }

    pub fn add(&mut self, names: &[&str]) {
        names.iter().for_each(|name| self.prepare(name, &[]));
        succeeds(&mut self.order(&["add", "cluster.toml"]));
        names.iter().for_each(|name| self.install(name));
        self.await_all_well();
    }

    /// Runs a command up to its question, and answers only after `meanwhile`. Returns the command's error.
    fn fails_if_answered_after(&self, arguments: &[&str], meanwhile: impl FnOnce()) -> String {
        let mut command = self.keel("ann", &[&["admin", "--key", "bo/user.key"], arguments].concat());
        let mut job = Process(
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap(),
        );
        let (mut asked, mut byte) = (Vec::new(), [0]);
        while !asked.ends_with(b"[y/N]") {
            job.0.stdout.as_mut().unwrap().read_exact(&mut byte).unwrap();
            asked.extend(byte);
        }
        meanwhile();
        writeln!(job.0.stdin.as_mut().unwrap(), "y").unwrap();
        let said = std::io::read_to_string(job.0.stderr.take().unwrap()).unwrap();
        assert!(!job.0.wait().unwrap().success(), "{said}");
        said
    }

    /// Writes the cluster's file as `typo.toml`, with these servers at ports where nobody listens.
    fn mistype(&self, names: &[&str]) {
        let line = |line: &str| match names.iter().any(|name| line.starts_with(name)) {
            true => line.replacen(":74", ":75", 1),
            false => line.to_owned(),
        };
        fs::write(self.path("typo.toml"), Vec::from_iter(self.file().lines().map(line)).join("\n")).unwrap();
    }
}

#[test]
fn nobody_signs_a_policy_or_a_new_ring_with_false_voting_keys() {
    let mut cluster = Installation::running();
    let mut job = cluster.begin(&["balance", "set"]);
    let file = job.next_file().unwrap();
    let forge = |order: &mut Order| {
        for (_, record) in records(order) {
            match record {
                Record::Policy(policy) => policy.catalog.members[0].voting = thiefs_key(),
                Record::Ring(plan) => plan.members[1].voting = thiefs_key(),
                _ => {}
            }
        }
    };
    fails(&mut cluster.sign_forged(&file, forge), 1, "nothing proves that the voting keys in the policy");
    assert!(cluster.finish(job, Some(file)).0);

    cluster.sites.push("e");
    cluster.prepare("e-1", &[]);
    let mut job = cluster.begin(&["add", "cluster.toml"]);
    let file = job.next_file().unwrap();
    fails(&mut cluster.sign_forged(&file, forge), 1, "nothing proves that the voting key");
    // Nor does it help to change the key in the server's endorsement too.
    let mut orders = Orders::from_text(&fs::read(&file).unwrap()).unwrap();
    let Some((_, Record::Ring(plan))) = records(&mut orders.0[0]).last().cloned() else {
        panic!("no ring is founded")
    };
    let swapped =
        hex::encode(encode(&orders)).replace(&plan.members[1].voting.to_string(), &thiefs_key().to_string());
    let swapped: Orders = borsh::from_slice(&hex::decode(swapped).unwrap()).unwrap();
    fs::write(cluster.path("swapped.keel"), swapped.to_text()).unwrap();
    fails(
        &mut cluster.sign_forged(&cluster.path("swapped.keel"), |_| {}),
        1,
        "nothing proves that the voting key",
    );
    // The new server cannot be asked, so its key is shown.
    let (shown, listed) = (succeeds(&mut cluster.sign_forged(&file, |_| {})), cluster.file());
    let voting = listed.lines().last().unwrap().split("primary:").nth(1).unwrap().split(':').nth(1).unwrap();
    assert!(shown.contains(voting), "{shown}");
    assert!(cluster.finish(job, Some(file)).0);
}

#[test]
fn nobody_signs_a_recovery_with_a_false_voting_key_or_header() {
    let mut cluster = Installation::running();
    cluster.add(&["a-2", "b-2"]);
    succeeds(&mut cluster.keel("cy", &["admin", "users"]));
    ["a-1", "b-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    let mut job = cluster.begin(&["recover", "--lost", "a-1,b-1"]);
    // The fence and the two reservations come first.
    for _ in 0..3 {
        succeeds(cluster.keel("bo", &["admin", "sign", "--yes"]).args(LOST).arg(job.next_file().unwrap()));
    }
    let file = job.next_file().unwrap();
    let with_a_false_key = |order: &mut Order| {
        if let Command::Recover { next, .. } = &mut order.command {
            next.members[0].voting = thiefs_key();
        }
    };
    fails(&mut cluster.sign_forged(&file, with_a_false_key), 1, "nothing proves that the voting key");
    let with_a_false_state = |order: &mut Order| {
        if let Command::Recover { last, next, .. } = &mut order.command {
            last.root = Hash::default();
            next.recovered_from = Some(last.hash());
        }
    };
    fails(&mut cluster.sign_forged(&file, with_a_false_state), 1, "ever had the header");
    succeeds(cluster.sign_forged(&file, |_| {}).args(LOST));
    let (succeeded, said) = cluster.finish(job, Some(file));
    assert!(succeeded, "{said}");
}

#[test]
fn recover_withdraws_the_moves_of_a_ring_that_could_seat_a_named_server() {
    let mut cluster = Installation::running();
    cluster.add(&["a-2"]);
    cluster.stop("d-1", Signal::KILL);
    let said = succeeds(&mut cluster.order(&["recover", "--lost", "d-1,a-2"]));
    assert!(said.contains("(the catalog): withdraw any unfinished move"), "{said}");
    succeeds(&mut cluster.order(&["invite", "una"]));
}

/// A recovery order counts for rule R1 by its date.
#[test]
fn a_recovery_that_is_run_again_has_its_order_signed_anew_only_if_it_was_used() {
    let (mut cluster, left) = (Installation::running(), ["a-2", "b-2", "c-1", "d-1"]);
    cluster.add(&left[..2]);
    succeeds(&mut cluster.keel("bo", &["admin", "users"]));
    ["a-1", "b-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    let recover = ["recover", "--lost", "a-1,b-1"];
    let sign = |cluster: &Installation, file: &Path| {
        succeeds(cluster.keel("bo", &["admin", "sign", "--yes"]).args(LOST).arg(file));
    };
    let mut job = cluster.begin(&recover);
    (0..3).for_each(|_| sign(&cluster, &job.next_file().unwrap()));
    let file = job.next_file().unwrap();
    left.iter().for_each(|name| _ = cluster.stop(name, Signal::TERM));
    sign(&cluster, &file);
    eventually("the order is used", || file.with_extension("used").exists());
    drop(job);
    left.iter().for_each(|name| cluster.start(name));
    eventually("the servers are up", || left.iter().all(|it| !cluster.get(it, "/metrics").is_empty()));

    assert_eq!(cluster.begin(&recover).next_file(), Some(file.clone()), "a used order is not signed anew");
    sign(&cluster, &file);
    let mut job = cluster.begin(&recover);
    assert_eq!(job.next_file(), None, "the signatures that were given meanwhile are thrown away");
    let (succeeded, said) = cluster.finish(job, None);
    assert!(succeeded, "{said}");
}

#[test]
fn keys_sign_whether_they_stand_before_the_job_or_after_it() {
    let cluster = Installation::running();
    // A key that was dropped would not be looked for.
    let mut order = cluster.admin(&["--key", "absent.key", "invite", "--key", "bo/user.key", "una"]);
    fails(&mut order, 1, "absent.key");
    let keys = ["ann", "di"].map(|person| cluster.key_of(person));
    succeeds(&mut cluster.order(&["rotate", "--key", "di/user.key", "--threshold", "2", &keys[0], &keys[1]]));
}

/// The catalog's only survivor has missed the change of administrators.
#[test]
fn the_catalog_is_recovered_by_administrators_whose_appointment_it_has_lost() {
    let mut cluster = Installation::running();
    cluster.add(&["a-2", "b-2", "c-2"]);
    cluster.stop("d-1", Signal::TERM);
    let keys = ["ann", "bo"].map(|person| cluster.key_of(person));
    succeeds(&mut cluster.order(&["rotate", "--threshold", "2", &keys[0], &keys[1]]));
    ["a-1", "b-1", "c-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    cluster.start("d-1");
    succeeds(&mut cluster.order(&["recover", "--lost", "a-1,b-1,c-1"]));
    succeeds(&mut cluster.keel("ann", &["accept-loss"]));
    succeeds(&mut cluster.order(&["invite", "una"]));
}

/// The catalog's only survivor has missed the move of a seat.
#[test]
fn the_operators_profile_follows_a_recovery_that_drops_a_handover_of_the_catalog() {
    let mut cluster = Installation::running();
    cluster.add(&["a-2", "a-3", "b-2", "c-2"]);
    cluster.stop("a-3", Signal::TERM);
    cluster.stop("d-1", Signal::TERM);
    succeeds(&mut cluster.order(&["replace", "a-1"]));
    succeeds(&mut cluster.admin(&["users"]));
    ["a-1", "a-2", "b-1", "c-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    ["a-3", "d-1"].iter().for_each(|name| cluster.start(name));
    eventually("the spare is up", || !cluster.get("a-3", "/metrics").is_empty());
    let recover = ["recover", "--lost", "a-1,a-2,b-1,c-1", "--ring", "0"];
    assert!(succeeds(&mut cluster.order(&recover)).contains("has a quorum again, from height"));
    succeeds(&mut cluster.keel("ann", &["accept-loss"]));
    succeeds(&mut cluster.order(&["invite", "una"]));
}

#[test]
fn nobody_signs_a_recovery_from_an_earlier_header_than_the_survivors_hold() {
    let mut cluster = Installation::running();
    cluster.add(&["a-2", "b-2"]);
    ["a-1", "b-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    let mut job = cluster.begin(&["recover", "--lost", "a-1,b-1"]);
    // The fence and the two reservations come first.
    for _ in 0..3 {
        succeeds(cluster.keel("bo", &["admin", "sign", "--yes"]).args(LOST).arg(job.next_file().unwrap()));
    }
    let directory = Profile::open(cluster.path("ann")).unwrap().directory().clone();
    let from_the_founding = |order: &mut Order| {
        if let Command::Recover { last, next, position } = &mut order.command {
            *position = None;
            let (committee, verifier) = (directory.rings[&next.ring].clone(), Default::default());
            let rules = keel_execution::Rules { directory: directory.clone().into(), committee, verifier };
            **last = rules.genesis(Arc::new(keel_proof::map::MemoryNodes::default())).header;
            next.recovered_from = Some(last.hash());
        }
    };
    let signed =
        cluster.sign_forged(&job.next_file().unwrap(), from_the_founding).args(LOST).output().unwrap();
    assert!(!signed.status.success(), "a recovery from an old header was signed");
}

type RingGrounds = (Vec<EpochChange>, Vec<QuorumCert>, BTreeMap<ServerId, SignedTestimony>);

/// Writes a copy of this file as `changed.keel`, with other grounds for each ring.
fn change_grounds(file: &Path, change: impl FnMut(&mut RingGrounds)) -> std::path::PathBuf {
    let Orders(orders, grounds) = Orders::from_text(&fs::read(file).unwrap()).unwrap();
    let (rotations, endorsements, mut rings): (Vec<Order>, Vec<Endorsement>, BTreeMap<RingId, RingGrounds>) =
        borsh::from_slice(&encode(&grounds)).unwrap();
    rings.values_mut().for_each(change);
    let grounds = borsh::from_slice(&encode(&(rotations, endorsements, rings))).unwrap();
    let changed = file.with_file_name("changed.keel");
    fs::write(&changed, Orders(orders, grounds).to_text()).unwrap();
    changed
}

#[test]
fn nobody_signs_a_step_of_a_recovery_that_the_fenced_members_do_not_confirm() {
    let mut cluster = Installation::running();
    cluster.add(&["a-2", "b-2"]);
    succeeds(&mut cluster.keel("cy", &["admin", "users"]));
    ["a-1", "b-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    let mut job = cluster.begin(&["recover", "--lost", "a-1,b-1"]);
    let sign = |file: &Path| succeeds(cluster.keel("bo", &["admin", "sign", "--yes"]).args(LOST).arg(file));
    let refuses = |file: &Path, forge: &dyn Fn(&mut Order)| {
        fails(cluster.sign_forged(file, forge).args(LOST), 1, "too few members confirm this recovery");
    };
    sign(&job.next_file().unwrap());

    // The survivors take a tentative reservation whatever its header, so their promise must not be enough.
    let (tentative, directory) =
        (job.next_file().unwrap(), Profile::open(cluster.path("ann")).unwrap().directory().clone());
    let make_firm = |order: &mut Order| {
        if let Command::Reserve(reservation) = &mut order.command {
            reservation.is_firm = true;
        }
    };
    refuses(&tentative, &make_firm);
    sign(&tentative);
    let firm = job.next_file().unwrap();
    let Orders(mut orders, grounds) = Orders::from_text(&fs::read(&firm).unwrap()).unwrap();
    orders.truncate(1);
    let Command::Reserve(old) = &mut orders[0].command else { panic!("it reserves nothing") };
    let (committee, verifier) = (directory.rings[&old.next.ring].clone(), Default::default());
    let rules =
        keel_execution::Rules { directory: directory.clone().into(), committee: committee.clone(), verifier };
    old.last = rules.genesis(Arc::new(keel_proof::map::MemoryNodes::default())).header;
    (old.position, old.next.recovered_from) = (None, Some(old.last.hash()));
    let promised = Some(old.rank());
    fs::write(cluster.path("old.keel"), Orders(orders, grounds).to_text()).unwrap();
    let as_if_promised = |has_kept_its_header: bool| {
        change_grounds(&cluster.path("old.keel"), |(_, _, testimonies)| {
            for (server, signed) in testimonies {
                let held = signed.testimony.held.filter(|_| has_kept_its_header);
                let identity = keel_server::Folder::new(cluster.path(&directory.server_name(*server)))
                    .identity()
                    .unwrap();
                *signed = Testimony { promised, held, ..signed.testimony }.signed_by(&identity, &committee);
            }
        })
    };
    refuses(&as_if_promised(true), &|_| {});
    succeeds(cluster.sign_forged(&as_if_promised(false), |_| {}).args(LOST));
    sign(&firm);

    let file = job.next_file().unwrap();
    let second_successor = |order: &mut Order| {
        if let Command::Recover { next, .. } = &mut order.command {
            next.first_view.0 += 1;
        }
    };
    refuses(&file, &second_successor);
    let forged =
        change_grounds(&file, |(_, _, all)| all.values_mut().for_each(|it| it.testimony.held = None));
    refuses(&forged, &|_| {});
    // One member alone may have missed a save. The signer must then know that the others are lost.
    let alone = change_grounds(&file, |(_, _, all)| all.retain(|it, _| directory.server_name(*it) == "c-1"));
    let with_lost = |lost| {
        let mut command = cluster.sign_forged(&alone, |_| {});
        command.args(["--lost", lost]);
        command
    };
    fails(&mut with_lost("a-1,b-1"), 1, "It lacks the word of d-1.");
    succeeds(&mut with_lost("a-1,b-1,d"));
    fails(&mut cluster.sign_forged(&file, |_| {}), 1, "It lacks the word of a-1, b-1.");
    let shown = succeeds(cluster.sign_forged(&file, |_| {}).args(LOST));
    assert!(shown.contains("without the word of a-1, b-1."), "{shown}");
    let (succeeded, said) = cluster.finish(job, Some(file));
    assert!(succeeded, "{said}");
}

impl Installation {
    /// An order with the signatures of the first two administrators.
    fn signed(&self, order: Order) -> Order {
        let key = |person| Profile::key_in(&self.path(person)).unwrap();
        order.signed_by(&key("ann")).signed_by(&key("bo"))
    }
}

/// Retired keys can sign a recovery of the catalog's first epoch, and so a whole epoch chain.
#[test]
fn nobody_signs_on_the_grounds_of_another_catalog_than_their_profile_knows() {
    let cluster = Installation::running();
    let founded = Profile::open(cluster.path("ann")).unwrap().directory().clone();
    let successors = ["ann", "bo", "cy"].map(|person| cluster.key_of(person));
    let rotate = [&["rotate", "--threshold", "2"][..], &successors.each_ref().map(String::as_str)].concat();
    succeeds(&mut cluster.order(&rotate));
    succeeds(&mut cluster.keel("cy", &["admin", "users"]));
    let file = cluster.begin(&["balance", "set"]).next_file().unwrap();
    succeeds(&mut cluster.sign_forged(&file, |_| {}));

    type Chains = BTreeMap<RingId, RingGrounds>;
    let Orders(orders, grounds) = Orders::from_text(&fs::read(&file).unwrap()).unwrap();
    let (rotations, endorsements, mut chains): (Vec<Order>, Vec<Endorsement>, Chains) =
        borsh::from_slice(&encode(&grounds)).unwrap();
    let chain = &mut chains.get_mut(&RingId::CATALOG).unwrap().0;
    let (last, ended) = (chain[0].last_header().clone(), &founded.rings[&RingId::CATALOG]);
    let mut next = ended.successor(ended.first_view).recovering_from(last.hash());
    next.members.iter_mut().for_each(|member| member.voting = thiefs_key());
    let recover = Command::Recover { last: last.into(), next: next.clone().into(), position: None };
    let order = cluster.signed(founded.order(keel_net::now(), recover));
    let recovery = ProvenOrder::new(founded.founding.founding_summary(), Vec::new(), order);
    *chain = vec![EpochChange::Recovery(recovery.into())];
    let grounds = borsh::from_slice(&encode(&(rotations, endorsements, chains))).unwrap();
    fs::write(&file, Orders(orders, grounds).to_text()).unwrap();
    let forge = |order: &mut Order| {
        for (_, record) in records(order) {
            if let Record::Policy(policy) = record {
                policy.catalog = next.clone();
            }
        }
    };
    fails(&mut cluster.sign_forged(&file, forge), 1, "nothing proves which members ring 0 has had");
}

#[test]
fn o5_nobody_signs_on_a_recovery_by_retired_keys_unless_a_quorum_of_listed_servers_confirms_it() {
    let cluster = Installation::running();
    let founded = Profile::open(cluster.path("ann")).unwrap().directory().clone();
    succeeds(&mut cluster.order(&["rotate", "--threshold", "1", &cluster.key_of("ann")]));
    let profile = Profile::open(cluster.path("ann")).unwrap();
    let (directory, first) = (profile.directory(), &founded.rings[&RingId::CATALOG]);
    let last = directory.layouts().last().unwrap().catalog().since(Epoch(0))[0].last_header().clone();
    let identity =
        |server| keel_server::Folder::new(cluster.path(&directory.server_name(server))).identity().unwrap();
    let mut keys = Vec::from_iter(first.servers().map(identity));
    // The first member is made up.
    let mut forged = first.successor(first.first_view).recovering_from(last.hash());
    keys[0] = keel_net::random_key();
    forged.members[0].identity = keys[0].public();
    let recover =
        |next: Committee| Command::Recover { last: last.clone().into(), next: next.into(), position: None };
    let retired = cluster.signed(founded.order(keel_net::now(), recover(forged.clone())));
    let chain = vec![EpochChange::Recovery(
        ProvenOrder::new(founded.founding.founding_summary(), Vec::new(), retired).into(),
    )];
    let next = forged.successor(forged.first_view).recovering_from(last.hash());
    let reserved = Some(keel_proof::Reservation::successor_of(&last, &next));
    let (order, lost) = (directory.order(keel_net::now(), recover(next)), Vec::from_iter(first.servers()));
    let verdict = |witnesses: &[usize]| {
        let testify = |nth: &usize| {
            let member = forged.members[*nth];
            let testimony = Testimony { voting: member.voting, held: None, promised: None, reserved };
            (member.server, testimony.signed_by(&keys[*nth], &forged))
        };
        let ring: RingGrounds = (chain.clone(), Vec::new(), witnesses.iter().map(testify).collect());
        let parts =
            (Vec::<Order>::new(), Vec::<Endorsement>::new(), BTreeMap::from([(RingId::CATALOG, ring)]));
        borsh::from_slice::<Grounds>(&encode(&parts)).unwrap().check_testimonies(directory, &order, &lost)
    };
    for too_few in [&[][..], &[1, 2], &[0, 1, 2]] {
        assert_eq!(
            verdict(too_few),
            Err(keel_admin::Objection::Unproven("which members ring 0 has had".into()))
        );
    }
    assert_eq!(verdict(&[1, 2, 3]), Ok(Vec::new()));
}

#[test]
fn o5_a_lost_change_is_repeated_only_by_a_later_one_that_gives_nobody_more_say() {
    let keys = [(); 3].map(|()| thiefs_key());
    let cluster = BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
    let change = |date, count, threshold| {
        let record = Record::Administrators(Administrators {
            keys: keys.into_iter().take(count).collect(),
            threshold,
        });
        Order {
            planned: keel_proof::Time(date),
            ..Order::new(cluster, Command::Publish(vec![(VersionNumber(1), record)]))
        }
    };
    let repeats = |other| Order::appoint_again(&[other], &[change(5, 2, 2)]);
    let others = [change(6, 2, 2), change(4, 2, 2), change(6, 3, 2), change(6, 2, 1)];
    assert_eq!(others.map(repeats), [true, false, false, false]);
}

#[test]
fn a_client_follows_no_recovery_under_a_change_of_administrators_that_was_never_published() {
    let cluster = Installation::running();
    let (profile, usurper) = (Profile::open(cluster.path("ann")).unwrap(), keel_net::random_key());
    let (directory, ring) = (profile.directory(), RingId(1));
    let administrators = Administrators { keys: [usurper.public()].into(), threshold: 1 };
    let nomination = keel_proof::catalog::Nomination { appointment: None, nominees: administrators };
    let rotate = Command::Publish(vec![(VersionNumber(1), Record::Nomination(nomination))]);
    let recovery_under_change_at = |planned| {
        let rotation = cluster.signed(directory.order(planned, rotate.clone())).signed_by(&usurper);
        let (ended, appointment) = (&directory.rings[&ring], Some(rotation.digest()));
        let last = Header { ring, ..BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap() };
        let next =
            Committee { appointment, ..ended.successor(ended.first_view).recovering_from(last.hash()) };
        let recover = Command::Recover { last: last.into(), next: next.into(), position: None };
        let order = Order { appointment, ..directory.order(keel_net::now(), recover) }.signed_by(&usurper);
        let proven_order = ProvenOrder::new(directory.founding.founding_summary(), vec![rotation], order);
        [EpochChange::Recovery(proven_order.into())]
    };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let user = profile.connect().unwrap();
        user.client().refresh_layout().await.unwrap();
        let follows = |planned| user.client().follow(ring, &recovery_under_change_at(planned)).is_ok();
        // The second is what a client sees that has not read the layout since the change was signed.
        assert_eq!([keel_net::now() - YEAR, keel_net::now()].map(follows), [false, false]);
    });
}

#[test]
fn o4_nobody_confirms_administrators_whose_nomination_the_catalog_has_not_published() {
    let cluster = Installation::running();
    let keys = ["di", "ann", "cy", "bo"].map(|person| cluster.key_of(person));
    let rotate_to =
        |first: usize| ["rotate", "--threshold", "2", &keys[first], &keys[first + 1], &keys[first + 2]];
    let appointing = |administrators: Administrators| {
        move |order: &mut Order| {
            records(order)
                .for_each(|it| *it = (VersionNumber(1), Record::Administrators(administrators.clone())))
        }
    };
    let nominees =
        Administrators { keys: keys[..3].iter().map(|it| it.parse().unwrap()).collect(), threshold: 2 };
    let refusal = "does not prove that the catalog has published their nomination";

    let mut job = cluster.begin(&rotate_to(0));
    let nomination = job.next_file().unwrap();
    fails(cluster.sign_forged(&nomination, appointing(nominees)).arg("--unproven"), 1, refusal);
    cluster.await_all_well();

    // The certificate is for these nominees alone.
    succeeds(cluster.keel("bo", &["admin", "sign", "--yes"]).arg(nomination));
    let confirmation = job.next_file().unwrap();
    let thief = Administrators { keys: [thiefs_key()].into(), threshold: 1 };
    fails(&mut cluster.sign_forged(&confirmation, appointing(thief)), 1, refusal);

    // The command is given up here, and somebody keeps the confirmed order. That shows until another change ends it.
    drop(job);
    assert!(
        succeeds(&mut cluster.sign_forged(&confirmation, |_| {}))
            .contains("only a later change ends their power")
    );
    let status = cluster.keel("cy", &STATUS).output().unwrap();
    let said = String::from_utf8_lossy(&status.stdout);
    assert!(
        !status.status.success() && said.contains("a change of administrators is not finished"),
        "{said}"
    );
    succeeds(&mut cluster.order(&rotate_to(1)));
    cluster.await_all_well();
}

#[test]
fn a_nominee_is_not_revoked_while_she_could_still_take_office() {
    let cluster = Installation::running();
    let [ann, bo, di] = ["ann", "bo", "di"].map(|person| cluster.key_of(person));
    let mut job = cluster.begin(&["rotate", "--threshold", "2", &ann, &bo, &di]);
    succeeds(cluster.keel("bo", &["admin", "sign", "--yes"]).arg(job.next_file().unwrap()));
    job.next_file().unwrap();
    drop(job);
    fails(&mut cluster.order(&["revoke", &di]), 2, "an unfinished `keel admin rotate`");
    succeeds(&mut cluster.order(&["rotate", "--threshold", "2", &ann, &bo]));
    succeeds(&mut cluster.order(&["revoke", &di]));
}

#[test]
fn a_dismissed_managers_invitations_are_not_listed() {
    let cluster = Installation::running();
    succeeds(&mut cluster.order(&["invite", "li"]));
    succeeds(&mut cluster.keel("li", &["login", "li.invite"]));
    succeeds(&mut cluster.order(&["group", "lab", "--manager", "li", "--invitations", "1"]));
    succeeds(&mut cluster.keel("li", &["group", "invite", "lab", "ada"]));
    let listed = || {
        [&["admin", "users"][..], &["group", "members", "lab"]]
            .map(|line| succeeds(&mut cluster.keel("ann", line)).contains("ada@lab"))
    };
    assert_eq!(listed(), [true; 2]);
    succeeds(&mut cluster.order(&["group", "lab", "--dismiss", "li"]));
    assert_eq!(listed(), [false; 2]);
}

#[test]
fn nobody_signs_an_order_that_could_be_kept_for_later() {
    let cluster = Installation::running();
    let successors = ["ann", "bo", "di"].map(|person| cluster.key_of(person));
    let rotate = [&["rotate", "--threshold", "2"][..], &successors.each_ref().map(String::as_str)].concat();
    let file = cluster.begin(&rotate).next_file().unwrap();
    fails(&mut cluster.sign_forged(&file, |order| order.planned = order.planned + YEAR), 1, "yet to come");
    fails(&mut cluster.sign_forged(&file, |order| order.planned = order.planned - YEAR), 1, "has expired");
    let under_later_ones = |order: &mut Order| order.appointment = Some(Hash::default());
    fails(
        &mut cluster.sign_forged(&file, under_later_ones),
        1,
        "not for the administrators who are in office",
    );
    let for_a_later_version = |order: &mut Order| records(order).for_each(|(replaces, _)| replaces.0 = 3);
    assert!(succeeds(&mut cluster.sign_forged(&file, for_a_later_version)).contains("in place of version 3"));

    // A job that is run again finds the signatures that it was given meanwhile.
    succeeds(cluster.keel("bo", &["admin", "sign", "--yes"]).arg(&file));
    let mut job = cluster.begin(&rotate);
    let confirmation = job.next_file().unwrap();
    assert_ne!(confirmation, file);
    drop(job);
    succeeds(cluster.keel("bo", &["admin", "sign", "--yes"]).arg(confirmation));
    assert_eq!(cluster.begin(&rotate).next_file(), None);

    succeeds(&mut cluster.order(&["invite", "una"]));
    succeeds(&mut cluster.keel("una", &["login", "una.invite"]));
    succeeds(&mut cluster.keel("una", &["project", "create", "notes"]));
    let file = cluster.begin(&["set-quota", "notes", "1GB"]).next_file().unwrap();
    let prevailing_for_a_year = |order: &mut Order| {
        if let Command::SetCap(set_cap) = &mut order.command {
            set_cap.expires = set_cap.expires + YEAR;
        }
    };
    fails(&mut cluster.sign_forged(&file, prevailing_for_a_year), 1, "valid for longer");
}

#[test]
fn of_two_commands_at_once_the_later_undoes_nothing() {
    let mut cluster = Installation::running();
    ["b-2", "c-2"].iter().for_each(|name| cluster.prepare(name, &[]));
    for (name, other) in [("b-2", "c-2"), ("c-2", "b-2")] {
        let file = cluster.file();
        let lines = Vec::from_iter(file.lines().filter(|line| !line.starts_with(other)));
        fs::write(cluster.path(&format!("{name}.toml")), lines.join("\n")).unwrap();
    }
    let manager = cluster.key_of("cy");
    succeeds(&mut cluster.order(&["group", "lab", "--manager", &manager]));
    succeeds(&mut cluster.order(&["balance", "set"]));
    let pairs: [(&[&str], &[&str]); 3] = [
        (&["group", "lab", "--invitations", "50"], &["group", "lab", "--dismiss", &manager]),
        (&["balance", "set", "--at-once", "2"], &["balance", "pause"]),
        (&["add", "c-2.toml"], &["add", "b-2.toml"]),
    ];
    for (later, earlier) in pairs {
        let said = cluster.fails_if_answered_after(later, || _ = succeeds(&mut cluster.order(earlier)));
        assert!(said.contains("since this command read it"), "{said}");
    }
}

#[test]
fn a_server_that_gets_seats_meanwhile_is_not_removed() {
    let mut cluster = Installation::running();
    cluster.add(&["b-2"]);
    let mut job = cluster.begin(&["remove", "b-2"]);
    let file = job.next_file();
    succeeds(&mut cluster.order(&["rebalance"]));
    let (succeeded, said) = cluster.finish(job, file);
    assert!(!succeeded && said.contains("b-2 still has"), "{said}");
}

#[test]
fn a_removal_succeeds_if_an_earlier_run_has_applied_meanwhile() {
    let mut cluster = Installation::running();
    cluster.add(&["b-2"]);
    let mut job = cluster.begin(&["remove", "b-2"]);
    let file = job.next_file();
    succeeds(&mut cluster.order(&["remove", "b-2"]));
    let (succeeded, said) = cluster.finish(job, file);
    assert!(succeeded, "{said}");
}

#[test]
fn an_overtaken_removal_fails_if_its_name_has_been_given_out_again() {
    let mut cluster = Installation::running();
    cluster.sites.push("e");
    cluster.prepare("e-cache", &["--secondary"]);
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    cluster.prepare("e-new", &["--secondary"]);
    let layout = cluster.file();
    let lines = Vec::from_iter(layout.lines().filter(|line| !line.starts_with("e-cache")));
    fs::write(cluster.path("cluster.toml"), lines.join("\n")).unwrap();
    let said = cluster.fails_if_answered_after(&["remove", "e", "--lost"], || {
        succeeds(&mut cluster.order(&["remove", "e", "--lost"]));
        succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    });
    assert!(said.contains("has been added under such a name"), "{said}");
}

/// A cluster in which `b-2` took a seat just after `remove` had last looked, and before the catalog heard of it.
fn with_a_removed_member() -> Installation {
    let mut cluster = Installation::running();
    cluster.add(&["b-2"]);
    let [moves, removal] = [["replace", "b-1"], ["remove", "b-2"]].map(|job| {
        let file = cluster.begin(&job).next_file().unwrap();
        succeeds(cluster.keel("bo", &["admin", "sign", "--yes"]).arg(&file));
        Orders::from_text(&fs::read(file).unwrap()).unwrap().0
    });
    cluster.stop("b-2", Signal::KILL);
    let identity = keel_server::Folder::new(cluster.path("b-2")).identity().unwrap();
    let (profile, ring) = (Profile::open(cluster.path("ann")).unwrap(), RingId(1));
    let is_for_ring = |order: &Order| matches!(&order.command, Command::ChangeMembers(it) if it.ring == ring);
    let (directory, order) = (profile.directory(), moves.into_iter().find(is_for_ring).unwrap());
    let proven_order = ProvenOrder::new(directory.founding.founding_summary(), Vec::new(), order).into();
    let voting = OfferedKey::new(&keel_net::random_key(), identity.public());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let joiner = profile.connect().unwrap().client().user(identity);
        let join = Op::Join { proven_order, epoch: Epoch(0), voting };
        let request = joiner.prepare(directory.rings[&ring].range.start.clone(), join).unwrap();
        joiner.submit(&request).await.unwrap().saved().unwrap();
        joiner.order(removal[0].clone()).await.unwrap().saved().unwrap();
    });
    cluster
}

#[test]
fn a_removed_server_that_has_a_seat_is_reported_and_replaced() {
    for cure in [&["rebalance"][..], &["replace", "b-2"]] {
        let cluster = with_a_removed_member();
        cluster.await_status(8, "b-2 has a seat, but is not in the cluster");
        assert!(succeeds(&mut cluster.order(cure)).contains("b-2 -> b-1"));
        cluster.await_all_well();
    }
}

#[test]
fn a_removed_server_is_not_added_again() {
    let mut cluster = Installation::running();
    cluster.add(&["b-2"]);
    succeeds(&mut cluster.order(&["remove", "b-2"]));
    fails(&mut cluster.order(&["add", "cluster.toml"]), 1, "is, or was, in the cluster");
}

#[test]
fn the_removal_of_a_site_can_be_run_again() {
    let mut cluster = Installation::running();
    cluster.sites.push("e");
    cluster.prepare("e-cache", &["--secondary"]);
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    for _ in 0..2 {
        assert!(succeeds(&mut cluster.order(&["remove", "e", "--lost"])).contains("Removed"));
    }
    fails(&mut cluster.order(&["remove", "f"]), 2, "no server is named");
}

#[test]
fn no_site_is_called_removed_by_an_old_layout() {
    let mut cluster = Installation::running();
    cluster.sites.push("e");
    cluster.prepare("e-cache", &["--secondary"]);
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    succeeds(&mut cluster.order(&["remove", "e", "--lost"]));
    // Another administrator may have added a server there since, and only a quorum of the catalog can tell.
    for name in ["c-1", "d-1"] {
        cluster.stop(name, Signal::KILL);
    }
    fails(&mut cluster.order(&["remove", "e", "--lost", "--timeout", "2s"]), 5, "cannot tell whether");
}

#[test]
fn no_address_is_published_that_would_cut_a_server_off() {
    let mut cluster = Installation::running();
    cluster.mistype(&["b-1", "c-1"]);
    fails(&mut cluster.order(&["add", "typo.toml"]), 1, "and not at");

    // A server that is stopped may be on its way to its new address.
    cluster.stop("b-1", Signal::KILL);
    cluster.mistype(&["b-1"]);
    succeeds(&mut cluster.order(&["add", "typo.toml"]));
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));

    // But the catalog must be able to correct that.
    let mut job = cluster.begin(&["add", "typo.toml"]);
    let file = job.next_file();
    cluster.stop("c-1", Signal::KILL);
    let (succeeded, said) = cluster.finish(job, file);
    assert!(!succeeded && said.contains("too few of the catalog's members"), "{said}");
}

/// The catalog refuses an order that is older than the other change, so the kept one would fail at every run.
#[test]
fn a_change_of_address_is_signed_anew_only_if_another_has_overtaken_it() {
    let cluster = Installation::running();
    let respell = |port| cluster.file().replacen(&format!(":{port}"), &format!(":0{port}"), 1);
    fs::write(cluster.path("first.toml"), respell(7401)).unwrap();
    fs::write(cluster.path("second.toml"), respell(7403)).unwrap();
    fs::write(cluster.path("both.toml"), respell(7403).replacen(":7401", ":07401", 1)).unwrap();
    let abandoned = |layout| {
        let mut job = cluster.begin(&["add", layout]);
        let file = job.next_file().unwrap();
        (Orders::from_text(&fs::read(&file).unwrap()).unwrap().0[0].planned, file)
    };
    let kept = abandoned("second.toml");
    assert_eq!(abandoned("second.toml"), kept);

    succeeds(&mut cluster.order(&["add", "first.toml"]));
    cluster.await_all_well();
    let anew = abandoned("both.toml");
    assert!(anew.1 == kept.1 && anew.0 > kept.0, "the overtaken order is kept");
    succeeds(&mut cluster.order(&["add", "both.toml"]));
}

/// The administrator's machine may reach an address that no server can.
#[test]
fn no_more_addresses_change_at_once_than_the_catalog_can_do_without() {
    let cluster = Installation::running();
    let respell = |count: usize| {
        fs::write(
            cluster.path("new.toml"),
            cluster.file().replacen(":7401", ":07401", 1).replacen(":7403", ":07403", count - 1),
        )
    };
    respell(2).unwrap();
    fails(&mut cluster.order(&["add", "new.toml"]), 1, "one address at a time");
    respell(1).unwrap();
    succeeds(&mut cluster.order(&["add", "new.toml"]));
}

#[test]
fn a_server_whose_address_changes_gets_files_that_have_the_new_one() {
    let cluster = Installation::running();
    for port in [":07401", ":7401"] {
        fs::write(cluster.path("new.toml"), cluster.file().replacen(":7401", port, 1)).unwrap();
        let said = succeeds(&mut cluster.order(&["add", "new.toml"]));
        let folder = said.split_once("Copy the files in ").unwrap().1.split(' ').next().unwrap();
        let written = keel_server::Folder::new(cluster.path(folder)).directory().unwrap();
        assert!(written.servers.values().any(|server| server.address.ends_with(port)));
        cluster.await_all_well();
    }
}

#[test]
fn the_administrators_can_change_more_often_than_an_order_has_room_for() {
    let mut cluster = Installation::running();
    cluster.add(&["b-2", "c-2", "d-2"]);
    let people = Vec::from_iter((0..24).map(|nth| format!("k{nth}")));
    let keys = Vec::from_iter(people.iter().map(|person| cluster.key_of(person)));
    let order = |cluster: &Installation, words: &[&str]| {
        let mut command = cluster.order(words);
        command.args(people.iter().map(|person| format!("--key={person}/user.key")));
        command
    };
    let directory = |cluster: &Installation| Profile::open(cluster.path("ann")).unwrap().directory().clone();
    while encode(&Vec::from_iter(directory(&cluster).rotations.values())).len() <= ENTRY_BYTES {
        // A ring that is slow to answer makes a run end with 5, and takes the change with the next.
        let run = order(&cluster, &["rotate", "--threshold", "24"]).args(&keys).output().unwrap();
        assert!(matches!(run.status.code(), Some(0 | 5)), "{run:?}");
    }
    fails(&mut order(&cluster, &["revoke", &keys[23]]), 2, "keel admin rotate");
    succeeds(order(&cluster, &["rotate", "--threshold", "23"]).args(&keys[..23]));
    succeeds(&mut order(&cluster, &["revoke", &keys[23]]));
    succeeds(&mut order(&cluster, &["replace", "b-1"]));
    ["c-1", "d-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    succeeds(&mut order(&cluster, &["recover", "--lost", "c-1,d-1"]));

    // A newcomer follows each chain from the founding.
    succeeds(&mut order(&cluster, &["invite", "una"]));
    succeeds(&mut cluster.keel("una", &["login", "una.invite"]));
    succeeds(&mut cluster.keel("una", &["project", "create", "p"]));
    succeeds(&mut cluster.keel("una", &["cp", "cluster.toml", "keel://p/f"]));
    succeeds(&mut cluster.keel("una", &["certificate", "export", "keel://p/f", "f.cert"]));
    let directory = directory(&cluster);
    let verifier = concat!(env!("CARGO_MANIFEST_DIR"), "/../../spec/verify_certificate.py");
    let mut python = std::process::Command::new("python3");
    succeeds(python.args(["-B", verifier]).arg(cluster.path("f.cert")).arg(directory.cluster.to_string()));

    let (carried, founders) = (directory.carried_rotations(), &directory.founding.administrators);
    let convinces = |known, rotations: &[Order]| {
        keel_proof::Verifier::default().rotations(directory.cluster, founders, known, rotations).is_ok()
    };
    assert!(convinces(Some(carried[0].digest()), &carried));
    assert!(!convinces(None, &carried) && !convinces(carried[0].appointment, &carried));
    assert!(!convinces(directory.appointment(), &carried[carried.len() - 7..]));
}

#[test]
fn a_revoked_key_is_not_appointed() {
    let cluster = Installation::running();
    let keys = ["ann", "bo", "eve"].map(|person| cluster.key_of(person));
    succeeds(&mut cluster.order(&["revoke", &keys[2]]));
    fails(cluster.order(&["rotate", "--threshold", "2"]).args(&keys), 2, "is revoked");
}

#[test]
fn a_drained_server_gets_no_seat_from_a_rebalance_or_a_new_policy_until_it_is_included() {
    let mut cluster = Installation::running();
    cluster.add(&["b-2"]);
    succeeds(&mut cluster.order(&["drain", "b-1"]));
    let said = succeeds(&mut cluster.order(&["rebalance"]));
    assert!(said.contains("No seat has to move") && said.contains("--include b-1"), "{said}");
    let proposed = cluster.keel("ann", &["admin", "balance", "set"]).output().unwrap();
    assert!(String::from_utf8_lossy(&proposed.stdout).contains("give no seat to b-1"), "{proposed:?}");
    assert!(succeeds(&mut cluster.order(&["rebalance", "--include", "b-1"])).contains("b-2 -> b-1"));
}

#[test]
fn a_policy_that_excepts_a_site_excepts_its_later_servers() {
    let mut cluster = Installation::running();
    succeeds(&mut cluster.order(&["balance", "set", "--except", "b,c-1"]));
    cluster.add(&["b-2", "c-2"]);
    let directory = Profile::open(cluster.path("ann")).unwrap().directory().clone();
    let excepted = directory.primaries().filter(|it| directory.policy.as_ref().unwrap().excepts(it));
    assert_eq!(directory.server_names(excepted.map(|it| it.id)), "b-1, c-1, b-2");
}

#[test]
fn an_administrator_is_revoked_only_once_she_is_out_of_office() {
    let cluster = Installation::running();
    let [ann, bo, cy] = ["ann", "bo", "cy"].map(|person| cluster.key_of(person));
    fails(&mut cluster.order(&["revoke", &cy]), 2, "keel admin rotate");
    succeeds(&mut cluster.order(&["rotate", "--threshold", "2", &ann, &bo]));
    succeeds(&mut cluster.order(&["revoke", &cy]));
}
