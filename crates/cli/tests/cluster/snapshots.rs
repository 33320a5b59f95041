//! Earlier times, snapshots and their citations, through every interface.

use std::time::SystemTime;

use keel::{Condition, ErrorKind, Keel, Options};
use keel_client::Recency;
use keel_proof::citation::Citation;
use keel_proof::snapshot::Cite;
use keel_proof::{Document, Hash, Key, Op};

use crate::harness::{Cluster, RING, eventually};
use crate::projects::Shell;
use crate::s3::Gateway;
use crate::web::browser;

const TWO_RELEASES: &str =
    "mkdir -p old/sub old/empty; echo one > old/a; echo same > old/same; echo gone > old/z
    head -c 1300000 /dev/urandom > old/sub/large; ln -s a old/link; cp -a old new
    echo second > new/a; rm new/z; echo new > new/y; head -c 1300000 /dev/urandom > new/sub/large";

const SPEC: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../spec");

fn now() -> String {
    humantime::format_rfc3339_micros(SystemTime::now()).to_string()
}

#[test]
fn every_command_reads_an_earlier_time_and_says_when_a_version_has_gone() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(&format!("{TWO_RELEASES}; keel cp -r old keel://demo/d"));
    let then = now();
    shell.script(&format!(
        "keel sync --delete --force new keel://demo/d; keel cp -r --at {then} keel://demo/d copy; diff -r old copy
        keel sync keel://demo/d synced; keel sync --delete --yes --at {then} keel://demo/d synced
        diff -r -x '.keel-kept-*' old synced; keel sync --delete --yes keel://demo/d synced; diff -r -x '.keel-kept-*' new synced"
    ));
    assert_eq!(shell.run(&format!("cat --at {then} keel://demo/d/a keel://demo/d/z")), "one\ngone\n");
    assert_eq!(
        shell.run(&format!("ls --at {then} keel://demo/d")),
        "d/a\nd/empty/\nd/link\nd/same\nd/sub/\nd/z\n"
    );
    shell.fails(&format!("cat --at {then} keel://demo/d/y"), 3, "no such file");
    assert_eq!(
        shell.run(&format!("diff keel://demo@{then}/d keel://demo/d")),
        "M a\nM sub/large\n+ y\n- z\n"
    );
    shell.fails(&format!("cp --at {then} old/a keel://demo/x"), 2, "--at picks");
    shell.fails(&format!("ls --at {then} keel://demo@{then}"), 2, "leave out --at");
    shell.fails("ls keel://demo@2999-01-01T00:00:00Z", 2, "in the future");

    let gateway = Gateway::start(&shell, &format!("--at {then}"));
    assert_eq!(gateway.ask("GET /demo/d/a", &[], ""), (200, "one\n".into()));
    assert_eq!(
        ["GET /demo/d/y", "PUT /demo/d/a", "PUT /other"].map(|line| gateway.status(line, &[], "")),
        [404, 403, 403]
    );

    shell.run("rm --yes --erase-version 1 keel://demo/d/a");
    for line in [
        "cat keel://demo/d/a",
        "ls keel://demo/d",
        "cp -r keel://demo/d again",
        "sync --delete keel://demo/d copy",
    ] {
        shell.fails(&format!("{line} --at {then}"), 3, "\"d/a\" was at that time is not known");
    }
    shell.script("test ! -e again; diff -r old copy");
    assert_eq!(
        ["GET /demo/d/a", "GET /demo?list-type=2"].map(|line| gateway.status(line, &[], "")),
        [410; 2]
    );
}

