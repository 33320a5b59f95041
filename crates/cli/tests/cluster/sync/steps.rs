//! A sync of a folder that is too large to list goes in steps, and ends as one plan would.

use std::num::NonZeroUsize;

use keel_sync::fuzzed::Record;
use keel_sync::{Change, LocalEntry, LocalPath, Options, Pair, Remote, Session, Side};

use crate::harness::{Cluster, PATIENCE};
use crate::projects::Shell;

const STEP: usize = 5;

/// The files are made from `z` to `a`, against the order of their names. A step takes none that has just changed.
const MAKE: &str = "mkdir a; cd a; for d in z y/in x; do mkdir -p $d; for n in 9 8 7 6 5 4 3 2 1; do echo $d$n > $d/$n; sleep 0.02; done; done
    mkdir empty; ln -s z/1 link; echo 1 > z/Twin; echo 2 > z/twin; chmod 700 y; chmod 500 y/in; sleep 3.5";

#[derive(Clone, Copy)]
enum Way {
    Up(&'static str),
    Down(&'static str),
}

/// The files that each plan copied or deleted, and the errors at the end. `between` gets the count of plans so far, and
/// tells whether to go on.
fn sync(shell: &Shell, way: Way, between: impl FnMut(usize) -> bool) -> (Vec<Vec<String>>, String) {
    sync_with(shell, way, Options::default(), between)
}

fn sync_with(
    shell: &Shell,
    way: Way,
    options: Options,
    mut between: impl FnMut(usize) -> bool,
) -> (Vec<Vec<String>>, String) {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let user = shell.profile.connect().unwrap().with_patience(PATIENCE);
        let session = Session { profile: &shell.profile, user: &user, recency: keel_client::Recency::Fresh };
        let project = user.project("demo", session.recency).await.unwrap().id;
        let in_keel = Side::Keel(Remote { address: "keel://demo/d".parse().unwrap(), project });
        let (source, destination) = match way {
            Way::Up(folder) => (Side::Local(shell.path(folder)), in_keel),
            Way::Down(folder) => (in_keel, Side::Local(shell.path(folder))),
        };
        let options = Options { delete: true, step_names: NonZeroUsize::new(STEP), ..options };
        let mut pair = Pair::open(session, source, destination, options, || {}).await.unwrap();
        let mut plans = Vec::new();
        loop {
            let plan = pair.plan_step().await.unwrap();
            let files =
                plan.changes().filter(|(change, name)| *change != Change::Update && !name.ends_with('/'));
            plans.push(Vec::from_iter(files.map(|(_, name)| name.to_owned())));
            let report = pair.apply(plan, || {}).await;
            if !report.goes_on || !between(plans.len()) {
                return (plans, report.errors.iter().map(|error| format!("{error:#}\n")).collect());
            }
        }
    })
}

fn place_of(plans: &[Vec<String>], name: &str) -> usize {
    plans.iter().position(|plan| plan.iter().any(|it| it == name)).unwrap()
}

fn require_alike(shell: &Shell) {
    shell.script("keel verify -r keel://demo/d --local a; keel verify -r keel://demo/d --local b");
    for command in ["sync a keel://demo/d", "sync keel://demo/d b"] {
        assert!(shell.run(command).starts_with("nothing to do"), "{command}");
    }
}

#[test]
fn steps_take_the_oldest_files_first_and_go_on_after_a_stop() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(MAKE);
    for way in [Way::Up("a"), Way::Down("b")] {
        let (mut plans, _) = sync(&shell, way, |plans| plans < 2);
        // As a kill during a write leaves it.
        shell.script("for record in $KEEL_HOME/syncs/*.lock; do printf torn >> ${record%.lock}; done");
        let (later, errors) = sync(&shell, way, |_| true);
        plans.extend(later);
        assert_eq!((plans.concat().len(), &*errors), (30, ""), "{plans:?}");
        assert!(plans.iter().all(|plan| plan.len() <= STEP), "{plans:?}");
        let places = ["z/9", "z/1", "y/in/4", "x/7", "x/1"].map(|name| place_of(&plans, name));
        assert!(places.is_sorted_by(|one, next| one < next), "{plans:?}");
    }
    require_alike(&shell);
}

