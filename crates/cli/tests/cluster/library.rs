//! The crate `keel`, against real servers.

use std::time::Duration;

use futures_util::FutureExt;
use keel::{
    Attributes, Condition, ErrorKind, Freshness, Keel, Kind, Options, Project, Timestamp, VersionNumber,
};
use keel_proof::{Hash, Key};
use rustix::process::{Signal, kill_process};

use crate::harness::{Cluster, PATIENCE, RING, pid_in};
use crate::projects::Shell;

const MIB: usize = 1 << 20;
/// For a call that cannot succeed, however long it waits.
const BRIEFLY: Duration = Duration::from_secs(3);

fn noise(seed: u8, bytes: usize) -> Vec<u8> {
    (0..).flat_map(|index: u32| Hash::of("noise", &(seed, index)).0).take(bytes).collect()
}

async fn keel_with(shell: &Shell<'_>, change: impl FnOnce(&mut Options)) -> Keel {
    let mut options = Options::default();
    (options.profile, options.timeout) = (Some(shell.profile.folder().into()), Some(PATIENCE));
    change(&mut options);
    Keel::open_with(options).await.unwrap()
}

pub async fn open(shell: &Shell<'_>, name: &str) -> Project {
    keel_with(shell, |_| ()).await.project(name).await.unwrap()
}

fn kind<T>(result: keel::Result<T>) -> Option<ErrorKind> {
    result.err().map(|error| error.kind())
}

