//! Every command compares two files alike, and none adds a permission as a side effect.

use keel::plan::{Consent, Existing, Source};

use super::CHANGED;
use crate::harness::Cluster;
use crate::library::open;
use crate::projects::Shell;

/// Keel has these files as a pipe saves them, with no permissions and no time.
const PIPED: &str = "umask 022; mkdir -p r/staff; for name in plain run secret staff/list; do
      echo $name | tee r/$name | keel cp --content-type text/csv - keel://demo/r/$name
    done; chmod 755 r/run; chmod 600 r/secret; chmod 700 r/staff; touch -d 2020-01-01 r/plain";

#[test]
fn diff_shows_and_publish_saves_the_permissions_that_keel_lacks() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(&format!("{PIPED}; keel diff keel://demo/r r > diff"));
    assert_eq!(super::text(&shell, "diff"), "~ ./\n~ plain\n~ run\n~ secret\n~ staff/\n~ staff/list\n");
    shell.script("keel publish r keel://demo/r; keel cp -r keel://demo/r back");
    let state = |top| shell.script(&format!("cd {top}; stat -c '%a %Y' plain run secret staff"));
    assert_eq!(state("back"), state("r"));
    assert_eq!(shell.json("stat keel://demo/r/run", "metadata")[0]["content-type"], "text/csv");
    assert!(shell.run("publish r keel://demo/r").contains("0 saved"));
}

#[test]
fn verify_fails_for_what_would_come_back_with_more_permissions() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let said = shell.script(&format!("{PIPED}; keel verify -r keel://demo/r --local r || test $? = 7"));
    let is_named = |name| said.lines().any(|line| line.contains("NOT SAVED") && line.contains(name));
    assert_eq!(["plain", "list", "run", "secret", "staff"].map(is_named), [false, false, true, true, true]);
    shell.script("umask 077; keel cp -r keel://demo/r back; keel verify -r keel://demo/r --local back");
}

#[test]
fn a_sync_within_keel_carries_labels_over_and_spares_the_destinations() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let sync = "sync keel://demo/from keel://demo/to";
    let label = || shell.json("stat keel://demo/to/x", "metadata")[0]["x-amz-meta-sample"].clone();
    for (change, sample) in [("echo x > x", "1"), ("touch -d 2021-01-01 x", "2"), ("true", "3")] {
        shell.script(&format!(
            "{change}; keel cp --metadata sample={sample} x keel://demo/from/x; keel {sync}"
        ));
        assert_eq!(label(), sample);
    }
    assert!(shell.run(sync).contains("nothing to do"));
    shell.script(&format!(
        "keel cp --metadata sample=3 x keel://demo/to/x; keel cp x keel://demo/from/x; keel {sync}"
    ));
    assert!(label().is_null());
    shell.run("cp --metadata sample=theirs x keel://demo/to/x");
    assert_eq!(shell.run("diff keel://demo/from keel://demo/to"), "~ x\n");
    shell.fails(sync, 4, CHANGED);
    assert_eq!(label(), "theirs");
}

#[test]
fn a_sync_within_keel_deletes_no_file_that_was_relabelled() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let sync = "sync --delete keel://demo/from keel://demo/to";
    shell.script(&format!(
        "echo x | tee stays same > other; keel cp --metadata sample=1 stays same other keel://demo/from/; keel {sync}
         keel cp --metadata sample=2 same other keel://demo/to/; keel cp --metadata sample=1 same keel://demo/to/
         keel rm keel://demo/from/same keel://demo/from/other"
    ));
    shell.fails(sync, 4, CHANGED);
    assert_eq!(shell.run("ls -r keel://demo/to"), "to/other\nto/stays\n");
}

#[test]
fn a_move_adds_no_permission_to_what_is_there() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project create far; mkdir -p old/a old/b new/a new/b; echo y > new/y
         chmod 700 old old/a new/b; chmod 755 new new/a old/b",
    );
    for project in ["demo", "far"] {
        let modes = shell.script(&format!(
            "(keel cp -r old keel://{project}/old; keel cp -r new keel://demo/new
             keel mv -r --if-absent keel://demo/new keel://{project}/old; keel cp -r keel://{project}/old {project}) > log
             cd {project}; stat -c %a . a b; cat y"
        ));
        assert_eq!(modes, "700\n700\n700\ny\n");
        shell.fails("du keel://demo/new", 3, "no such folder");
    }
    shell.script(
        "chmod 644 new/y; keel cp new/y keel://demo/new/; chmod 600 new/y; keel cp new/y keel://demo/old/",
    );
    shell.fails("mv -r keel://demo/new keel://demo/old", 2, "--yes");
}

#[test]
fn a_move_of_a_folder_takes_its_own_copies_for_no_conflict() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project create far
         mkdir -p d/own; chmod 700 d/own; echo 1 > d/own/a; seq 99999 > d/own/b; keel cp -r d keel://demo/d
         keel cp keel://demo/d/own/a keel://far/other/own/a",
    );
    shell.fails("mv -r --if-absent keel://demo/d keel://far/other", 4, "nothing was moved");
    // A quota that comes after the plan stops the move, and the restore gives a file both names, as a kill can.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (demo, far) = (open(&shell, "demo").await, open(&shell, "far").await);
        let plan = demo.plan_move(Source::Folder("d"), &far, "cut", Existing::Refuse).await.unwrap();
        shell.run("project set far --quota 100kB");
        plan.run(Consent::Withheld, || {}).await.unwrap().into_result().unwrap_err();
    });
    shell.script(
        "keel cat keel://far/cut/own/a; keel restore keel://demo/d/own/a; keel project set far --quota unlimited
         keel cp -r keel://demo/d left; test $(stat -c %a left/own) = 700",
    );
    shell.script(
        "keel mv -r --if-absent keel://demo/d keel://far/cut; keel verify -r keel://far/cut --local d",
    );
}

