//! What a copy leaves out, where it puts a file, and what it is like on the disk. One test needs a C compiler.

use crate::harness::Cluster;
use crate::projects::Shell;

#[test]
fn every_command_excludes_as_git_does_and_says_how_much() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir -p d/build d/scripts; cd d; touch .env run.log keep.log build/keep.log scripts/build; keel cp -r . keel://demo/all");
    let patterns =
        "--exclude '' --exclude '*.log' --exclude '!keep.log' --exclude 'build/ ' --exclude ./.env";
    for line in
        ["sync d keel://demo/1", "cp -r d keel://demo/2", "sync keel://demo/all 3", "cp -r keel://demo/all 4"]
    {
        let said = shell.script(&format!("keel {line} {patterns} 2>&1"));
        assert!(
            said.contains("excluded 1 file and 1 folder") && said.contains("\"./.env\" excluded nothing"),
            "{said}"
        );
    }
    shell.script("keel sync keel://demo/1 1; keel sync keel://demo/2 2");
    for at in 1..=4 {
        assert_eq!(
            shell.script(&format!("cd {at}; find . -type f | sort | xargs")),
            "./.env ./keep.log ./scripts/build\n"
        );
    }
    shell.script(&format!(
        "keel verify -r keel://demo/1 --local d {patterns}; keel rm keel://demo/1/keep.log"
    ));
    shell.script(&format!("keel verify -r keel://demo/1 --local d {patterns} | grep 'NOT SAVED.*keep.log'"));
    shell.fails("sync d keel://demo/5 --exclude *.{key,pem}", 2, "one pattern for each");
}

#[test]
fn a_new_file_obeys_the_umask_unless_a_whole_folder_is_copied() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir up; echo 1 > up/a; seq 400000 > up/b; chmod 664 up/a; chmod 775 up/b; keel sync up keel://demo/up");
    for (umask, modes) in [("077", "600 700 600\n"), ("027", "640 750 640\n"), ("000", "664 775 666\n")] {
        let script = format!(
            "umask {umask}; mkdir {umask}; cd {umask}; echo 1 | keel cp - keel://demo/piped >&2
             keel cp keel://demo/up/a keel://demo/up/b keel://demo/piped . >&2; stat -c %a a b piped | xargs"
        );
        assert_eq!(shell.script(&script), modes);
    }
    assert_eq!(shell.script("umask 077; keel cp -r keel://demo/up all >&2; stat -c %a all/a"), "664\n");
}

#[test]
fn a_download_stays_in_the_group_of_a_setgid_folder() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("umask 022; mkdir -p up/a/b; echo 1 > up/a/b/f; keel sync up keel://demo/up");
    // Only root can give a folder any group.
    shell.script("mkdir lab; chgrp 4321 lab || true; chmod 2770 lab");
    let group = shell.script("stat -c %g lab");
    for (command, top) in [("sync", "lab"), ("sync", "lab/synced"), ("cp -r", "lab/copied")] {
        shell.script(&format!(
            "keel {command} keel://demo/up {top}; keel verify -r keel://demo/up --local {top}"
        ));
        assert_eq!(
            shell.script(&format!("stat -c %a {top}/a/b; stat -c %g {top}/a/b/f")),
            format!("2755\n{group}")
        );
    }
    shell.script("keel sync keel://demo/up lab/synced | grep 'nothing to do'; keel sync lab/synced keel://demo/up | grep 'nothing to do'");
    // Elsewhere the bit is a permission like any other.
    for (change, mode) in [("g+s", "2755\n"), ("g-s", "755\n")] {
        let script = format!(
            "chmod {change} up/a; keel sync up keel://demo/up >&2; keel sync keel://demo/up down >&2; stat -c %a down/a"
        );
        assert_eq!(shell.script(&script), mode);
    }
}

#[test]
fn a_sparse_file_comes_back_sparse() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir up; truncate -s 500K up/small; truncate -s 20M up/large; echo middle >> up/large; truncate -s 40M up/large
         keel sync up keel://demo/up; keel sync keel://demo/up down; keel cp keel://demo/up/large down/one
         cmp up/small down/small; cmp up/large down/large; cmp up/large down/one",
    );
    assert!(shell.script("du -sk down | cut -f1").trim().parse::<u64>().unwrap() < 400);
}

