//! Links that lead out of a folder: a download makes none of another author's, and an upload names them.

use crate::harness::Cluster;
use crate::projects::Shell;
use crate::s3::Gateway;

const NOT_MADE: &str = "--trust-links";

/// The demo's user, and someone else who may write in the demo's project.
fn two_writers(cluster: &Cluster) -> (Shell<'_>, Shell<'_>) {
    let (user, other) = (Shell::new(cluster), Shell::stranger(cluster));
    user.run(&format!("share demo {} --right write", other.profile.key().public()));
    (user, other)
}

fn links(shell: &Shell, folder: &str) -> String {
    shell.script(&format!("cd {folder}; find . -type l | sort | xargs"))
}

#[test]
fn a_download_makes_no_link_of_another_authors_that_leads_out() {
    let cluster = Cluster::start();
    let (user, other) = two_writers(&cluster);
    other.script(
        "mkdir -p s/d; cd s; echo 1 > d/file; ln -s d/file in; ln -s ../in d/up; ln -s .. d/top; ln -s nothing dangling
         ln -s ../outside out; ln -s /etc absolute; ln -s ../../outside d/far; ln -s d/top/.. later; ln -s ../s/in back
         ln -s own through; ln -s alias/own around; ln -s . alias; keel sync . keel://demo/s",
    );
    user.script("mkdir -p outside/sub mine; ln -s ../outside mine/own; keel cp -r mine keel://demo/s");
    let made = "./alias ./d/top ./d/up ./dangling ./in ./own\n";
    // A copy does not make the link the copier's own.
    user.script("keel sync keel://demo/s keel://demo/synced; keel cp -r keel://demo/s keel://demo/copied");
    for (at, line) in [
        "sync keel://demo/s",
        "cp -r keel://demo/s",
        "sync -f keel://demo/synced",
        "cp -r keel://demo/copied",
    ]
    .iter()
    .enumerate()
    {
        for _ in 0..2 {
            user.fails(&format!("{line} {at}"), 1, NOT_MADE);
            assert_eq!(links(&user, &at.to_string()), made, "{line}");
        }
        // Neither another account nor any other program can now be led outside.
        let download = format!("cp keel://demo/s/d/file {}/", user.path(&format!("{at}/out/sub")).display());
        Shell::elsewhere(&cluster).command(&download).output().unwrap();
        assert_eq!(user.script(&format!("find outside -type f; rm -r {at}/out; cat {at}/d/up")), "1\n");
        user.run(&format!("{line} {at} --trust-links"));
        user.run(&format!("verify -r keel://demo/s --local {at}"));
    }
    user.fails("cp --version 1 keel://demo/s/d/up .", 1, NOT_MADE);
    user.script("keel cp --version 1 keel://demo/s/own keel://demo/s/in .; test -L own -a -L in");
    user.fails("cp keel://demo/s/absolute .", 2, "outside the project");
    user.script("keel cp keel://demo/s/d/up .; test -f up -a ! -L up -a ! -L absolute");
}

#[test]
fn anothers_link_stays_anothers_when_it_is_moved_restored_or_copied_through_s3() {
    let cluster = Cluster::start();
    let (user, other) = two_writers(&cluster);
    let gateway = Gateway::start(&user, "--keep-links");
    user.run("project create --private --no-recovery-key vault");
    let shared = user.run(&format!("share vault {} --right write", other.profile.key().public()));
    other.run(shared.lines().find_map(|line| line.trim().strip_prefix("keel ")).unwrap());
    other.script("mkdir s; ln -s /etc s/theirs; ln -s own s/in");
    user.script("mkdir s; ln -s /usr s/mine");
    for project in ["demo", "vault"] {
        let top = format!("keel://{project}/t");
        let versioning = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
        assert_eq!(gateway.status(&format!("PUT /{project}?versioning="), &[], versioning), 200);
        for shell in [&other, &user] {
            shell.script(&format!("for to in old restored rolled; do keel cp -r s {top}/$to; done"));
        }
        user.script(&format!("keel rm -r {top}/restored; keel restore -r {top}/restored"));
        for name in ["theirs", "in", "mine"] {
            let source = format!("x-amz-copy-source:{project}/t/old/{name}");
            let replace = [&*source, "x-amz-metadata-directive:REPLACE", "x-amz-meta-mode:41471"];
            assert_eq!(gateway.status(&format!("PUT /{project}/t/copied/{name}"), &[&source], ""), 200);
            assert_eq!(gateway.status(&format!("PUT /{project}/t/renamed/{name}"), &replace, ""), 200);
        }
        assert_eq!(gateway.status(&format!("PUT /{project}/t/rolled/theirs"), &[], "plain"), 200);
        assert_eq!(gateway.status(&format!("DELETE /{project}/t/rolled/theirs?versionId=2"), &[], ""), 204);
        let moves = user.json(&format!("mv -r {top}/old {top}/moved"), "atomic");
        assert!(moves.len() >= 3 && moves.iter().all(|atomic| *atomic != false), "{moves:?}");

        for folder in ["restored", "copied", "renamed", "rolled", "moved"] {
            let here = format!("{project}-{folder}");
            user.fails(&format!("sync {top}/{folder} {here}"), 1, NOT_MADE);
            assert_eq!(links(&user, &here), "./in ./mine\n", "{here}");
            user.script(&format!(
                "keel sync --trust-links {top}/{folder} {here}; test $(readlink {here}/theirs) = /etc"
            ));
        }
    }
}

