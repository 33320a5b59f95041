//! Finding a user by name fetches only what has changed since the profile's last search.

use std::fs;
use std::process::Command;

use keel_admin::Operator;
use keel_client::{Error, Profile, Recency};
use keel_proof::catalog::{Record, User};
use keel_proof::{Hash, PublicKey, SecretKey};

use crate::harness::{Cluster, succeeds};
use crate::projects::Shell;

const USERS: u32 = 5000;

fn key(nth: u32) -> PublicKey {
    SecretKey::from_seed(Hash::of("user", &nth).0).public()
}

fn user(nth: u32, name: &str) -> Record {
    Record::User(User { key: key(nth), name: name.into(), revoked: false })
}

/// Searches with a new client, as a command does. Also gives the bytes that it received.
async fn search(profile: &Profile, name: &str) -> (Result<PublicKey, Error>, u64) {
    let user = profile.connect().unwrap();
    (user.key_named(name).await, user.client().endpoint().meter().received())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_search_by_name_fetches_only_the_changes_and_misses_none() {
    let cluster = Cluster::start();
    let (shell, other) = (Shell::new(&cluster), Shell::elsewhere(&cluster));
    let (profile, cache) = (&other.profile, other.profile.folder().join("users.cache"));
    let (operator, signers) =
        (Operator::remote(shell.profile.connect().unwrap()), vec![profile.key().clone()]);
    let all = Vec::from_iter((0..USERS).map(|nth| user(nth, &format!("user{nth}"))));
    let publications = all.chunks(500).map(|some| operator.publish(&signers, some.to_vec()));
    futures_util::future::try_join_all(publications).await.unwrap();

    let (found, whole) = search(profile, "user7").await;
    assert_eq!(found.unwrap(), key(7));
    let cheaply = async |name| {
        let (found, bytes) = search(profile, name).await;
        println!("{name}: {bytes} bytes, of {whole}");
        assert!(bytes < whole / 5, "{bytes} bytes were fetched, and the whole list takes {whole}");
        found
    };
    assert_eq!(cheaply("user8").await.unwrap(), key(8));
    let old = fs::read(&cache).unwrap();

    let news = vec![user(USERS, "user7"), user(USERS + 1, "newcomer")];
    operator.publish(&signers, news).await.unwrap();
    shell.run("admin revoke user8 --yes");
    for _ in 0..2 {
        assert!(matches!(cheaply("user7").await, Err(Error::Invalid(_))), "a namesake is hidden");
        assert!(matches!(cheaply("user8").await, Err(Error::NotFound(_))), "a revocation is hidden");
        assert_eq!(cheaply("newcomer").await.unwrap(), key(USERS + 1));
        fs::write(&cache, &old).unwrap();
    }
    other.fails("admin invite Newcomer --yes", 2, "the same name");

    fs::write(&cache, &old[..old.len() / 2]).unwrap();
    assert_eq!(search(profile, "user9").await.0.unwrap(), key(9));
    assert_eq!(cheaply("user9").await.unwrap(), key(9));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_invitation_that_another_profile_makes_or_ends_is_seen_at_once() {
    let cluster = Cluster::start();
    let (shell, other) = (Shell::new(&cluster), Shell::elsewhere(&cluster));
    other.script("keel admin invite ada --yes; keel admin invite bo --yes");
    shell.script("keel admin invite vera --yes; keel admin revoke ada --yes");
    other.fails("admin invite Vera --yes", 2, "the same name");
    other.run("admin invite Ada --yes");
    let open = other.profile.connect().unwrap().open_invitations(Recency::Fresh).await.unwrap();
    assert_eq!(Vec::from_iter(open.iter().map(|it| &*it.name)), ["Ada", "bo", "vera"]);
}

/// Every machine is put back with its memory. No era begins, so only the terms tell the two histories apart.
#[tokio::test]
async fn a_roster_keeps_no_user_of_a_history_that_was_dropped_between_its_pages() {
    let mut cluster = Cluster::start();
    let (admin, scratch) = (cluster.profile(), tempfile::tempdir().unwrap());
    let (founding, site) = (&admin.directory().founding, admin.site());
    let profile = |name| Profile::create(scratch.path().join(name), founding, admin.key(), site).unwrap();
    let enrol = async |numbers: std::ops::Range<u32>, name| {
        let (operator, signers) = (Operator::remote(admin.connect().unwrap()), vec![admin.key().clone()]);
        let all = Vec::from_iter(numbers.map(|nth| user(nth, &format!("{name}{nth}"))));
        let publications = all.chunks(500).map(|some| operator.publish(&signers, some.to_vec()));
        futures_util::future::try_join_all(publications).await.unwrap();
    };
    let (top, backup) = (cluster.folder().to_owned(), scratch.path().join("old"));
    enrol(0..USERS, "user").await;
    let (_, whole) = search(&profile("first"), "user7").await;
    cluster.kill_all();
    succeeds(Command::new("cp").arg("-a").args([&top, &backup]));
    let memory_of = |server: fs::DirEntry| {
        let identity = keel_server::Folder::new(server.path()).identity().unwrap().public();
        let path = format!("/dev/shm/keel-{identity}");
        Some((fs::read(&path).ok()?, path))
    };
    let memories = Vec::from_iter(fs::read_dir(top.join("servers")).unwrap().flatten().filter_map(memory_of));
    cluster.resume();
    enrol(USERS..USERS + 200, "dropped").await;

    let profile = profile("second");
    let reader = profile.connect().unwrap();
    let mut round = Box::pin(reader.client().users(Recency::Fresh));
    while reader.client().endpoint().meter().received() < whole / 3 {
        assert!(futures_util::poll!(&mut round).is_pending());
        tokio::task::yield_now().await;
    }
    // The page that is on its way arrives, and the next is not asked for.
    reader.client().users(Recency::NEVER_BACKWARD).await.unwrap();
    cluster.kill_all();
    fs::remove_dir_all(&top).unwrap();
    succeeds(Command::new("cp").arg("-a").args([&backup, &top]));
    memories.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    cluster.resume();
    for nth in 0..10 {
        enrol(2 * USERS + nth..2 * USERS + nth + 1, "later").await;
    }
    round.await.unwrap();

    let users = profile.connect().unwrap().client().users(Recency::Fresh).await.unwrap();
    let count = |name| users.iter().filter(|user| user.name.starts_with(name)).count();
    assert_eq!((count("dropped"), count("later")), (0, 10));
}