async fn never<T>(call: impl Future<Output = keel::Result<T>>) -> bool {
    !tokio::time::timeout(BRIEFLY, call).await.is_ok_and(|result| result.is_ok())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_conflict_and_a_missing_file_are_errors_and_change_nothing() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let project = open(&shell, "demo").await;
    let first = project.write("a", "one", Condition::Absent).await.unwrap().version;
    project.write("b", "other", Condition::Absent).await.unwrap();

    let stale = Condition::Version(VersionNumber(7));
    for refused in [
        project.write("a", "two", Condition::Absent).await,
        project.write("a", noise(0, 3 * MIB), stale).await,
        project.remove("a", stale).await,
        project.rename("b", "a", Condition::Absent).await,
        project.rename("b", "a", stale).await,
    ] {
        assert_eq!(kind(refused), Some(ErrorKind::Conflict));
    }
    assert_eq!(project.read("a").await.unwrap(), "one");

    project.rename("b", "a", Condition::Version(first)).await.unwrap();
    assert_eq!(project.read("a").await.unwrap(), "other");
    assert_eq!(project.open_version("a", first).await.unwrap().read_at(0, 9).await.unwrap(), "one");
    for absent in ["b", "never"] {
        let kinds = [
            kind(project.read(absent).await),
            kind(project.stat(absent).await),
            kind(project.remove(absent, Condition::Always).await),
            kind(project.rename(absent, "c", Condition::Always).await),
            kind(project.list(absent).collect().await),
        ];
        assert_eq!(kinds, [Some(ErrorKind::NotFound); 5], "{absent}");
    }
    let history = project.history("b").await.unwrap();
    assert_eq!(Vec::from_iter(history.iter().map(|it| (it.number.0, it.size()))), [(2, 0), (1, 5)]);
    assert_eq!(kind(project.history("never").await), Some(ErrorKind::NotFound));
    for path in ["", &"x".repeat(1025), "/data/a", "./a", "d//a", "d/../a"] {
        assert_eq!(kind(project.rename("a", path, Condition::Always).await), Some(ErrorKind::Invalid));
        assert_eq!(kind(project.write(path, "", Condition::Always).await), Some(ErrorKind::Invalid));
    }

    shell.write("proof", project.certificate("a", first).await.unwrap());
    shell.write("one", "one");
    shell.run("certificate check proof --local one");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_gives_the_bytes_of_its_version_in_any_order_and_with_any_cache() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.run("project create trial --private --recovery-key recovery");
    for (name, cache_bytes) in [("demo", 256 << 20), ("demo", 0), ("trial", 2 << 20)] {
        let keel = keel_with(&shell, |options| options.cache_bytes = cache_bytes).await;
        let project = keel.project(name).await.unwrap();
        for size in [0, 70_000, MIB, MIB + 1, 9 * MIB + 12_345] {
            let bytes = noise(1, size);
            let mut writer = project.create("file", Condition::Always).unwrap();
            for piece in bytes.chunks(300_001) {
                writer.write(piece).await.unwrap();
            }
            writer.commit().await.unwrap();
            let reader = project.open("file").await.unwrap();
            project.write("file", "replaced", Condition::Always).await.unwrap();

            let check = async |offset: usize, length: usize| {
                let expected = &bytes[offset.min(size)..offset.saturating_add(length).min(size)];
                let read = reader.read_at(offset as u64, length).await.unwrap();
                assert!(read == expected, "{length} bytes at {offset} of {size} in {name}");
            };
            let scattered = (0..40).map(|n| (n * 7_919_777 % (size + 9), n * n * 997));
            let in_order = |from| (from..size + 1).step_by(100_003).map(|offset| (offset, 100_003));
            let edges = [(0, usize::MAX), (size, 1), (usize::MAX, usize::MAX), (1, 0)];
            for (offset, length) in
                in_order(size / 2).chain(scattered.clone()).chain(in_order(0)).chain(edges)
            {
                check(offset, length).await;
            }
            let together = in_order(0).chain(scattered).map(|(offset, length)| check(offset, length));
            futures_util::future::join_all(together).await;
            let mut copy = Vec::new();
            reader.copy_to(5..u64::MAX, &mut copy).await.unwrap();
            assert!(copy == bytes[5.min(size)..]);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_was_read_is_read_again_with_no_server_and_nothing_else_is() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let (project, bytes) = (open(&shell, "demo").await, noise(2, 8 * MIB));
    project.write("file", bytes.clone(), Condition::Absent).await.unwrap();
    let (first, second) = (project.open("file").await.unwrap(), project.open("file").await.unwrap());
    first.read_at(5 * MIB as u64, 4096).await.unwrap();
    cluster.kill_all();
    assert!(second.read_at(5 * MIB as u64 + 9, 4096).await.unwrap() == bytes[5 * MIB + 9..][..4096]);
    assert!(never(second.read_at(7 * MIB as u64, 4096)).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_that_is_dropped_cancelled_or_refused_saves_nothing() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let (project, bytes) = (open(&shell, "demo").await, noise(3, 6 * MIB));
    let mut dropped = project.create("file", Condition::Always).unwrap();
    dropped.write(&bytes).await.unwrap();
    drop(dropped);

    let mut cancelled = project.create("file", Condition::Always).unwrap();
    let endless = vec![0; 512 * MIB];
    assert!(
        futures_util::FutureExt::now_or_never(tokio::task::unconstrained(cancelled.write(&endless)))
            .is_none()
    );
    assert_eq!(kind(cancelled.commit().await), Some(ErrorKind::Invalid));

    shell.run("project set demo --quota 2MB");
    assert_eq!(kind(project.write("file", bytes, Condition::Always).await), Some(ErrorKind::Quota));
    assert_eq!(kind(project.history("file").await), Some(ErrorKind::NotFound));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_library_and_the_command_agree_on_modes_links_and_folders() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir -p tree/empty tree/deep; echo x > tree/deep/x; echo run > tree/run; chmod 750 tree/run; ln -s run tree/link
         keel cp -r tree keel://demo/tree; keel admin split --at demo/tree/l --yes",
    );
    let project = open(&shell, "demo").await;
    project.write("tree/bare/file", "", Condition::Absent).await.unwrap();
    let shown = |entries: Vec<keel::Entry>| {
        Vec::from_iter(entries.into_iter().map(|it| (it.path, it.attributes.kind)))
    };
    let expected = [
        ("tree/bare/", Kind::Folder),
        ("tree/deep/", Kind::Folder),
        ("tree/empty/", Kind::Folder),
        ("tree/link", Kind::Link),
        ("tree/run", Kind::File),
    ];
    assert_eq!(
        shown(project.list("tree").collect().await.unwrap()),
        expected.map(|(it, kind)| (it.into(), kind))
    );
    for (path, kind) in expected {
        assert_eq!(project.stat(path.trim_end_matches('/')).await.unwrap().attributes.kind, kind, "{path}");
    }
    assert!(shown(project.walk("").collect().await.unwrap()).contains(&("tree/deep/x".into(), Kind::File)));
    assert_eq!(project.list("tree/empty").collect().await.unwrap(), []);
    assert_eq!(project.stat("tree/run").await.unwrap().attributes.mode, Some(0o750));
    assert_eq!(project.read("tree/link").await.unwrap(), "run");

    let mut writer = project.create("tree/tool", Condition::Absent).unwrap();
    writer.set_attributes(Attributes::new(Kind::File, 0o700, Timestamp { seconds: 86_400, nanos: 0 }));
    writer.commit().await.unwrap();
    assert_eq!(
        shell.script("keel sync keel://demo/tree back > /dev/null; stat -c '%a %Y' back/tool"),
        "700 86400\n"
    );
}

/// Rule Q6.
#[tokio::test(flavor = "multi_thread")]
async fn q6_a_job_needs_a_quorum_for_its_first_read_of_each_ring_and_for_no_other() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel admin split --at demo/m --yes; for it in a b z; do echo $it | keel cp - keel://demo/$it; done",
    );
    let job = async || {
        let keel = keel_with(&shell, |options| options.freshness = Freshness::SinceOpen).await;
        keel.project("demo").await.unwrap()
    };
    let (begun, unused, always) = (job().await, job().await, open(&shell, "demo").await);
    assert_eq!(begun.read("a").await.unwrap(), "a\n");
    assert_eq!(always.read("a").await.unwrap(), "a\n");

    cluster.kill(&RING[1..]);
    assert_eq!(begun.read("b").await.unwrap(), "b\n");
    let others = tokio::join!(never(begun.read("z")), never(unused.read("a")), never(always.read("a")));
    assert_eq!(others, (true, true, true));
}