#[test]
fn a_sync_changes_no_other_name_of_a_file() {
    let modes = Shell::new(&Cluster::start()).script(
        "mkdir up; echo same | tee up/a > up/b; chmod 600 up/*; touch -d 2020-01-01 up/*
         both() { keel sync up keel://demo/f; keel sync keel://demo/f down; } > log
         both; ln -f down/a down/b; ln down/a outside; chmod 666 up/a; both; stat -c %a down/a down/b outside",
    );
    assert_eq!(modes, "666\n600\n600\n");
}

#[test]
fn the_same_bytes_under_a_new_key_are_no_conflict() {
    Shell::new(&Cluster::start()).script(
        "keel project create trial --private --no-recovery-key; mkdir d; echo one | tee d/a > d/b; keel sync d keel://trial/d
         keel unshare trial $(keel admin keygen someone.key); keel cp d/a d/b keel://trial/d/
         echo two > d/a; rm d/b; keel sync --delete d keel://trial/d; test -z \"$(keel diff d keel://trial/d)\"",
    );
}

#[test]
fn a_save_that_brings_no_mode_keeps_the_files() {
    let modes = Shell::new(&Cluster::start()).script(
        "umask 022; mkdir d; echo 1 | tee d/token > d/gone; chmod 600 d/*; ln -s token d/link
         (keel cp -r d keel://demo/d; keel rm keel://demo/d/gone
          for name in token gone link; do echo 2 | keel cp - keel://demo/d/$name; done; keel cp -r keel://demo/d back) > log
         stat -c %a back/token back/gone back/link",
    );
    assert_eq!(modes, "600\n644\n644\n");
}

#[test]
fn a_copy_within_keel_that_brings_no_mode_keeps_the_files() {
    let modes = Shell::new(&Cluster::start()).script(
        "umask 022; mkdir d; echo 1 | tee d/copied > d/synced; chmod 600 d/*
         (keel cp -r d keel://demo/d; echo 2 | keel cp - keel://demo/from/synced; keel cp keel://demo/from/synced keel://demo/d/copied
          keel sync --force keel://demo/from keel://demo/d; keel sync keel://demo/from keel://demo/d | grep 'nothing to do'
          echo 3 | keel cp - keel://demo/from/synced; keel sync keel://demo/from keel://demo/d; keel cp -r keel://demo/d back) > log
         stat -c %a back/copied back/synced",
    );
    assert_eq!(modes, "600\n600\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_save_that_brings_no_mode_keeps_one_that_its_read_missed() {
    let cluster = Cluster::start();
    let (shell, user) = (&Shell::new(&cluster), &cluster.profile().connect().unwrap());
    shell.script("echo 1 > token; chmod 666 token; keel cp token keel://demo/d/");
    let key = &keel_proof::Key::new(user.client().project("demo").await.unwrap().id, "d/token");
    let is_first = &std::cell::Cell::new(true);
    let save = |condition, labels| async move {
        if is_first.take() {
            shell.script("chmod 600 token; keel cp token keel://demo/d/");
        }
        user.submit(&user.prepare_save(key, "2".into(), condition, labels).await?).await
    };
    let outcome = user.keeping_mode(key, keel_proof::Condition::Always, Default::default(), save).await;
    assert_eq!(outcome.unwrap().saved().unwrap().0, 3);
    assert_eq!(
        shell.script("keel cp -r keel://demo/d back > log; stat -c %a back/token; cat back/token"),
        "600\n2"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_save_with_no_condition_is_never_said_to_have_met_a_conflict() {
    use keel_client::Error;
    let (cluster, always) = (Cluster::start(), keel_proof::Condition::Always);
    let user = &cluster.profile().connect().unwrap().with_patience(crate::harness::PATIENCE);
    let key = &keel_proof::Key::new(user.client().project("demo").await.unwrap().id, "token");
    // Another save comes first, and the answer is lost.
    let save = |condition, labels| async move {
        user.save(key, "1".into(), always).await?;
        let update = user.prepare_save(key, "2".into(), condition, labels).await?;
        user.submit(&update)
            .await
            .and(Err(Error::Unknown { request: update.ticket(), report: Default::default() }))
    };
    let saved = user.keeping_mode(key, always, Default::default(), save).await;
    let Err(Error::Unknown { request, .. }) = saved else { panic!("{saved:?}") };
    assert!(matches!(user.recall(key, request).await, Err(Error::Expired)));
}

#[test]
fn diff_shows_the_top_folder_and_empty_ones() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir -p r/old r/full; echo 1 > r/full/a; chmod 700 r; keel publish r keel://demo/r");
    shell.script("chmod 755 r; rm -r r/old r/full; mkdir -p r/new/er");
    assert_eq!(shell.run("diff keel://demo/r r"), "~ ./\n- full/a\n+ new/er/\n- old/\n");
    assert_eq!(shell.run("diff r keel://demo/r"), "~ ./\n+ full/a\n- new/er/\n+ old/\n");
}