#[test]
fn a_link_that_is_not_made_holds_back_no_delete_and_is_not_taken_for_deleted() {
    let cluster = Cluster::start();
    let (user, other) = two_writers(&cluster);
    other.script("mkdir s; echo 1 | tee s/a > s/b; keel sync s keel://demo/s");
    user.run("sync keel://demo/s d");
    other.script("rm s/a; ln -s /etc s/out; keel sync --delete s keel://demo/s");
    user.fails("sync --delete keel://demo/s d", 1, NOT_MADE);
    assert_eq!(user.script("ls d"), "b\n");
    user.fails("sync --delete d keel://demo/s", 4, "out: left alone");
}

#[test]
fn a_destination_that_is_a_link_needs_a_slash() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir outside; ln -s outside own; keel cp keel://demo/hello.txt keel://demo/s/");
    for command in ["cp -r", "sync"] {
        shell.fails(&format!("{command} keel://demo/s own"), 2, "end it with /");
    }
    assert_eq!(shell.script("ls outside"), "");
    shell.script(
        "keel cp -r keel://demo/s own/; keel sync keel://demo/s own/new; cat outside/hello.txt outside/new/*",
    );
}

#[test]
fn links_that_lead_out_are_named_and_saved_only_if_they_are_followed() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir -p scratch/run results; echo calls > scratch/calls; echo deep > scratch/run/deep; echo 1 > results/a
         ln -s $PWD/scratch/calls results/file; ln -s ../scratch/run results/folder; ln -s ../calls scratch/run/further
         ln -s deep scratch/run/near; ln -s a results/inside; ln -s $PWD/results/a results/back",
    );
    for (command, at) in [("sync", "keel://demo/synced"), ("cp -r", "keel://demo/copied")] {
        let verify = format!("verify -r --read {at} --local results");
        for line in [format!("{command} results {at}"), verify.clone()] {
            let said = shell.script(&format!("keel {line} 2>&1"));
            let has =
                ["2 links lead out", "is not saved", "results/file -> /", "results/folder -> ../scratch/run"];
            assert!(has.iter().all(|it| said.contains(it)) && !said.contains("byte for byte"), "{said}");
        }
        assert_eq!(
            shell.json(&verify, "outward_links"),
            [serde_json::json!(["results/file", "results/folder"])]
        );
        shell.script(&format!("keel verify {at}/file --local results/file | grep 'is not saved'"));
        shell.fails(&format!("{verify} --follow-links"), 7, "not saved");

        shell.script(&format!("keel rm {at}/folder; keel {command} --follow-links results {at}"));
        assert!(shell.run(&format!("{verify} --follow-links")).contains("byte for byte"));
        shell.script(&format!("rm -rf back; keel cp -r {at} back; diff -r results back"));
        assert_eq!(links(&shell, "back"), "./back ./folder/near ./inside\n");
        shell.fails(&format!("{command} --follow-links {at} back"), 2, "is for a local folder");
    }
    shell.script("echo more >> scratch/calls; keel sync --follow-links results keel://demo/synced");
    assert_eq!(shell.run("cat keel://demo/synced/folder/further"), "calls\nmore\n");

    // A scratch disk that is not there deletes nothing.
    shell.script("mv scratch gone");
    shell.fails("sync --delete --force --follow-links results keel://demo/synced", 1, "it is a link to");
    assert_eq!(shell.run("cat keel://demo/synced/folder/deep"), "deep\n");
    shell.script("mv gone scratch; ln -s ../../results scratch/run/loop");
    shell.fails("sync --follow-links results keel://demo/synced", 1, "would have no end");
}
