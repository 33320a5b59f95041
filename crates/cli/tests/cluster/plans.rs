//! The library's plans, as a program uses them.

use keel::plan::{Action, Consent, Existing, Need, Removal, Restore, Source};
use keel::{Condition, ErrorKind, Project, Scan, Since};
use keel_proof::Setting;

use crate::harness::Cluster;
use crate::library::open;
use crate::projects::Shell;

async fn save(project: &Project, paths: &[&str]) {
    for path in paths {
        project.write(path, path.to_string(), Condition::Always).await.unwrap();
    }
}

async fn paths(project: &Project, folder: &str) -> Vec<String> {
    project.walk(folder).collect().await.unwrap().into_iter().map(|entry| entry.path).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_touches_only_the_versions_that_it_saw_and_the_next_plan_goes_on() {
    let cluster = Cluster::start();
    let project = open(&Shell::new(&cluster), "demo").await;
    save(&project, &["d/a", "d/b", "m/a", "m/b"]).await;

    let removal = project.plan_removal(&["d"], Removal::Folders).await.unwrap();
    let moving = project.plan_move(Source::Folder("m"), &project, "n", Existing::Replace).await.unwrap();
    let digest = removal.digest();
    assert_eq!(project.plan_removal(&["d/"], Removal::Folders).await.unwrap().digest(), digest);
    save(&project, &["d/b", "d/c", "n/b"]).await;
    assert_ne!(project.plan_removal(&["d"], Removal::Folders).await.unwrap().digest(), digest);

    let report = removal.run(Consent::Withheld, || {}).await.unwrap();
    assert_eq!(Vec::from_iter(report.done.iter().map(|done| &*done.step.path)), ["d/a"]);
    assert_eq!(report.into_result().unwrap_err().kind(), ErrorKind::Conflict);
    assert_eq!(paths(&project, "d").await, ["d/b", "d/c"]);

    let report = moving.run(Consent::Withheld, || {}).await.unwrap();
    assert_eq!((report.done.len(), report.failed[0].steps.len()), (0, 2));
    assert!(report.failed[0].error.to_string().contains("just changed keel://demo/n/b"));
    assert_eq!(project.read("n/b").await.unwrap(), "n/b");

    let restore = project.plan_restore("d", Restore::DeletedInFolder).await.unwrap();
    assert_eq!(restore.steps()[0].action, Action::Restore(keel::VersionNumber(1)));
    restore.run(Consent::Withheld, || {}).await.unwrap().into_result().unwrap();
    assert_eq!(paths(&project, "d").await, ["d/a", "d/b", "d/c"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn without_consent_a_plan_loses_nothing_for_good_and_exposes_nothing() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("keel project create trial --private --no-recovery-key");
    let project = open(&shell, "demo").await;
    let private = open(&shell, "trial").await;
    save(&project, &["d/a", "d/a", "e/a"]).await;
    save(&private, &["secret"]).await;

    let no_history = vec![Setting::KeepVersions(Some(0))];
    assert!(project.configure(no_history.clone(), Consent::Withheld).await.is_err());
    assert_eq!(project.history("d/a").await.unwrap().len(), 2);
    project.configure(no_history, Consent::Given).await.unwrap();

    for consent in [Consent::Withheld, Consent::Given] {
        let exposing =
            private.plan_move(Source::File("secret"), &project, "", Existing::Refuse).await.unwrap();
        assert!(matches!(exposing.needs().await.unwrap()[..], [Need::Exposure { .. }]));
        let replacing =
            project.plan_move(Source::File("d/a"), &project, "e/", Existing::Replace).await.unwrap();
        for plan in [exposing, replacing] {
            let result = plan.run(consent, || {}).await.and_then(|report| report.into_result());
            assert_eq!(result.is_ok(), consent == Consent::Given, "{result:?}");
        }
        assert_eq!(project.read("secret").await.is_ok(), consent == Consent::Given);
        assert_eq!(project.read("e/a").await.unwrap(), if consent == Consent::Given { "d/a" } else { "e/a" });
    }
    let removal = project.plan_removal(&["e"], Removal::Folders).await.unwrap();
    assert!(removal.run(Consent::Withheld, || {}).await.is_err());
    assert_eq!(paths(&project, "e").await, ["e/a"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_is_removed_as_it_was_shown_or_not_at_all() {
    let cluster = Cluster::start();
    let project = open(&Shell::new(&cluster), "demo").await;
    save(&project, &["d/a", "d/sub/b"]).await;
    let window = project.scan("d/", Scan::Level).window(10, 10).await.unwrap();
    let shown = project.shown("d/", &window).await.to_string();
    let as_shown = |most| Removal::FoldersAsShown { shown: Some(shown.parse().unwrap()), most };
    let mut changes = project.changes("d", Since::Now).await.unwrap();

    save(&project, &["d2"]).await;
    assert_eq!(project.plan_removal(&["d/"], as_shown(2)).await.unwrap().steps().len(), 2);
    assert_eq!(project.plan_removal(&["d/"], as_shown(1)).await.err().unwrap().kind(), ErrorKind::Invalid);
    save(&project, &["d/sub/b"]).await;
    let refusal = project.plan_removal(&["d/"], as_shown(2)).await.err().unwrap();
    assert_eq!((refusal.kind(), refusal.changed().unwrap().0), (ErrorKind::Conflict, "d/sub/b"));

    let first = loop {
        match changes.next().await.unwrap() {
            Some(changed) => break changed.versions,
            None => changes.pause().await,
        }
    };
    assert_eq!(Vec::from_iter(first.iter().map(|(path, _)| &**path)), ["d/sub/b"]);
}

/// RD1.
#[tokio::test(flavor = "multi_thread")]
async fn a_move_outlasts_a_split_between_its_names_or_inside_its_folder() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let mover = Shell::elsewhere(&cluster);
    let project = open(&mover, "demo").await;
    for (from, to, split) in [("a", "c", "b"), ("x", "y", "x/2")] {
        save(&project, &[&format!("{from}/1"), &format!("{from}/3")]).await;
        let plan = project.plan_move(Source::Folder(from), &project, to, Existing::Refuse).await.unwrap();
        assert_eq!(plan.atomic_moves(), 1);
        shell.run(&format!("admin split --at demo/{split} --yes"));
        assert_eq!(plan.run(Consent::Withheld, || {}).await.unwrap().into_result().unwrap().len(), 2);
        assert_eq!(paths(&project, to).await, [format!("{to}/1"), format!("{to}/3")]);
        assert_eq!(project.stat(from).await.unwrap_err().kind(), ErrorKind::NotFound);
    }
}

/// PR2 and WB8.
#[test]
fn a_move_or_a_restore_that_cannot_fit_in_the_quota_does_not_begin() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    (0..300).for_each(|number| shell.write(&format!("d/{number}"), [0; 10_000]));
    shell.script("keel project create p; keel project set p --quota 5.9MB; keel cp -r d keel://p/old");
    let whole = shell.run("ls -r keel://p");
    shell.fails("mv -r keel://p/old keel://p/new", 6, "so nothing was changed");
    assert_eq!(shell.run("ls -r keel://p"), whole);
    shell.run("rm -r keel://p/old");
    shell.fails("restore -r keel://p/old", 6, "so nothing was changed");
    assert_eq!(shell.run("ls -r keel://p"), "");

    shell.script("keel project set p --quota 6.4MB; keel restore -r keel://p/old");
    // Where the old name keeps no version, a move takes no room for its bytes.
    shell.script(
        "keel project create q; keel project set q --quota 3.5MB --keep-versions 0; keel cp -r d keel://q/old
         keel mv -r keel://q/old keel://q/new",
    );
}

/// Leaves so many bytes of a project's quota free.
const LEAVE: &str = r#"leave() {
    used=$(keel --json project show $1 | sed 's/.*"used_bytes":\([0-9]*\).*/\1/'); keel project set $1 --yes --quota $((used + $2))B
}"#;

#[test]
fn a_plan_counts_the_deletes_that_it_makes_old() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    (1000..2000).for_each(|number| shell.write(&format!("d/f{number}"), "x"));
    shell
        .script(&format!("{LEAVE}; keel cp -r d keel://demo/a; keel rm -r keel://demo/a; leave demo 300000"));
    shell.fails("restore -r keel://demo/a", 6, "so nothing was changed");
    shell.script(&format!("{LEAVE}; leave demo 450000; keel restore -r keel://demo/a"));
}

#[test]
fn a_plan_counts_on_only_those_versions_going_that_it_pushes_out() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    (0..300).for_each(|number| shell.write(&format!("d/{number}"), [0; 10_000]));
    shell.script(&format!(
        "{LEAVE}; for p in p q; do keel project create $p; keel cp -r d keel://$p/x; done
         keel project set p --yes --keep-versions 1; keel project set q --yes --keep-versions 0
         for _ in 1 2; do head -c 3000000 /dev/urandom | keel cp - keel://p/log; done
         keel snapshot create q s; keel cp -r d keel://q/later; leave p 2800000; leave q 2800000"
    ));
    shell.fails("mv -r keel://p/x keel://p/y", 6, "so nothing was changed");
    shell.fails("mv -r keel://q/x keel://q/y", 6, "so nothing was changed");
    shell.script(&format!(
        "{LEAVE}; keel mv -r keel://q/later keel://q/y
         keel project set p --quota 1GB; for file in d/*; do echo >> $file; done; keel cp -r --yes d/ keel://p/x/
         leave p 1000000; keel mv -r keel://p/x keel://p/y"
    ));
}

#[test]
fn a_plan_counts_what_encryption_adds() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    (1000..1600).for_each(|number| shell.write(&format!("d/f{number}"), [0; 1000]));
    shell.script(&format!(
        "{LEAVE}; keel project create p --private --no-recovery-key; keel cp -r d keel://p/a; leave p 1000000"
    ));
    shell.fails("mv -r keel://p/a keel://p/b", 6, "so nothing was changed");
    shell.script(&format!("{LEAVE}; leave p 1020000; keel mv -r keel://p/a keel://p/b"));
}

#[test]
fn no_link_ends_for_a_move_that_cannot_fit() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("d/f", [0; 100_000]);
    shell.script(&format!(
        "{LEAVE}; keel cp -r d keel://demo/d; keel link create keel://demo/d/; leave demo 50000"
    ));
    let links = shell.run("link ls demo");
    shell.fails("mv -r --yes keel://demo/d keel://demo/e", 6, "so nothing was changed");
    assert_eq!(shell.run("link ls demo").lines().count(), links.lines().count());
}

#[test]
fn a_restored_database_loses_its_later_logs() {
    let cluster = Cluster::start();
    Shell::new(&cluster).script(
        r#"put() { printf "$2" | keel cp - keel://demo/d/$1; }; names() { keel ls keel://demo/d/ | cut -c3- | xargs; }
        put a 'SQLite format 3\0 old'; put b 'SQLite format 3\0 same'; put c 'this is no database at all'
        sleep 1.1; then=$(date -u +%FT%TZ); sleep 1.1
        put a 'SQLite format 3\0 new'; put a-wal log; put b-wal log; put c-wal notes
        keel restore -r --yes --at $then keel://demo/d; test "$(names)" = 'a b c c-wal'"#,
    );
}

#[test]
fn the_restore_of_one_database_costs_it_no_log() {
    let cluster = Cluster::start();
    Shell::new(&cluster).script(
        r#"mkdir d; save() { printf "SQLite format 3\0 $1" > d/a; echo $2 > d/a-wal; keel sync d keel://demo/d; }
        has() { test $(keel cat keel://demo/d/a-wal) = $1; }
        save old first; sleep 1.1; then=$(date -u +%FT%TZ); sleep 1.1; save newer second
        keel restore --at $then keel://demo/d/a-wal; keel restore --at $then keel://demo/d/a; has first
        echo grown | keel cp - keel://demo/d/a-wal; keel rm keel://demo/d/a; keel restore --version 1 keel://demo/d/a; has grown
        keel rm keel://demo/d/a-wal; keel rm keel://demo/d/a; keel restore keel://demo/d/a-wal; keel restore keel://demo/d/a; has grown
        keel rm -r keel://demo/d; keel restore keel://demo/d/a; keel restore -r keel://demo/d; has grown
        long=keel://demo/$(printf '%0200d/' 1 2 3 4 5)$(printf %016d 6)
        keel cp d/a $long; echo other | keel cp - $long; keel restore --version 1 $long"#,
    );
}

#[test]
fn a_plan_does_not_count_on_freeing_the_start_that_a_grown_file_shares() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    (0..300).for_each(|number| shell.write(&format!("d/{number}"), "x"));
    shell.script(&format!(
        "{LEAVE}; keel project set demo --yes --keep-versions 1; head -c 6000000 /dev/urandom > d/log
         keel sync d keel://demo/x; echo more >> d/log; keel sync d keel://demo/x; leave demo 3000000"
    ));
    shell.fails("mv -r keel://demo/x keel://demo/y", 6, "so nothing was changed");
}

#[test]
fn a_deleted_log_comes_back_after_a_checkpoint_and_not_after_its_databases_restore() {
    let cluster = Cluster::start();
    Shell::new(&cluster).script(
        r#"put() { printf "SQLite format 3\0 $2" | keel cp - keel://demo/d/$1; }; names() { keel ls keel://demo/d/ | xargs; }
        put a old; put a new; put a-wal log; put b old; put b-wal log; put b checkpointed
        keel restore --version 1 keel://demo/d/a; keel rm keel://demo/d/a-wal; keel rm -r keel://demo/d; keel restore -r keel://demo/d
        test "$(names)" = 'd/a d/b d/b-wal'"#,
    );
}

// Known issue VF5.
#[test]
#[should_panic(expected = "the later log is still there")]
fn one_restored_database_loses_its_later_log() {
    let names = Shell::new(&Cluster::start()).script(
        r#"put() { printf "SQLite format 3\0 $2" | keel cp - keel://demo/d/$1; }
        { put a old; put a new; put a-wal log; keel restore --version 1 keel://demo/d/a; } >&2; keel ls keel://demo/d/"#,
    );
    assert!(!names.contains("a-wal"), "the later log is still there");
}

// Known issue XF6.
#[test]
#[should_panic(expected = "the spent journal is back")]
fn a_journal_that_a_commit_deleted_stays_deleted() {
    let names = Shell::new(&Cluster::start()).script(
        r#"put() { printf "SQLite format 3\0 $2" | keel cp - keel://demo/d/$1; }
        { put a old; put a-journal pages; put a new; put note x; keel rm keel://demo/d/a-journal keel://demo/d/note
          keel restore -r keel://demo/d; } >&2; keel ls keel://demo/d/"#,
    );
    assert!(!names.contains("a-journal"), "the spent journal is back");
}