#[test]
fn downloads_work_on_a_file_system_without_locks() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.write(
        "refuse.c",
        r#"#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int flock(int file, int how) {
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && (strstr(path, "/lockless/") || strstr(path, "/syncs/")))
        return errno = ENOSYS, -1;
    return syscall(SYS_flock, file, how);
}"#,
    );
    shell.script(
        "cc -shared -fPIC refuse.c -o refuse.so; mkdir up lockless; seq 900000 > up/a; seq 2 900001 > up/b; ln -s a up/link
         export LD_PRELOAD=$PWD/refuse.so; echo 1 > up/small; keel sync up keel://demo/up
         keel sync keel://demo/up lockless/d; echo 2 > up/small; keel sync up keel://demo/up
         keel sync --delete keel://demo/up lockless/d; diff -r up lockless/d
         for round in 1 2 3; do
           keel cp keel://demo/up/a lockless/raced & keel cp keel://demo/up/b lockless/raced; wait $!
           cmp up/a lockless/raced || cmp up/b lockless/raced
         done",
    );
    assert_eq!(shell.script("ls -A lockless"), "d\nraced\n");
}

#[test]
fn a_file_goes_into_a_folder_that_is_named_without_its_slash() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "echo 1 | tee a > b; keel cp a keel://demo/sub/first; keel cp a keel://demo/sub; keel cp a b keel://demo/sub
         keel cp a keel://demo/su; keel cp a keel://demo/both
         keel cp a keel://demo/gone/a; keel rm keel://demo/gone/a; keel cp a keel://demo/gone",
    );
    shell.fails("cp a keel://demo/both/a", 4, "the file keel://demo/both is in the way");
    shell.save_by_any_name("both/a", "1");
    shell.run("cp b keel://demo/both");
    shell.fails("cp - keel://demo/sub", 2, "the destination is a folder");
    assert_eq!(
        shell.run("ls -r keel://demo"),
        "both\nboth/a\ngone\nhello.txt\nsu\nsub/a\nsub/b\nsub/first\n"
    );
}

#[test]
fn a_copy_that_would_land_where_it_was_hardly_meant_to_is_refused() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir res; echo 1 > res/a; keel cp -r res keel://demo/res");
    for to in ["keel://demo//a/../b", "keel://demo/./b", "keel://demo/a//"] {
        for command in ["cp res/a", "cp -r res", "sync res"] {
            shell.fails(&format!("{command} {to}"), 2, "which Keel does not resolve");
        }
    }
    for (line, advice) in [
        ("res keel://demo/", "copy it to keel://demo/res;"),
        ("./res keel://demo", "write ./res/"),
        ("keel://demo/res keel://demo", "write keel://demo/res/"),
        ("keel://demo/res .", "copy it to res;"),
    ] {
        shell.fails(&format!("cp -r {line}"), 2, advice);
    }
    assert_eq!(shell.script("keel ls -r keel://demo; ls"), "hello.txt\nres/a\nres\n");
    shell.script(
        "keel cp -r res/ keel://demo; keel cp -r keel://demo/res/ ./; keel cat keel://demo/a | cmp - a",
    );
}

#[test]
fn a_copy_can_set_metadata() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir d; echo 1 > d/a; keel cp -r --metadata Sample=S12 --metadata 'by=José R=1' --content-type text/csv d keel://demo/d
         keel cp --metadata sample=S13 keel://demo/d/a keel://demo/b",
    );
    for (name, sample) in [("d/a", "S12"), ("b", "S13")] {
        let labels = &shell.json(&format!("stat keel://demo/{name}"), "metadata")[0];
        let found = ["x-amz-meta-sample", "x-amz-meta-by", "content-type"]
            .map(|label| labels[label].as_str().unwrap());
        assert_eq!(found, [sample, "José R=1", "text/csv"]);
    }
    let long = format!("a={}", "x".repeat(3000));
    for (label, saying) in [
        ("a", "looks like"),
        ("é=1", "only the letters"),
        ("mode=1", "the file itself"),
        ("a=\r1\n2", "one line"),
        ("a=1 --metadata A=2", "twice"),
        (&long, "at most"),
    ] {
        shell.fails(&format!("cp d/a keel://demo/c --metadata {label}"), 2, saying);
    }
    shell.fails("cp --metadata a=1 keel://demo/b b", 2, "saved in Keel");
}

#[test]
fn a_copy_does_not_guess_in_an_outage_whether_its_destination_is_a_folder() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("echo a > a; keel cp a keel://demo/sub/first");
    cluster.kill(&crate::harness::RING[1..]);
    shell.fails("cp a keel://demo/sub --timeout 5s", 5, "not saved: cannot tell whether");
}

