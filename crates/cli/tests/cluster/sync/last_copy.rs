//! Whatever a sync replaces or deletes still exists afterwards.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{Cluster, eventually, fails, succeeds};
use crate::projects::Shell;
use crate::site_by_site::Installation;

const NO_HISTORY: &str = "would not keep its present version";

/// The lines of all the files that are kept in a top, in order.
fn kept(shell: &Shell, top: &str) -> String {
    shell.script(&format!("find {top} -path '*/.keel-kept-*' -type f -exec cat {{}} + | sort"))
}

fn una(cluster: &Installation, line: &str) -> Command {
    cluster.keel("una", &Vec::from_iter(line.split(' ')))
}

fn with_spares() -> Installation {
    let mut cluster = Installation::running();
    succeeds(&mut cluster.order(&["invite", "una"]));
    succeeds(&mut cluster.keel("una", &["login", "una.invite"]));
    let spares = ["b-2", "c-2", "d-2"];
    spares.iter().for_each(|name| cluster.prepare(name, &[]));
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    spares.iter().for_each(|name| cluster.install(name));
    cluster
}

/// The survivor has all that was saved so far, and misses the rest.
fn stop_the_survivor(cluster: &mut Installation) {
    let height = |cluster: &Installation, server| {
        let metrics = cluster.get(server, "/metrics");
        let heights = metrics.lines().filter(|line| line.starts_with("keel_ring_height{"));
        Vec::from_iter(heights.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()))
    };
    cluster.await_all_well();
    let reached = ["b-1", "c-1", "d-1"].map(|server| height(cluster, server));
    eventually(&format!("the survivor is past {reached:?}"), || {
        let has = height(cluster, "a-1");
        reached
            .iter()
            .all(|other| has.len() == other.len() && has.iter().zip(other).all(|(has, other)| has > other))
    });
    cluster.stop("a-1", Signal::TERM);
}

