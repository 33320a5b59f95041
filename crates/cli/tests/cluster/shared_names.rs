//! A guest's or a link's right never passes silently with a name.

use keel::ErrorKind;
use keel::plan::{Consent, Existing, Removal, Source};

use crate::consent::told;
use crate::harness::Cluster;
use crate::library::open;
use crate::projects::Shell;

fn save(shell: &Shell, paths: &str) {
    shell.script(&format!("for path in {paths}; do echo $path | keel cp - keel://demo/$path; done"));
}

#[test]
fn no_link_ends_for_a_move_to_where_its_owner_may_not_write() {
    let cluster = Cluster::start();
    let (owner, other) = (Shell::new(&cluster), Shell::stranger(&cluster));
    owner.run(&format!("share demo {} --right own --yes", other.profile.key().public()));
    owner.run("project create archive");
    owner.run(&format!("share archive {}", other.profile.key().public()));
    save(&owner, "paper/a");
    owner.run("link create keel://demo/paper/");
    other.fails("mv -r --yes keel://demo/paper keel://archive/paper", 6, "nothing was moved");
    assert_ne!(owner.run("link ls demo"), "");
}

/// PR1.
#[test]
fn a_right_to_read_ends_before_its_name_is_given_up() {
    let cluster = Cluster::start();
    let (owner, guest) = (Shell::new(&cluster), Shell::stranger(&cluster));
    let key = guest.profile.key().public();
    owner.run("admin split --at demo/m --yes");
    save(&owner, "paper2/a");
    owner.run(&format!("share keel://demo/paper2/ {key}"));
    for (shared, change) in [
        ("paper/", "mv -r keel://demo/paper keel://demo/2026"),
        ("paper/sub/", "rm -r keel://demo/paper"),
        ("paper/", "mv -r keel://demo/paper keel://demo/paper-old"),
    ] {
        save(&owner, "paper/sub/draft");
        owner.run(&format!("share keel://demo/{shared} {key}"));
        owner.run("link create keel://demo/paper/sub/draft");
        owner.fails(change, 2, &format!("may read /{shared}"));
        assert_eq!(guest.run("cat keel://demo/paper/sub/draft"), "paper/sub/draft\n");
        assert!(told(&owner, &format!("{change} --yes")).contains("the link"));
        assert_eq!(owner.run("link ls demo"), "");
        save(&owner, "paper/sub/secret");
        guest.fails("cat keel://demo/paper/sub/secret", 6, "");
    }
    assert_eq!(guest.run("cat keel://demo/paper2/a"), "paper2/a\n");

    for change in ["rm keel://demo/f", "mv keel://demo/f keel://demo/g"] {
        save(&owner, "f");
        owner.run("link create keel://demo/f");
        owner.fails(change, 2, "may read /f");
        owner.fails("rm --yes --if-version 99 keel://demo/f", 4, "");
        assert_ne!(owner.run("link ls demo"), "");
        owner.run(&format!("{change} --yes"));
        assert_eq!(owner.run("link ls demo"), "");
    }
}

#[test]
fn only_an_owner_gives_up_a_shared_name_and_a_drop_box_can_be_emptied() {
    let cluster = Cluster::start();
    let (owner, writer) = (Shell::new(&cluster), Shell::stranger(&cluster));
    owner.run(&format!("share demo {} --right write", writer.profile.key().public()));
    save(&owner, "paper/a inbox/a");
    owner.script("keel link create keel://demo/paper/; keel link create keel://demo/inbox/ --right add");
    for change in ["mv -r --yes keel://demo/paper keel://demo/new", "rm -r --yes keel://demo/paper"] {
        writer.fails(change, 6, "only an owner can end that");
    }
    writer.run("mv keel://demo/paper/a keel://demo/paper/b");
    assert!(told(&writer, "mv -r keel://demo/inbox keel://demo/batch").contains("may add files to /inbox/"));
    assert_eq!(owner.run("link ls demo").lines().count(), 2);
}

/// WB9.
#[test]
fn a_move_says_who_gains_the_files_and_when_it_merges_two_folders() {
    let cluster = Cluster::start();
    let owner = Shell::new(&cluster);
    save(&owner, "paper/a notes/b all/public/c more/public/d other/e");
    owner.script(
        "keel link create keel://demo/paper/; keel link create keel://demo/all/public/
         keel project create p; echo x | keel cp - keel://p/paper/x",
    );
    for change in [
        "mv -r keel://demo/notes keel://demo/paper",
        "mv -r keel://demo/notes keel://demo/paper/notes",
        "mv -r keel://demo/more keel://demo/all",
        "mv keel://demo/notes/b keel://demo/paper/",
        "mv keel://p/paper/x keel://demo/paper/x",
    ] {
        owner.fails(change, 2, "this shows the files to others: the link");
    }
    assert_eq!(owner.run("ls keel://demo/paper/"), "paper/a\n");
    assert!(told(&owner, "mv -r keel://demo/other keel://demo/all").contains("merges the two folders"));
    owner.run("mv -r --yes keel://demo/notes keel://demo/paper");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_ends_only_the_rights_that_its_user_agreed_to() {
    let cluster = Cluster::start();
    let owner = Shell::new(&cluster);
    let project = open(&owner, "demo").await;
    save(&owner, "paper/a");
    owner.run("link create keel://demo/paper/");
    let plan = project.plan_move(Source::Folder("paper"), &project, "new", Existing::Refuse).await.unwrap();
    assert_eq!(plan.run(Consent::Withheld, || {}).await.unwrap_err().kind(), ErrorKind::Invalid);

    let plan = project.plan_removal(&["paper"], Removal::Folders).await.unwrap();
    owner.run("link create keel://demo/paper/a");
    assert_ne!(project.plan_removal(&["paper"], Removal::Folders).await.unwrap().digest(), plan.digest());
    assert_eq!(plan.run(Consent::Given, || {}).await.unwrap_err().kind(), ErrorKind::Conflict);
    assert_eq!(project.share_links().await.unwrap().len(), 2);
    assert_eq!(project.read("paper/a").await.unwrap(), "paper/a\n");
}

/// PR10.
#[test]
fn a_share_that_would_give_nothing_fails() {
    let cluster = Cluster::start();
    let owner = Shell::new(&cluster);
    let key = Shell::stranger(&cluster).profile.key().public();
    for right in ["read", "write", "add"] {
        owner.fails(&format!("share keel://demo/hello.txt {key} --right {right}"), 2, "is a file");
    }
    owner.fails(&format!("share keel://demo/papre/ {key}"), 3, "no such folder");
    assert_eq!(owner.json("project members demo", "user").len(), 1);
    owner.run(&format!("share keel://demo/new/ {key} --right write"));
}
