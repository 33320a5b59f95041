//! Rules W28, W29 and Q13, through the commands.

use std::time::Duration;

use keel_client::{Error, Pick, Recency, User};
use keel_proof::{Document, Key, ProjectId, Right, SaveProof, SecretKey, catalog};
use serde_json::Value;

use crate::harness::{Cluster, eventually};
use crate::projects::Shell;

#[test]
fn w28_an_instrument_adds_to_one_folder_and_a_visitor_reads_until_her_time_is_up() {
    let cluster = Cluster::start();
    let owner = Shell::new(&cluster);
    let [instrument, visitor] = [(); 2].map(|()| Shell::stranger(&cluster));
    let [adder, reader] = [&instrument, &visitor].map(|shell| shell.profile.key().public());
    owner.run("cp keel://demo/hello.txt keel://demo/raw/theirs");
    owner.run("admin split --at demo/m --yes");
    owner.fails(&format!("share keel://demo/raw {adder} --right owner"), 2, "for the whole project");
    owner.fails(&format!("share demo {reader} --until 2020-01-01T00:00:00Z"), 2, "has passed");
    owner.run(&format!("share keel://demo/raw {adder} --right add"));
    assert!(owner.run("project members demo").contains("(add in raw/)"));

    instrument.script("echo small > small; head -c 3000000 /dev/urandom > large");
    for line in
        ["cp small keel://demo/raw/", "cp large keel://demo/raw/small", "cp large keel://demo/raw/a/b"]
    {
        instrument.run(line);
    }
    for line in ["cp small keel://demo/raw/theirs", "cp large keel://demo/z", "cp small keel://demo/a"] {
        instrument.fails(line, 6, "lack the right");
    }
    // DV2 and DV3.
    instrument.script(
        "{ printf 'SQLite format 3\\0'; head -c 496 /dev/zero; } > db; keel cp db keel://demo/raw/a/",
    );
    instrument.fails("cp db keel://demo/raw/a", 4, "is in the way");
    for line in ["cat keel://demo/raw/small", "ls keel://demo/raw/", "project members demo"] {
        instrument.fails(line, 6, "may not read");
    }
    assert_eq!(instrument.command("rm keel://demo/raw/small").output().unwrap().status.code(), Some(6));
    assert_eq!(owner.run("ls -r keel://demo/raw/"), "raw/a/b\nraw/a/db\nraw/small\nraw/theirs\n");
    owner.fails(&format!("unshare keel://demo/raw/a {adder}"), 3, "no grant for just that folder");
    owner.run(&format!("unshare keel://demo/raw/ {adder}"));
    instrument.fails("cp small keel://demo/raw/late", 6, "lack the right");

    owner.run(&format!("share demo {reader} --until 1d"));
    visitor.run("cat keel://demo/raw/theirs keel://demo/hello.txt");
    owner.run(&format!("share demo {reader} --until 10s"));
    for path in ["raw/theirs", "hello.txt"] {
        let read = || visitor.command(&format!("cat keel://demo/{path}")).output().unwrap().status.code();
        eventually("her right ends", || read() == Some(6));
    }
}

/// Reads with the client itself, and asks for what no command would.
fn tries_by_hash(owner: &Shell, guest: &Shell) {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let owner = owner.profile.connect().unwrap();
        let guest = guest.profile.connect().unwrap().with_patience(Duration::from_secs(4));
        let project = owner.open_project("demo", Recency::Fresh).await.unwrap().1.id;
        let [secret, hers] = ["secret/large", "m/large"].map(|path| Key::new(project, path));
        let content =
            owner.stat(&secret, Pick::Latest, Recency::Fresh).await.unwrap().value.unwrap().content.unwrap();
        let found = guest.stat(&hers, Pick::Latest, Recency::Fresh).await.unwrap();
        assert!(found.is_some() && found.proof.0.is_empty());
        let (by_name, by_hash, by_copy) = tokio::join!(
            guest.fetch(&secret, content, 0..10),
            guest.fetch(&hers, content, 0..10),
            guest.stage_copy(&hers, content, &hers),
        );
        assert!(by_name.is_err() && by_hash.is_err() && by_copy.is_err());
    });
}