fn recover(cluster: &mut Installation) {
    ["b-1", "c-1", "d-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    cluster.start("a-1");
    eventually("it listens", || !cluster.get("a-1", "/health").is_empty());
    succeeds(&mut cluster.order(&["recover", "--lost", "b-1,c-1,d-1"]));
}

#[test]
fn what_a_recovery_has_dropped_is_not_deleted_or_replaced_and_is_saved_again() {
    let mut cluster = with_spares();
    let work = cluster.path("work");
    let write = |name: &str, text: &str| fs::write(work.join(name), text).unwrap();
    fs::create_dir(&work).unwrap();
    ["edited", "made-again"].iter().for_each(|name| write(name, "old"));
    for line in [
        "project create p",
        "sync work keel://p/w",
        "rm keel://p/w/made-again",
        "sync --delete keel://p/w work",
    ] {
        succeeds(&mut una(&cluster, line));
    }
    stop_the_survivor(&mut cluster);
    let names = ["edited", "made-again", "new"];
    names.iter().for_each(|name| write(name, name));
    succeeds(&mut una(&cluster, "sync work keel://p/w"));
    recover(&mut cluster);
    fails(&mut una(&cluster, "sync --delete keel://p/w work"), 7, "keel accept-loss");
    succeeds(&mut una(&cluster, "accept-loss"));

    for name in names {
        fails(
            &mut una(&cluster, "sync --delete --yes keel://p/w work"),
            4,
            &format!("{name}: left alone, because Keel has lost"),
        );
        assert_eq!(fs::read_to_string(work.join(name)).unwrap(), name);
    }
    succeeds(&mut una(&cluster, "sync work keel://p/w"));
    names
        .iter()
        .for_each(|name| assert_eq!(succeeds(&mut una(&cluster, &format!("cat keel://p/w/{name}"))), *name));
}

/// GV2.
#[test]
fn whoever_may_only_add_saves_again_what_a_recovery_has_dropped() {
    let mut cluster = with_spares();
    let work = cluster.path("work");
    let write = |name: &str, text: &str| fs::write(work.join(name), text).unwrap();
    let mic = |cluster: &Installation, line: &str| cluster.keel("mic", &Vec::from_iter(line.split(' ')));
    let share = "share keel://p/w/ mic --right add";
    let sync = "sync work keel://p/w";
    fs::create_dir(&work).unwrap();
    ["edited", "kept", "taken"].iter().for_each(|name| write(name, "old"));
    succeeds(&mut cluster.order(&["invite", "mic"]));
    succeeds(&mut mic(&cluster, "login mic.invite"));
    succeeds(&mut una(&cluster, "project create p"));
    succeeds(&mut una(&cluster, share));
    succeeds(&mut mic(&cluster, sync));
    succeeds(&mut una(&cluster, "mv keel://p/w/taken keel://p/archived"));
    stop_the_survivor(&mut cluster);
    ["edited", "new"].iter().for_each(|name| write(name, name));
    succeeds(&mut mic(&cluster, sync));
    recover(&mut cluster);
    for line in ["accept-loss", "project confirm p --yes", share] {
        succeeds(&mut una(&cluster, line));
    }
    succeeds(&mut mic(&cluster, "accept-loss"));

    succeeds(&mut mic(&cluster, sync));
    for name in ["edited", "new"] {
        assert_eq!(succeeds(&mut una(&cluster, &format!("cat keel://p/w/{name}"))), name);
    }
    assert_eq!(succeeds(&mut mic(&cluster, sync)), "nothing to do: 4 files are the same\n");
    // What the ring has kept gets no new version.
    succeeds(&mut una(&cluster, "rm --if-version 1 keel://p/w/kept"));
}

#[test]
fn neither_equal_bytes_nor_a_later_version_hide_a_dropped_save() {
    let mut cluster = with_spares();
    let work = cluster.path("work");
    let write = |name: &str, text: &str| fs::write(work.join(name), text).unwrap();
    let chmod = |mode| fs::set_permissions(work.join("closed"), fs::Permissions::from_mode(mode)).unwrap();
    fs::create_dir(&work).unwrap();
    fs::write(cluster.path("later"), "later").unwrap();
    let edited = ["deleted", "once", "twice"];
    edited.iter().chain(&["closed", "kept"]).for_each(|name| write(name, "old"));
    chmod(0o644);
    succeeds(&mut una(&cluster, "project create p"));
    succeeds(&mut una(&cluster, "sync work keel://p/w"));
    stop_the_survivor(&mut cluster);
    edited.iter().for_each(|name| write(name, "work"));
    chmod(0o600);
    succeeds(&mut una(&cluster, "sync work keel://p/w"));
    recover(&mut cluster);
    succeeds(&mut una(&cluster, "accept-loss"));
    succeeds(&mut una(&cluster, "rm keel://p/w/deleted"));
    for name in ["once", "twice", "twice", "kept", "kept"] {
        succeeds(&mut una(&cluster, &format!("cp later keel://p/w/{name}")));
    }

    for name in edited.iter().chain(&["closed"]) {
        let why = format!("{name}: left alone, because Keel has lost");
        fails(&mut una(&cluster, "sync --keep-going --delete --yes keel://p/w work"), 4, &why);
    }
    let read = |name| fs::read_to_string(work.join(name)).unwrap();
    assert_eq!(edited.map(read), ["work"; 3]);
    assert_eq!(read("kept"), "later");
    fails(&mut una(&cluster, "sync work keel://p/w"), 4, "once");
    succeeds(&mut una(&cluster, "sync keel://p/w other"));
    assert_eq!(fs::metadata(cluster.path("other/closed")).unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn a_backup_that_replaces_newer_work_leaves_that_in_the_history() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir d; echo 1 > d/a; cp -a d backup; echo 2 | tee d/a > d/added; keel sync d keel://demo/d
         keel sync keel://demo/d desk; rm d/added; cp -a backup/. d; echo 3 >> d/a
         keel sync --delete d keel://demo/d; keel sync --delete keel://demo/d desk; diff -r d desk",
    );
    assert_eq!(shell.run("cat --version 1 keel://demo/d/a keel://demo/d/added"), "2\n2\n");
}

#[test]
fn nothing_in_keel_is_replaced_or_deleted_unless_the_project_keeps_it_for_a_week() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    for (at, limit) in ["--keep-versions 0", "--keep-for 0s", "--keep-for 6d"].into_iter().enumerate() {
        let (to, mirror) = (format!("keel://p{at}/d"), format!("keel://p{at}/mirror"));
        shell.script(&format!(
            "keel project create p{at}; keel project set p{at} --yes {limit}
             rm -rf d; mkdir d; echo work | tee d/edited d/deleted d/kind > d/touched; keel sync d {to}
             keel sync {to} {mirror}; echo backup > d/edited; rm d/deleted d/kind; mkdir d/kind; echo new > d/new
             chmod 600 d/touched"
        ));
        for sync in ["sync", "sync --delete --yes", "sync --delete --force"] {
            shell.fails(&format!("{sync} d {to}"), 4, NO_HISTORY);
            shell.fails(&format!("{sync} --keep-going d {to}"), 4, NO_HISTORY);
            assert_eq!(
                shell.run(&format!("cat {to}/edited {to}/deleted {to}/kind {to}/new")),
                "work\nwork\nwork\nnew\n"
            );
        }
        shell.script(&format!("keel sync --delete --discard d {to}; keel verify -r {to} --local d"));
        shell.fails(&format!("sync --delete {to} {mirror}"), 4, NO_HISTORY);
        assert_eq!(shell.run(&format!("cat {mirror}/edited {mirror}/deleted")), "work\nwork\n");
    }
    shell.script(
        "keel project set p2 --keep-for 7d --keep-versions 1; echo more > d/new; keel sync d keel://p2/d",
    );
}