#[test]
fn a_snapshot_outlives_its_history_splits_a_crash_and_a_move() {
    let mut cluster = Cluster::start();
    let at = cluster.folder().display().to_string();
    let script = |cluster: &Cluster, text: &str| Shell::new(cluster).script(&format!("cd {at}; {text}"));
    script(&cluster, &format!(
        "{TWO_RELEASES}; keel project create secret --private --no-recovery-key
        for p in demo secret; do
            keel project set $p --keep-versions 0 --yes; keel cp -r old keel://$p/d; keel snapshot create keel://$p v1
            keel admin split --at $p/d/m --yes; keel sync --delete --force --discard new keel://$p/d
            keel snapshot create --json keel://$p@v2 | grep '\"one_instant\":true'; keel rm -r --yes keel://$p
        done"
    ));
    cluster.crash_and_resume();
    script(&cluster, "keel admin replace hamburg --yes");
    cluster.kill(&["hamburg-primary"]);
    script(&cluster,
        "for p in demo secret; do
            keel cp -r keel://$p@v1/d $p-1; diff -r old $p-1; keel verify -r keel://$p@v2/d --local new
            keel sync keel://$p@v1/d keel://$p/d; test -z \"$(keel diff keel://$p/d old)\"; keel rm -r --yes keel://$p
        done",
    );
    let shell = Shell::new(&cluster);
    assert_eq!(shell.json("snapshot ls keel://demo", "name"), ["v1", "v2"]);
    shell.fails("project rm demo --erase-history", 4, "has snapshots");
    shell.fails("rm --yes --erase-version 1 keel://demo/d/z", 4, "a snapshot has that version");
    shell.script("keel snapshot rm keel://demo v1; keel snapshot rm keel://demo@v2");
    shell.fails("ls keel://demo@v1/d", 3, "no such snapshot");
    shell.fails("snapshot rm keel://demo v1", 3, "no such snapshot");
    shell.fails("snapshot create keel://demo v1", 4, "never used twice");
    eventually("nothing is pinned", || shell.json("project show demo", "pinned_bytes") == [0]);
    shell.run("project rm demo");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_interface_reads_a_snapshot_and_changes_nothing_through_it() {
    let cluster = Cluster::start();
    let (shell, stranger) = (Shell::new(&cluster), Shell::stranger(&cluster));
    shell.script("echo old > a; keel cp a keel://demo/d/; keel snapshot create keel://demo v1; echo newer > a; keel cp a keel://demo/d/");
    for line in [
        "rm keel://demo@v1/d/a",
        "rm -r keel://demo@v1/d",
        "cp a keel://demo@v1/d/a",
        "mv keel://demo@v1/d/a keel://demo/b",
        "mv keel://demo/d/a keel://demo@v1/b",
        "sync . keel://demo@v1/d",
        "publish . keel://demo@v1/d",
        "restore --version 1 keel://demo@v1/d/a",
        "project set demo@v1 --keep-versions 0",
    ] {
        shell.fails(line, 2, "can only be read");
    }
    shell.fails("cat --version 2 keel://demo@v1/d/a", 3, "no version 2");
    shell.fails("snapshot create keel://demo V/1", 2, "a snapshot's name");
    stranger.fails("cat keel://demo@v1/d/a", 6, "may not read");
    assert_eq!(shell.json("log keel://demo@v1/d/a", "version"), [1]);
    assert_eq!(shell.json("du -s keel://demo@v1/d", "bytes"), [4]);
    assert_eq!(shell.run("diff keel://demo@v1/d/a a"), "M a\n");

    let gateway = Gateway::start(&shell, "");
    assert_eq!(gateway.ask("GET /demo.AT.v1/d/a", &[], ""), (200, "old\n".into()));
    assert_eq!(gateway.ask("GET /demo%40v1/d/a", &[], ""), (200, "old\n".into()));
    for listing in ["list-type=2", "versions="] {
        assert!(gateway.ask(&format!("GET /demo.AT.v1?{listing}"), &[], "").1.contains("<Size>4</Size>"));
    }
    let lines = [
        "HEAD /demo.AT.v1",
        "HEAD /demo.AT.v2",
        "HEAD /demo.AT.v2/d/a",
        "GET /demo.AT.v2",
        "PUT /demo.AT.v1/d/a",
        "DELETE /demo.AT.v1/d/a",
        "DELETE /demo.AT.v1",
    ];
    assert_eq!(lines.map(|line| gateway.status(line, &[], "")), [200, 404, 410, 410, 403, 403, 403]);
    assert_eq!(gateway.status("PUT /bare", &[], ""), 200);
    shell.run("snapshot create bare v1");
    assert!(gateway.ask("DELETE /bare", &[], "").1.contains("BucketNotEmpty"));
    assert_eq!(gateway.status("GET /bare.AT.v1/d/a", &[], ""), 404);

    let browse = browser(shell.command("web --json --listen 127.0.0.1:0"));
    assert!(browse("GET", "/projects/demo/snapshots", "").1.contains("/projects/demo%40v1?path="));
    let (status, page) = browse("GET", "/projects/demo%40v1?path=d/", "");
    assert!(
        status == 200 && page.contains("/projects/demo%40v1/file?path=d/a") && !page.contains("Upload"),
        "{page}"
    );
    assert!(browse("GET", "/projects/demo%40v1/file?path=d/a", "").1.contains("\nold\n"));
    assert_eq!(browse("GET", "/projects/demo%40v1/content?path=d/a&version=1", ""), (200, "old\n".into()));
    assert_eq!(browse("GET", "/projects/demo%40v1/certificate?path=d/a&version=1", "").0, 200);
    assert_eq!(browse("POST", "/projects/demo%40v1/delete?path=d/a&latest=2", "").0, 400);

    let mut options = Options::default();
    options.profile = Some(shell.profile.folder().into());
    let v1 = Keel::open_with(options).await.unwrap().project("demo@v1").await.unwrap();
    assert_eq!(
        (v1.read("d/a").await.unwrap(), v1.list("d").collect().await.unwrap()[0].size),
        ("old\n".into(), 4)
    );
    let always = Condition::Always;
    for change in [
        v1.write("d/a", "", always).await,
        v1.remove("d/a", always).await,
        v1.rename("d/a", "b", always).await,
    ] {
        assert_eq!(change.unwrap_err().kind(), ErrorKind::ReadOnly);
    }
    assert_eq!(shell.json("log keel://demo/d/a", "version"), [2, 1]);
    assert_eq!(gateway.status("PUT /demo/d/a", &["x-amz-copy-source:demo.AT.v1/d/a"], ""), 200);
    assert_eq!(shell.run("cat keel://demo/d/a"), "old\n");

    cluster.kill(&RING[1..]);
    assert_eq!(shell.script("keel ls keel://demo@v1/d; keel cat keel://demo@v1/d/a"), "d/a\nold\n");
    assert_eq!(v1.read("d/a").await.unwrap(), "old\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_citation_depends_only_on_names_and_bytes_and_checks_a_folder_with_no_network() {
    let cluster = Cluster::start();
    let (shell, reader) = (Shell::new(&cluster), Shell::stranger(&cluster));
    shell.script(&format!(
        "{TWO_RELEASES}; keel project create secret --private --no-recovery-key; keel cp -r old keel://demo/d; touch old/a; chmod 600 old/z
        keel cp -r old/ keel://secret; keel admin split --at demo/d/m --yes; keel share demo {}
        for p in demo secret; do keel snapshot create $p v1; keel project set $p --keep-versions 0 --yes; keel rm -r --yes keel://$p; done",
        reader.profile.key().public()
    ));
    reader.fails("certificate export keel://demo@v1/d d.cert", 3, "ask one to export");
    let id = shell.json("certificate export keel://demo@v1/d demo.cert", "id");
    assert_eq!(shell.json("certificate export keel://secret@v1 secret.cert", "id"), id);
    assert_eq!(reader.json("certificate export keel://demo@v1/d/ d.cert", "id"), id);
    shell.fails("certificate export keel://demo x.cert", 2, "keel snapshot create");
    shell.fails("certificate export keel://demo@v1/mistyped/ x.cert", 3, "no files there");
    shell.run("certificate export keel://demo@v1/d/a a.cert");

    let owner = shell.profile.connect().unwrap();
    let project = owner.project("demo", Recency::Fresh).await.unwrap().id;
    let snapshot = owner.snapshots(project, Recency::Fresh).await.unwrap().remove(0).snapshot.id;
    let lie = Op::Cite(Cite { snapshot, folder: "d/sub/".into(), files: 1, digest: Hash::default() }.into());
    owner.submit(&owner.prepare(Key::new(project, ""), lie).unwrap()).await.unwrap().saved().unwrap();
    reader.fails("certificate export keel://demo@v1/d/sub x.cert", 7, "which its files do not have");

    cluster.kill_all();
    let trusted = shell.profile.directory().cluster;
    let verdicts = |file: &str, folder: &str| {
        shell.script(&format!(
            "keel certificate check {file} --cluster {trusted} --local {folder} >&2 && echo 0 || echo $?
            python3 -B {SPEC}/verify_citation.py {file} {trusted} {folder} 2>&1 | grep -o -e '\"files\": 5' -e 'proves nothing'"
        ))
    };
    let (sound, unsound) = ("0\n\"files\": 5\n", "7\nproves nothing\n");
    shell.script(&format!(
        "python3 -B {SPEC}/verify_certificate.py a.cert {trusted}; cp -r old with; cp secret.cert with"
    ));
    assert_eq!([verdicts("demo.cert", "old"), verdicts("with/secret.cert", "with")], [sound; 2]);
    for change in ["echo two > a", "mv a b", "rm z", ": > .hidden", "rm link; printf a > link"] {
        shell.script(&format!("rm -rf changed; cp -a old changed; cd changed; {change}"));
        shell.fails("certificate check demo.cert --local changed", 7, "it is not of changed");
    }
    assert_eq!(verdicts("demo.cert", "changed"), unsound);
    let [public, private] =
        ["demo.cert", "secret.cert"].map(|it| Citation::from_text(&shell.read(it).unwrap()).unwrap());
    assert!(private.answer.proof.0.iter().all(|node| !node.windows(32).any(|it| it == private.id.0)));
    for citation in [public, private] {
        shell.write(
            "forged.cert",
            Citation { id: keel_proof::citation::id_of(Vec::new()), ..citation }.to_text(),
        );
        assert_eq!(verdicts("forged.cert", "old/empty"), unsound);
    }
}