#[test]
fn w28_w29_a_guest_and_a_link_reach_one_folder_and_nothing_else() {
    let cluster = Cluster::start();
    let owner = Shell::new(&cluster);
    let guest = Shell::stranger(&cluster);
    let key = guest.profile.key().public();
    owner.script(
        "mkdir -p t/m/sub t/secret; for f in m/large secret/large; do head -c 3000000 /dev/urandom > t/$f; done
         echo a > t/m/a; echo z > t/m/sub/z; echo s > t/secret/s; ln -s ../secret/s t/m/out
         keel cp -r t/ keel://demo/",
    );
    owner.run(&format!("share keel://demo/m {key} --right write"));
    tries_by_hash(&owner, &guest);
    owner.run("admin split --at demo/m/s --yes");

    assert_eq!(guest.run("ls -r keel://demo/m/"), owner.run("ls -r keel://demo/m/"));
    for line in
        ["ls keel://demo/", "cat keel://demo/secret/s", "cat keel://demo/m/out", "project members demo"]
    {
        guest.fails(line, 6, "may not read");
    }
    guest.script(
        "keel cp keel://demo/m/large large; head -c 200000 /dev/urandom > mid; cat large mid > longer
         keel cp mid longer keel://demo/m/; keel cp keel://demo/m/large keel://demo/m/copy
         keel mv keel://demo/m/a keel://demo/m/b; keel rm keel://demo/m/out; keel log keel://demo/m/a
         keel sync keel://demo/m/ mine; echo new > mine/sub/new; keel sync mine keel://demo/m/
         keel verify -r keel://demo/m/; keel du keel://demo/m/; keel stat keel://demo/m/sub/z
         keel rm -r --yes keel://demo/m/sub; keel restore -r --yes keel://demo/m/sub
         keel publish mine/sub keel://demo/m/release
         keel certificate export keel://demo/m/b b.keel; keel certificate check b.keel",
    );
    assert!(
        guest.read("mine/copy") == owner.read("t/m/large")
            && guest.read("mine/longer") == guest.read("longer")
    );
    for line in ["cp mid keel://demo/secret/", "mv keel://demo/m/b keel://demo/b", "rm keel://demo/secret/s"]
    {
        assert_eq!(guest.command(line).output().unwrap().status.code(), Some(6), "{line}");
    }

    let to_read = owner.run("link create keel://demo/m/sub --web https://example.org");
    let to_add = owner.run("link create keel://demo/inbox --right add --limit 300kB");
    guest.run(&format!("link open {} reader", to_read.trim()));
    guest.run(&format!("link open {} adder", to_add.trim()));
    let status =
        |line: &str| guest.script(&format!("KEEL_HOME={line} > /dev/null 2>&1 && echo 0 || echo $?"));
    for (line, code) in [
        ("reader keel cp -r keel://demo/m/sub got", 0),
        ("reader keel cat keel://demo/m/b", 6),
        ("reader keel cp mid keel://demo/m/sub/", 6),
        ("adder keel cp mid keel://demo/inbox/", 0),
        ("adder keel cp got/z keel://demo/inbox/mid", 6),
        ("adder keel cp mid keel://demo/inbox/more", 6),
        ("adder keel cat keel://demo/inbox/mid", 6),
    ] {
        assert_eq!(status(line), format!("{code}\n"), "{line}");
    }
    assert_eq!(owner.json("link ls demo", "bytes_left"), [Value::Null, 100_000.into()]);
    owner.run(&format!("link rm demo {}", to_read.trim()));
    assert_eq!(status("reader keel cat keel://demo/m/sub/z"), "6\n");
    guest.fails(&format!("link open {} again", to_read.trim()), 3, "was withdrawn");
    assert!(!guest.path("again").exists());
}

/// LH3.
#[test]
fn q12_a_guests_own_right_comes_with_no_proof_of_anyone_elses() {
    let cluster = Cluster::start();
    let owner = Shell::new(&cluster);
    let guests = [7, 8].map(|seed| Shell::with_key(&cluster, &SecretKey::from_seed([seed; 32])));
    let rights = [("read", Right::Guest), ("add", Right::Add)];
    owner.run("cp keel://demo/hello.txt keel://demo/in/hello.txt");
    for (guest, (name, _)) in guests.iter().zip(rights) {
        owner.run(&format!("share keel://demo/in/ {} --right {name}", guest.profile.key().public()));
    }
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let owner = owner.profile.connect().unwrap();
        let project = owner.client().project("demo").await.unwrap().id;
        let names_the_owner = |proof| keel_proof::encode(&proof).windows(32).any(|it| it == owner.key().0);
        assert!(names_the_owner(owner.prove_right(project).await.unwrap().proof));
        for (guest, (_, right)) in guests.iter().zip(rights) {
            let guest = guest.profile.connect().unwrap();
            assert!(!names_the_owner(guest.prove_right(project).await.unwrap().proof));
            let standing = guest.standing(&Key::new(project, ""), Recency::Fresh).await.unwrap();
            assert_eq!(standing.value.unwrap().right, right);
            assert!(!names_the_owner(standing.proof));
            assert_eq!(guest.right_of(guest.key(), project, Recency::Fresh).await.unwrap(), Some(right));
        }
    });
}

/// The results and the proofs of these lookups in the catalog.
async fn shown_to(user: &User, paths: &[&str]) -> Vec<u8> {
    let mut shown = Vec::new();
    for path in paths {
        let key = Key::new(ProjectId::CATALOG, *path);
        let found = user.stat(&key, Pick::Latest, Recency::Fresh).await.unwrap();
        shown.extend(keel_proof::encode(&(&found.value, &found.proof)));
    }
    shown
}