#[test]
fn a_local_file_is_kept_unless_keel_proves_that_it_has_its_bytes() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.run("project create --private --no-recovery-key trial");
    for project in ["demo", "trial"] {
        let at = format!("keel://{project}/d");
        shell.script(&format!(
            "rm -rf d; mkdir -p d/sub; for name in replaced deleted sub/erased sub/lost busy; do echo $name > d/$name; done
             ln -s erased-link d/link; keel sync d {at}; keel rm {at}/deleted {at}/sub/lost {at}/link
             for name in replaced sub/erased busy busy busy; do echo new | keel cp - {at}/$name; done
             keel rm --erase-version 1 {at}/sub/erased {at}/sub/lost {at}/link"
        ));
        let said = shell.script(&format!(
            "keel sync --delete {at} d 2>&1; keel verify -r {at} --local d --exclude '.keel-kept-*'"
        ));
        assert!(said.contains("Keel may lack: 3 files"), "{said}");
        assert_eq!(kept(&shell, "d"), "sub/erased\nsub/lost\n");
        shell.script("ls d/.keel-kept-*/sub/*.lost; readlink d/.keel-kept-*/*.link | grep erased-link");

        // Every sync says so, until the user empties the folder.
        shell.script(&format!("keel sync --prune-kept 1h d {at} 2>&1 | grep 'lack: 3 files'"));
        shell.fails(&format!("sync --prune-kept 6m d {at}"), 2, "months");
        shell.script(&format!("keel sync --dry-run --prune-kept 0s {at} d; ls d/.keel-kept-*"));
        shell.script(&format!("keel sync --prune-kept 0s {at} d; ! ls d/.keel-kept-*"));
    }
}

#[test]
fn a_forced_sync_keeps_what_it_overrides_unless_told_to_discard() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell
        .script("mkdir up; echo 0 | tee up/edited up/open up/plain > up/unseen; keel cp -r up keel://demo/d");
    for (options, texts) in [("--force", "0\nadded\nedited\nlate\nunseen\n"), ("--force --discard", "")] {
        shell.script(&format!(
            "rm -rf d; keel sync --exclude unseen keel://demo/d d; for name in edited unseen added; do echo $name > d/$name; done
             echo new | tee -a up/open >> up/plain; keel cp -r up keel://demo/d; exec 3>>d/open
             keel sync --delete {options} keel://demo/d d 3>&-; echo late >&3; diff -r -x '.keel-kept-*' up d"
        ));
        assert_eq!(kept(&shell, "d"), texts);
    }
}

#[test]
fn a_file_that_cannot_be_kept_is_a_conflict() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir d; echo only | tee d/a > d/b; keel sync d keel://demo/d; touch d/.keel-kept-$(id -u)
         echo new | keel cp - keel://demo/d/a; keel rm keel://demo/d/b
         keel rm --erase-version 1 keel://demo/d/a keel://demo/d/b",
    );
    for sync in ["sync --delete", "sync --delete --force"] {
        shell.fails(&format!("{sync} keel://demo/d d"), 4, "it may be the only copy");
        assert_eq!(shell.script("cat d/a d/b"), "only\nonly\n");
    }
    assert_eq!(shell.script("keel sync --delete --discard keel://demo/d d >&2; cat d/*"), "new\n");
}