#[test]
fn deletes_and_what_changes_during_the_steps_come_last() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(&format!("({MAKE}); keel sync a keel://demo/d; keel sync keel://demo/d b"));
    shell.script(
        "rm a/x/1; for file in a/z/* a/y/in/* a/x/*; do echo more >> $file; sleep 0.02; done; sleep 3.5",
    );
    let (plans, errors) = sync(&shell, Way::Up("a"), |plans| {
        if plans == 1 {
            shell.script("echo rows > a/out; echo done > a/y/in/2");
        }
        true
    });
    let last = ["out", "y/in/2", "x/1"].map(|name| place_of(&plans, name) + 1);
    assert_eq!((last, &*errors), ([plans.len(); 3], ""), "{plans:?}");
    assert!(plans.len() > 4);
    let (plans, errors) = sync(&shell, Way::Down("b"), |_| true);
    assert_eq!((place_of(&plans, "x/1") + 1, &*errors), (plans.len(), ""), "{plans:?}");
    assert!(plans.len() > 4);
    require_alike(&shell);
}

#[test]
fn no_step_passes_a_conflict_or_a_doubt() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(&format!("({MAKE}); echo theirs | keel cp - keel://demo/d/y/in/5"));
    let (_, errors) = sync(&shell, Way::Up("a"), |_| true);
    assert!(errors.contains("y/in/5: left alone") && errors.contains("held back"), "{errors}");
    assert_eq!(shell.run("cat keel://demo/d/y/in/5"), "theirs\n");
    assert_eq!(shell.run("ls keel://demo/d"), "d/y/\nd/z/\n");

    shell
        .script("keel sync --force a keel://demo/d; cd a; for file in z/* y/in/*; do echo old > $file; done");
    shell.script("touch -d yesterday a/z/* a/y/in/*; sleep 3.5");
    let (_, errors) = sync(&shell, Way::Up("a"), |_| true);
    assert!(errors.contains("date back 20 of 30 files"), "{errors}");
    assert_eq!(shell.run("cat keel://demo/d/z/1"), "z1\n");
}

#[test]
fn a_database_and_its_log_are_in_one_step() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write("db", [&b"SQLite format 3\0"[..], &[0; 496]].concat());
    shell.script(&format!("mkdir early; mv db early; ({MAKE}); mv early a; echo log > a/early/db-wal"));
    shell.script("touch a/early/db-0; sleep 3.5");
    let (plans, errors) = sync(&shell, Way::Up("a"), |_| true);
    assert_eq!((place_of(&plans, "early/db"), &*errors), (place_of(&plans, "early/db-wal"), ""), "{plans:?}");
    assert!(place_of(&plans, "early/db") > 0);
}

/// TL3. A new change time has every file read again.
#[test]
fn a_few_changes_are_one_step_however_many_files_must_be_read() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(&format!("({MAKE}); keel sync a keel://demo/d"));
    let job = |run| {
        shell.script(&format!(
            "echo r{run} | tee a/z/1 > a/x/1; for file in a/x/* a/y/in/* a/z/*; do chmod u+r $file; sleep 0.02; done; sleep 3.5"
        ))
    };
    job(1);
    let (plans, errors) = sync(&shell, Way::Up("a"), |_| true);
    assert_eq!((place_of(&plans, "x/1"), &*errors), (place_of(&plans, "z/1"), ""), "{plans:?}");
    shell.script("echo no | keel cp - keel://demo/d/z/1");
    job(2);
    let (_, errors) = sync(&shell, Way::Up("a"), |_| true);
    assert!(errors.contains("z/1: left alone"), "{errors}");
    assert_eq!(shell.run("cat keel://demo/d/x/1"), "r1\n");
}

/// TL2.
#[test]
fn a_checksum_in_steps_reports_a_file_whose_stamp_hides_its_damage() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(&format!("({MAKE}); keel sync a keel://demo/d; keel sync keel://demo/d b; sleep 3.5"));
    shell.run("sync keel://demo/d b");
    let stamp =
        || LocalEntry::at(&LocalPath::typed(&shell.path("b/x/5")).unwrap()).unwrap().map(|it| it.stamp);
    let old_stamp = stamp();
    shell.script("printf X | dd of=b/x/5 conv=notrunc status=none; touch -r a/x/5 b/x/5; sleep 3.5");
    // A bit that rots moves no time, so the record gets the new stamp.
    let files = std::fs::read_dir(shell.profile.folder().join("syncs")).unwrap().map(|it| it.unwrap().path());
    for path in files.filter(|path| path.extension().is_none()) {
        let mut record = Record::load(path, tempfile::tempfile().unwrap(), false, None).unwrap();
        let mut agreed = record.get("x/5").unwrap();
        for side in [&mut agreed.source, &mut agreed.destination] {
            if side.stamp == old_stamp {
                side.stamp = stamp();
            }
        }
        record.note("x/5", Some(agreed));
        record.flush().unwrap();
    }
    assert!(shell.run("sync keel://demo/d b").starts_with("nothing to do"));
    let checksum = Options { checksum: true, ..Options::default() };
    let (_, errors) = sync_with(&shell, Way::Down("b"), checksum, |_| true);
    assert!(errors.contains("x/5: left alone"), "{errors}");
}
