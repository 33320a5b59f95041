//! A sync carries over any change at the source, and stops only before it would undo most of a folder.

use crate::harness::Cluster;
use crate::projects::Shell;

const STOPPED: &str = "nothing was changed, because the sync would";

#[test]
fn work_that_goes_back_to_older_bytes_or_times_meets_no_conflict() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let cases: [&[&str]; 8] = [
        &["echo alpha 2 > d/a"],
        &["echo alpha 2 > d/a", "echo alpha > d/a"],
        &["echo running > d/state", "echo done > d/state", "echo running > d/state"],
        &["mv d/b d/a"],
        &["rm -r d; mkdir d; echo alpha > d/a"],
        &["echo instrument > older; touch -d '1 hour ago' older; cp -p older d/a"],
        &["rm d/b", "echo beta > d/b; touch -d yesterday d/b d"],
        &[
            "mkdir d/run; for n in 1 2 3 4; do echo $n > d/run/$n; done",
            "mv d/run d/renamed",
            "mv d/renamed/* d",
        ],
    ];
    for (at, steps) in cases.into_iter().enumerate() {
        for step in ["mkdir d; echo alpha > d/a; echo beta > d/b"].iter().chain(steps) {
            shell.script(&format!(
                "mkdir -p {at}; cd {at}; {step}; keel sync --delete d keel://demo/{at}
                 keel sync --delete keel://demo/{at} copy; diff -r d copy"
            ));
        }
    }
}

#[test]
fn a_sync_stops_before_it_would_delete_or_date_back_most_of_a_folder() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let back = |names| format!("for n in {names}; do echo old > d/$n; touch -d yesterday d/$n; done");
    let cases = [
        ("rm d/*; echo started > d/log".into(), "delete 5 and date back 0 of 5 files"),
        (back("1 2 3"), "delete 0 and date back 3 of 5 files"),
        (format!("rm d/4 d/5; {}", back("1")), "delete 2 and date back 1 of 5 files"),
    ];
    for (at, (change, saying)) in cases.into_iter().enumerate() {
        let (up, down) =
            (format!("--delete {at}/d keel://demo/{at}"), format!("--delete keel://demo/{at} {at}/copy"));
        shell.script(&format!(
            "mkdir -p {at}/d; for n in 1 2 3 4 5; do echo $n > {at}/d/$n; done; keel sync {up}; keel sync {down}
             cd {at}; cp -a d before; {change}"
        ));
        for sync in ["sync", "sync --dry-run", "sync --discard"] {
            shell.fails(&format!("{sync} {up}"), 4, saying);
        }
        shell.script(&format!("keel sync {down} | grep 'nothing to do'; keel sync --yes {up}"));
        shell.fails(&format!("sync {down}"), 4, STOPPED);
        shell.script(&format!(
            "diff -r {at}/before {at}/copy; keel sync --force {down}; diff -r {at}/d {at}/copy"
        ));
    }
    // Half is not most.
    shell.script(
        "mkdir half; touch half/1 half/2 half/3 half/4 half/5 half/6; keel sync half keel://demo/half",
    );
    shell.script("rm half/[123]; keel sync --delete half keel://demo/half");
}

#[test]
fn a_pair_that_stays_open_syncs_again_and_again() {
    use keel_sync::{Options, Pair, Remote, Session, Side};

    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("d/a", "0");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let user = shell.profile.connect().unwrap().with_patience(crate::harness::PATIENCE);
        let session = Session { profile: &shell.profile, user: &user, recency: keel_client::Recency::Fresh };
        let project = user.project("demo", session.recency).await.unwrap().id;
        let folder = Side::Keel(Remote { address: "keel://demo/d".parse().unwrap(), project });
        let options = Options { delete: true, ..Options::default() };
        let mut pair =
            Pair::open(session, Side::Local(shell.path("d")), folder, options, || {}).await.unwrap();
        for (step, listed) in [
            ("true", "d/a\n"),
            ("mv d/a d/b", "d/b\n"),
            ("echo 1 > d/a", "d/a\nd/b\n"),
            ("echo 2 > d/a; rm d/b", "d/a\n"),
        ] {
            shell.script(step);
            let plan = pair.plan().await.unwrap();
            let report = pair.apply(plan, || {}).await;
            assert!(report.errors.is_empty(), "{step}: {:?}", report.errors);
            assert!(pair.plan().await.unwrap().is_idle);
            assert_eq!(shell.run("ls -r keel://demo/d"), listed);
        }
    });
}

#[test]
fn only_a_file_with_the_same_bytes_counts_as_moved() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "for set in a b; do mkdir -p $set/$set; for n in 1 2 3; do echo $set$n > $set/$set/$n; done; done; touch -d 2020-01-01 */*/?
         keel sync a keel://demo/d; keel sync keel://demo/d down; mv a/a a/moved; keel sync --delete a keel://demo/d
         keel sync --delete keel://demo/d down; rm -r a/moved; mv b/b a",
    );
    shell.fails("sync --delete a keel://demo/d", 4, "would delete 3");
    shell.run("sync --delete --yes a keel://demo/d");
    shell.fails("sync --delete keel://demo/d down", 4, "would delete 3");
}

#[test]
fn a_sync_that_was_killed_undoes_nobodys_later_work() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir run; echo good > run/table; keel sync run keel://demo/");
    // This leaves what a kill after the save would: the record from before it, and the list of requests with it.
    let killed = "record=$(ls $KEEL_HOME/syncs/*.sent); record=${record%.sent}; cp $record record; ln $record.sent $record.link
        keel sync run keel://demo/; cp record $record; mv $record.link $record.sent";
    shell.script(&format!("echo spoilt > run/table; {killed}; keel restore --version 1 keel://demo/table"));
    shell.fails("sync run keel://demo/", 4, super::CHANGED);
    assert_eq!(shell.run("cat keel://demo/table"), "good\n");
    shell.run("sync --force run keel://demo/");
    shell.script(&format!("echo x > run/new; {killed}; keel rm keel://demo/new"));
    shell.fails("sync run keel://demo/", 4, "it has been deleted");
    shell.run("rm --erase-version 1 keel://demo/new");
    shell.fails("sync run keel://demo/", 4, "it has been deleted");
}

#[test]
fn the_gravest_error_sets_the_exit_code() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir run; mkfifo run/pipe; head -c 2M /dev/urandom > run/result; keel project set demo --quota 1MB",
    );
    shell.fails("sync run keel://demo/run", 6, "it is a pipe");
}