#[test]
fn a_file_that_a_killed_sync_had_moved_aside_is_kept_and_never_uploaded() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let aside = keel_client::Draft::hidden_name("any".as_ref()) + ".old";
    shell.script(&format!("mkdir d; echo 1 > d/a; echo only > d/{aside}; keel sync d keel://demo/d"));
    assert_eq!(shell.run("ls -r keel://demo/d"), "d/a\n");
    shell.script(&format!("keel sync --delete --force keel://demo/d d; test ! -e d/{aside}"));
    assert_eq!(kept(&shell, "d"), "only\n");
}

#[test]
fn a_file_is_not_deleted_if_its_new_name_cannot_be_written() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let long = "x".repeat(300);
    shell.script("mkdir d; echo 1 > d/a; echo 2 > d/other; keel sync d keel://demo/d");
    let mut from = "a".to_owned();
    for to in [long.clone(), format!("{long}/a")] {
        shell.run(&format!("mv keel://demo/d/{from} keel://demo/d/{to}"));
        for sync in ["sync --delete", "sync --delete --force --discard"] {
            shell.fails(&format!("{sync} keel://demo/d d"), 1, "File name too long");
            assert_eq!(shell.script("cat d/a"), "1\n");
        }
        from = to;
    }
}

#[test]
fn a_version_that_is_about_to_expire_is_no_reason_to_unlink_a_file() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    for (limit, stays) in [("0s", "deleted\nreplaced\n"), ("1h", "deleted\nreplaced\n"), ("8d", "")] {
        let at = format!("keel://p{limit}/d");
        shell.script(&format!(
            "keel project create p{limit}; keel project set p{limit} --yes --keep-for {limit}; mkdir {limit}
             for name in deleted replaced; do echo $name > {limit}/$name; done; keel sync {limit} {at}
             keel rm {at}/deleted; echo new | keel cp - {at}/replaced; keel sync --delete {at} {limit}"
        ));
        assert_eq!(kept(&shell, limit), stays, "{limit}");
    }
}

#[test]
fn verify_vouches_for_no_folder_that_has_a_last_copy() {
    let cluster = Cluster::start();
    let (shell, verify) = (Shell::new(&cluster), "verify -r keel://demo/d --local d");
    shell.script(
        "mkdir -p d/sub; echo 1 > d/sub/a; keel sync d keel://demo/d; echo edit > d/sub/a
         keel sync --force keel://demo/d d",
    );
    shell.fails(verify, 7, "1 local files are not saved");
    assert!(shell.run(&format!("{verify} --exclude .keel-kept-*")).contains("but for what is excluded"));
    // That is where a killed sync leaves it.
    shell.script("mv d/.keel-kept-*/sub/* d/sub/.keel-0123456789abcdef.part.old");
    shell.fails(verify, 7, "1 local files are not saved");
    shell.script(&format!("rm d/sub/.keel-*; keel {verify}"));
}

#[test]
fn a_recovery_that_lost_nothing_casts_no_doubt() {
    sync_after_a_recovery_that_lost_nothing(|_| {});
}

#[test]
fn a_recovery_from_before_the_clients_epoch_chain_casts_no_doubt() {
    sync_after_a_recovery_that_lost_nothing(|cluster| _ = una(cluster, "status").output().unwrap());
}

fn sync_after_a_recovery_that_lost_nothing(before_the_sync: impl Fn(&Installation)) {
    let mut cluster = with_spares();
    fs::write(cluster.path("first"), "1").and_then(|()| fs::write(cluster.path("second"), "2")).unwrap();
    let run = |cluster: &Installation, lines: &[&str]| {
        lines.iter().for_each(|line| _ = succeeds(&mut una(cluster, line)))
    };
    run(
        &cluster,
        &["project create p", "cp first keel://p/edited", "cp first keel://p/removed", "sync keel://p copy"],
    );
    cluster.await_all_well();
    ["c-1", "d-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    succeeds(&mut cluster.order(&["recover", "--lost", "c-1,d-1"]));
    run(
        &cluster,
        &["cp second keel://p/edited", "rm --erase-version 1 keel://p/edited", "rm keel://p/removed"],
    );
    before_the_sync(&cluster);
    run(&cluster, &["sync --delete keel://p copy"]);
    assert_eq!(fs::read(cluster.path("copy/edited")).unwrap(), b"2");
    assert!(!cluster.path("copy/removed").exists());
}