/// Rule Q6.
#[tokio::test(flavor = "multi_thread")]
async fn q6_a_listing_hides_no_save_that_a_later_lookup_must_show() {
    let cluster = Cluster::start();
    let (shell, elsewhere) = (Shell::new(&cluster), Shell::elsewhere(&cluster));
    let job = keel_with(&shell, |options| options.freshness = Freshness::SinceOpen).await;
    let (job, always) = (job.project("demo").await.unwrap(), open(&shell, "demo").await);
    let colleague = open(&elsewhere, "demo").await;
    job.write("a", noise(0, 2 * MIB), Condition::Absent).await.unwrap();
    for (reader, writer) in [(&job, &job), (&job, &always), (&always, &colleague)].repeat(3) {
        let source = writer.open("a").await.unwrap();
        reader.list("").collect().await.unwrap();
        let saved = writer.copy(&source, "a", Condition::Always).await.unwrap().version;
        assert_eq!(reader.stat("a").await.unwrap().version.unwrap().number, saved);
        assert_eq!(reader.open("a").await.unwrap().version(), saved);
    }

    // Nothing raises the job's floor here, and it still comes to see the delete.
    job.list("").collect().await.unwrap();
    colleague.remove("a", Condition::Always).await.unwrap();
    let until_deleted = async {
        while kind(job.stat("a").await) != Some(ErrorKind::NotFound) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(PATIENCE, until_deleted).await.unwrap();
}

#[tokio::test]
async fn q6_a_jobs_listing_answers_a_lookup_with_no_request() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("echo 1 | keel cp - keel://demo/a");
    let job = keel_with(&shell, |options| options.freshness = Freshness::SinceOpen).await;
    let job = job.project("demo").await.unwrap();
    // The runtime has one thread, so no request is answered within one poll. A pause may outlast a listing.
    let without_waiting = async {
        loop {
            job.list("").collect().await.unwrap();
            if let Some(entry) = job.stat("a").now_or_never() {
                return entry.unwrap();
            }
        }
    };
    let entry = tokio::time::timeout(PATIENCE, without_waiting).await.unwrap();
    assert_eq!(entry, open(&shell, "demo").await.stat("a").await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_of_the_present_and_a_lookup_in_a_snapshot_do_not_mix() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("echo 1 | keel cp - keel://demo/a; keel snapshot create keel://demo then; echo 22 | keel cp - keel://demo/a");
    let job = keel_with(&shell, |options| options.freshness = Freshness::SinceOpen).await;
    let (now, then) = (job.project("demo").await.unwrap(), job.project("demo@then").await.unwrap());
    for (listed, asked, size) in [(&now, &then, 2), (&then, &now, 3)] {
        listed.list("").collect().await.unwrap();
        assert_eq!(asked.stat("a").await.unwrap().size, size);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_program_has_seen_is_in_the_profile_before_its_call_returns() {
    let cluster = Cluster::start();
    let shell = Shell::elsewhere(&cluster);
    let saved = open(&shell, "demo").await.write("a", "", Condition::Absent).await.unwrap();
    let user = shell.profile.connect().unwrap();
    let header = &saved.certificate.header;
    assert!(
        user.session().floors().iter().any(|it| it.range == header.range && it.mark.height >= header.height)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_profile_that_cannot_be_written_does_not_hide_an_unknown_outcome() {
    let cluster = Cluster::start();
    let shell = Shell::elsewhere(&cluster);
    // The catalog outlasts this ring, so the name can be confirmed however long the test has taken.
    shell.run("project create small --faults 1");
    let keel = keel_with(&shell, |options| options.timeout = Some(3 * BRIEFLY)).await;
    let project = keel.project("small").await.unwrap();
    project.write("a", "", Condition::Absent).await.unwrap();
    std::fs::write(shell.profile.folder().join("memory"), "damaged").unwrap();
    assert_eq!(kind(project.write("b", "", Condition::Absent).await), Some(ErrorKind::Local));
    // Paused members keep their connections, so the update is sent.
    for name in &RING[1..3] {
        kill_process(pid_in(&cluster.server(name)), Signal::STOP).unwrap();
    }
    tokio::time::sleep(BRIEFLY).await;
    let error = project.write("c", "", Condition::Absent).await.err().unwrap();
    cluster.kill(&RING);
    assert!(error.ticket().is_some(), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_way_of_naming_a_project_saves_into_a_strangers_project_of_the_same_name() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.run("project create trial");
    let before = open(&shell, "trial").await;
    shell.script(&format!(
        r#"ada() {{ KEEL_HOME=$PWD/ada keel "$@"; }}
        keel admin invite ada --yes; ada login ada.invite; keel project rm --erase-history trial
        ada project create trial; ada share trial {} --right write"#,
        shell.profile.key().public()
    ));
    assert_eq!(kind(keel_with(&shell, |_| ()).await.project("trial").await), Some(ErrorKind::Denied));
    assert!(before.write("notes", "secret", Condition::Always).await.is_err());

    let user = shell.profile.connect().unwrap();
    let key = Key::new(user.client().project("trial").await.unwrap().id, "notes");
    let refused = user.save(&key, "secret".into(), Condition::Always).await;
    assert!(matches!(refused, Err(keel_client::Error::ChangedHands { .. })), "{refused:?}");
    assert_eq!(shell.script("KEEL_HOME=$PWD/ada keel ls keel://trial/"), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_leaves_a_private_project_only_with_consent() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project create trial --private --no-recovery-key; echo secret | keel cp - keel://trial/a",
    );
    let keel = keel_with(&shell, |_| ()).await;
    let (plain, private) = (keel.project("demo").await.unwrap(), keel.project("trial").await.unwrap());
    let source = private.open("a").await.unwrap();
    plain.in_the_clear().copy(&source, "meant", Condition::Always).await.unwrap();
    assert_eq!(kind(plain.copy(&source, "a", Condition::Always).await), Some(ErrorKind::Denied));
    let gateway = crate::s3::Gateway::start(&shell, "");
    assert_eq!(gateway.status("PUT /demo/a", &["x-amz-copy-source:trial/a"], ""), 403);
    assert_eq!(shell.run("ls keel://demo"), "hello.txt\nmeant\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_file_of_a_removed_snapshot_is_called_absent() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.run("snapshot create keel://demo s");
    let (snapshot, gateway) = (open(&shell, "demo@s").await, crate::s3::Gateway::start(&shell, ""));
    shell.run("snapshot rm --yes keel://demo s");
    for _ in 0..3 {
        assert_eq!(kind(snapshot.read("hello.txt").await), Some(ErrorKind::NoLongerKept));
        assert_eq!(gateway.status("GET /demo.AT.s/hello.txt", &[], ""), 410);
    }
    assert_eq!(kind(keel_with(&shell, |_| ()).await.project("demo@s").await), Some(ErrorKind::NoLongerKept));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_that_has_lost_its_folders_lease_takes_no_more_files() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let mut options = Options::default();
    options.profile = Some(shell.profile.folder().into());
    let keel = Keel::open_with(options).await.unwrap();
    let project = keel.project("demo").await.unwrap();
    for folder in ["d", ""] {
        project.write("d/a", "a", Condition::Always).await.unwrap();
        let version = project.write("d/b", "b", Condition::Always).await.unwrap().version;
        let mover = keel.as_mover().project("demo").await.unwrap();
        let lease = mover.lease_to_move(folder).await.unwrap().unwrap();
        mover.rename("d/a", "a", Condition::Always).await.unwrap();
        // The user's moves are one holder, so this ends the lease as a rival would.
        project.lease_to_move(folder).await.unwrap().unwrap().end().await;
        for refused in
            [mover.rename("d/b", "b", Condition::Always).await, mover.remove_moved("d/b", version).await]
        {
            assert!(refused.unwrap_err().to_string().contains("lapsed"));
        }
        assert_eq!(project.read("d/b").await.unwrap(), "b");
        lease.end().await;
    }
}