#[test]
fn a_restore_goes_on_after_it_has_pushed_out_the_versions_that_it_brought_back() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "keel project set demo --keep-versions 1 --yes; echo good | keel cp - keel://demo/d/a
         sleep 4; date -u +%FT%T.%6NZ > then; sleep 4; for name in a junk; do echo bad | keel cp - keel://demo/d/$name; done
         keel restore -r --at $(cat then) keel://demo/d; keel restore -r --delete --at $(cat then) keel://demo/d
         test $(keel ls -r keel://demo/d) = d/a -a $(keel cat keel://demo/d/a) = good
         echo worse | keel cp - keel://demo/d/a; keel restore -r --at $(cat then) keel://demo/d && exit 1; test $? = 3",
    );
}

#[test]
fn a_restore_knows_what_it_has_brought_back_under_a_new_key() {
    Shell::new(&Cluster::start()).script(
        "keel project create trial --private --no-recovery-key; keel project set trial --keep-versions 1 --yes
         mkdir d; echo good > d/small; seq 400000 > d/large; keel cp d/small d/large keel://trial/d/
         sleep 4; date -u +%FT%T.%6NZ > then; sleep 4; for name in small large junk; do echo bad | keel cp - keel://trial/d/$name; done
         vandal=$(keel admin keygen vandal.key); keel share trial $vandal --right write; keel unshare trial $vandal
         keel restore -r --at $(cat then) keel://trial/d; keel restore -r --delete --at $(cat then) keel://trial/d
         keel cp -r keel://trial/d back; diff -r d back",
    );
}

#[test]
fn a_restore_brings_back_the_deleted_folders_above() {
    let modes = Shell::new(&Cluster::start()).script(
        "mkdir -p d/staff/pay; chmod 700 d/staff; echo 1 > d/staff/pay/list; keel cp -r d keel://demo/d > log
         for what in pay/list 'pay -r'; do
           (keel rm -r keel://demo/d; keel restore keel://demo/d/staff/$what; keel cp -r keel://demo/d back) > log
           stat -c %a back/staff; rm -r back
         done",
    );
    assert_eq!(modes, "700\n700\n");
}

#[test]
fn no_restore_move_or_copy_of_a_folder_gives_a_file_and_a_folder_one_name() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir old; echo 1 | tee old/other > old/results; keel cp old/* keel://demo/w/; keel rm -r keel://demo/w
         keel cp old/other keel://demo/w/results/run",
    );
    for line in ["restore keel://demo/w/results", "restore -r keel://demo/w", "cp -r old keel://demo/w"] {
        shell.fails(line, 4, "the folder keel://demo/w/results/ is in the way");
    }
    for line in ["cp -r old", "sync old", "publish old", "mv keel://demo/w/other", "mv -r keel://demo/w"] {
        shell.fails(
            &format!("{line} keel://demo/hello.txt/in"),
            4,
            "the file keel://demo/hello.txt is in the way",
        );
    }
    shell.run("rm -r keel://demo/w");
    shell.fails("restore -r keel://demo/w", 4, "the folder keel://demo/w/results/ is in the way");
    shell.run("mv keel://demo/hello.txt keel://demo/hello.txt/in");
    assert_eq!(shell.run("ls -r keel://demo"), "hello.txt/in\nw/other\nw/results/run\n");
}

#[test]
fn neither_two_sources_nor_an_exclusion_gives_a_file_and_a_folder_one_name() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir -p a b/build; echo 1 | tee a/build > b/build/run.log; keel cp b/build/run.log keel://demo/w/build/");
    shell.fails("sync --exclude run.log a keel://demo/w", 4, "the source has a file of that name");
    shell.fails("cp -r a b keel://demo/new/", 2, "a file and a folder would both be copied to build");
    assert!(!shell.run("ls -r keel://demo").lines().any(|name| name == "w/build" || name.starts_with("new")));
}

#[test]
fn a_publication_leaves_an_excluded_files_folder_as_it_is() {
    Shell::new(&Cluster::start()).script(
        "mkdir -p p/own/in p/gone; chmod 700 p/own; echo 1 | tee p/own/in/a.log p/own/b p/gone/c > p/f
         keel publish p keel://demo/p; rm -r p/own p/gone; keel publish --yes --exclude '*.log' p keel://demo/p
         umask 022; keel cp -r keel://demo/p back; test $(stat -c %a back/own) = 700
         test -f back/own/in/a.log; test ! -e back/own/b; test ! -e back/gone",
    );
}

#[test]
fn a_file_does_not_take_the_name_of_an_excluded_folder() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir a; echo 1 > a/build; keel cp a/build keel://demo/w/build/x/run.log");
    for flags in ["", "--delete --yes "] {
        shell.fails(&format!("sync {flags}--exclude build/ a keel://demo/w"), 4, "build");
        assert_eq!(shell.run("ls -r keel://demo/w/"), "w/build/x/run.log\n");
    }
}

#[test]
fn a_folder_does_not_take_the_name_of_an_excluded_file() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir -p a/data; echo 1 > a/data/x.csv; keel cp a/data/x.csv keel://demo/w/data");
    for (command, code) in [("sync", 4), ("sync --delete --yes", 4), ("publish", 2)] {
        shell.fails(&format!("{command} --exclude data --exclude !*/ a keel://demo/w"), code, "excluded");
        assert_eq!(shell.run("ls -r keel://demo/w/"), "w/data\n");
    }
}