/// GS10.
#[test]
fn q13_a_key_that_is_not_enrolled_lists_nobody_and_no_proof_shows_her_a_name() {
    let cluster = Cluster::start();
    let owner = Shell::new(&cluster);
    let guest = Shell::stranger(&cluster);
    let [her_key, owners_key] = [&guest, &owner].map(|shell| shell.profile.key().public());
    owner.script(&format!(
        "keel project create hush-project; keel admin invite hush-invitee --yes
         keel admin group hush-group --manager {owners_key} --yes
         keel share demo {her_key} --until 1d"
    ));
    guest.script(
        "keel certificate export keel://demo/hello.txt hello.keel; keel certificate check hello.keel",
    );
    assert_eq!(guest.json("project ls", "name"), ["demo"]);
    guest.fails("group ls", 6, "only an enrolled user");

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let [owner, guest] = [&owner, &guest].map(|shell| shell.profile.connect().unwrap());
        let demo = owner.client().project("demo").await.unwrap();
        let group = owner.group("hush-group").await.unwrap().key();
        for (user, is_shown) in [(&owner, true), (&guest, false)] {
            let fresh = Recency::Fresh;
            let answers = [
                user.projects(fresh).await.map(drop),
                user.client().users(fresh).await.map(drop),
                user.groups(fresh).await.map(drop),
                user.memberships(None, fresh).await.map(drop),
                user.open_invitations(fresh).await.map(drop),
                user.invitation("hush-invitee").await.map(drop),
                user.record(catalog::group_key(&group), fresh).await.map(drop),
                user.history(&catalog::user_key(&owners_key), None, 9, fresh).await.map(drop),
                user.has_news_for_a_new_ring().await.map(drop),
            ];
            for (index, answer) in answers.iter().enumerate() {
                let is_right =
                    if is_shown { answer.is_ok() } else { matches!(answer, Err(Error::NotEnrolled)) };
                assert!(is_right, "{index}: {answer:?}");
            }
            let hasty = user.with_patience(Duration::from_secs(3));
            assert_eq!(hasty.registered_claims(&Key::new(demo.id, "")).await.is_ok(), is_shown);
        }

        let whose = catalog::user_key(&owners_key).path;
        let paths =
            ["projects/demo", "projects/i", "layout/administrators", "layout/z", &whose, "defaults/private"];
        let has_a_secret = |bytes: &[u8]| bytes.windows(4).any(|it| it == b"hush");
        assert!(has_a_secret(&shown_to(&owner, &paths).await));
        assert!(!has_a_secret(&shown_to(&guest, &paths).await));
        let directory = guest.fresh_directory().await.unwrap();
        assert!(!directory.layouts().is_empty());
        assert!(!has_a_secret(&keel_proof::encode(&directory.directory_file())));
    });
    let certificate = SaveProof::from_text(&guest.read("hello.keel").unwrap()).unwrap();
    assert!(!keel_proof::encode(&certificate).windows(4).any(|it| it == b"hush"));
}

/// GS11, GS7a and LK9.
#[test]
fn w28_w29_a_guest_changes_no_mode_sees_no_old_delete_and_moves_no_half() {
    let cluster = Cluster::start();
    let owner = Shell::new(&cluster);
    let guest = Shell::stranger(&cluster);
    owner.script(&format!(
        "umask 022; mkdir -p d up/run; echo a > d/a; ln -s a d/m; echo z > d/z; keel cp -r d keel://demo/w/d
         keel cp d/a keel://demo/inbox/run/owners; keel cp d/a keel://demo/inbox/gone; keel rm keel://demo/inbox/gone
         keel link open $(keel link create keel://demo/inbox/ --right add) box
         keel link open $(keel link create keel://demo/inbox/) reader
         echo 1 > up/run/new; chmod 777 up/run; KEEL_HOME=box keel cp -r up/ keel://demo/inbox/
         keel cp -r keel://demo/inbox/ got; test -e got/run/new; test $(stat -c %a got/run) = 755
         keel share keel://demo/w/ {} --right write; keel admin split --at demo/w/e --yes",
        guest.profile.key().public()
    ));
    let told = |name: &str| {
        let script = format!("KEEL_HOME=reader keel stat keel://demo/inbox/{name} 2>&1 || echo $?");
        owner.script(&script).replace(name, "")
    };
    assert!(told("gone") == told("never") && told("gone").ends_with("3\n"), "{}", told("gone"));
    guest.fails("mv -r keel://demo/w/d keel://demo/w/f", 6, "nothing was moved");
    assert_eq!(owner.run("ls keel://demo/w/").lines().count(), 1);
}