#[test]
fn a_name_that_is_not_utf_8_is_refused_however_the_folder_is_spelt() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        r#"name=$(printf 'M\374ller'); echo 1 > "$name"; keel cp "$name" keel://demo/sub/renamed
         for to in sub sub/; do if keel cp "$name" keel://demo/$to 2> said; then exit 1; fi; grep -a 'not UTF-8' said; done"#,
    );
    assert_eq!(shell.run("ls -r keel://demo/sub/"), "sub/renamed\n");
}

#[test]
fn a_copy_of_a_folder_with_no_permissions_leaves_those_of_the_one_that_it_replaces() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir -p study/patients; chmod 700 study/patients; keel cp -r study keel://demo/study");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let user = shell.profile.connect().unwrap();
        let marker = keel_proof::Key::new(user.client().known_project("demo").unwrap().id, "inbox/patients/");
        user.save(&marker, Default::default(), keel_proof::Condition::Absent).await.unwrap().saved().unwrap();
    });
    shell.script(
        "umask 022; keel cp -r keel://demo/inbox keel://demo/study; keel cp -r keel://demo/study out
         test $(stat -c %a out/patients) = 700",
    );
}

#[test]
fn a_folder_with_files_is_deleted_or_restored_only_with_r() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir -p d/empty; keel cp -r d keel://demo/d; echo 1 | keel cp - keel://demo/d/f");
    shell.run("rm keel://demo/d/empty/");
    shell.fails("rm keel://demo/d/", 2, "-r");
    shell.run("stat keel://demo/d/");
    shell.run("rm keel://demo/d/f keel://demo/d/");
    shell.fails("restore keel://demo/d/", 2, "-r");
}

#[test]
fn a_diff_shows_a_subfolder_with_other_permissions() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "umask 022; mkdir -p d/secret d/piped; chmod 700 d/secret; keel cp -r d keel://demo/d; keel rm keel://demo/d/piped/
         echo 1 > d/piped/f; keel cp d/piped/f keel://demo/d/piped/f",
    );
    assert_eq!(shell.run("diff keel://demo/d d"), "~ piped/\n");
    shell.run("publish d keel://demo/d");
    assert_eq!(shell.run("diff keel://demo/d d"), "");
    shell.script("mkdir lab; chmod g+s lab; keel sync keel://demo/d lab/d");
    assert_eq!(shell.run("diff keel://demo/d lab/d"), "");
    shell.run("publish lab/d keel://demo/d");
    shell.script("chmod 755 d/secret");
    assert_eq!(shell.run("diff keel://demo/d d"), "~ secret/\n");
}

#[test]
fn a_copy_of_a_file_onto_itself_undoes_no_save() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "f=keel://demo/f; echo 0 | keel cp - $f
         { trap 'touch ended' EXIT; for n in $(seq 60); do echo $n | keel cp - $f; done; } &
         until test -e ended; do keel cp --metadata checked=yes $f $f || test $? = 4; done; wait $!
         keel cp --metadata checked=yes $f $f
         for version in $(seq $(keel log $f | wc -l)); do keel cat --version $version $f; done > all; sort -nc all",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folders_new_permissions_that_lose_a_race_are_a_conflict() {
    use keel_proof::{Condition, Metadata, VersionNumber};
    use keel_sync::{LocalEntry, LocalPath, Remote, Source};

    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("mkdir -p d/sub; chmod 755 d/sub; for turn in 1 2; do keel cp -r d keel://demo/d; done");
    let user = shell.profile.connect().unwrap();
    let project = user.client().known_project("demo").unwrap().id;
    let to = Remote { address: "keel://demo/d/sub/".parse().unwrap(), project };
    for (mode, is_agreed) in [(755, true), (700, false)] {
        shell.script(&format!("chmod {mode} d/sub"));
        let folder = LocalEntry::at(&LocalPath::typed(&shell.path("d/sub")).unwrap()).unwrap().unwrap();
        let (source, stale) = (Source::Local(folder), Condition::Version(VersionNumber(1)));
        let saved = keel_sync::upload(&user, &source, &to, stale, &Metadata::new()).await;
        assert_eq!(saved.is_ok(), is_agreed, "{mode}");
    }
}
