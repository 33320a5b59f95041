//! Rules E11 and E12: four sites take turns to go to the made-up next level, back and forward again, while a client of this
//! level saves. `cargo xtask long upgrade` does so with eight sites and the outside checker.

use std::collections::BTreeSet;
use std::fs;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;

use keel_client::HOME_VARIABLE;
use rustix::process::Signal;

use crate::harness::{eventually, fails, keel, succeeds};
use crate::site_by_site::{Installation, SITES};

const NEXT: &[(&str, &str)] = &[(keel_net::MADE_UP_VARIABLE, "rehearse")];
const PRESENT: &[(&str, &str)] = &[];

/// Restarts a site's server with this build, as docs/run/upgrade.md says.
fn restart(cluster: &mut Installation, site: &str, build: &[(&str, &str)]) {
    eventually("it is the site's turn", || {
        cluster
            .keel("vera", &["admin", "ok-to-stop", site, "--hold", "10m"])
            .output()
            .unwrap()
            .status
            .success()
    });
    assert!(cluster.stop(&format!("{site}-1"), Signal::TERM));
    cluster.start_with(&format!("{site}-1"), build);
    cluster.await_all_well();
    succeeds(&mut cluster.keel("vera", &["admin", "ok-to-stop", site, "--done"]));
}

fn finish(cluster: &Installation, options: &[&str]) -> Command {
    let mut command = cluster.order(&[&["upgrade", "finish"], options].concat());
    command.envs(NEXT.iter().copied());
    command
}

fn formats(cluster: &Installation, server: &str) -> BTreeSet<String> {
    let names = fs::read_dir(cluster.path(server).join("data")).unwrap().map(|it| it.unwrap().file_name());
    names.filter_map(|name| name.to_str()?.strip_prefix("format-").map(String::from)).collect()
}

fn enrol(cluster: &Installation, people: &[&str]) {
    succeeds(&mut cluster.order(&[&["invite"], people].concat()));
    for person in people {
        succeeds(&mut cluster.keel(person, &["login", &format!("{person}.invite")]));
    }
}

/// Of two operators who ask at once, one is told yes.
fn check_turns(cluster: &Installation) {
    let asked = [("vera", "a"), ("otto", "b")].map(|(person, site)| {
        let mut command = cluster.keel(person, &["admin", "ok-to-stop", site, "--hold", "10m"]);
        (person, site, command.stdout(Stdio::piped()).spawn().unwrap())
    });
    let told = asked.map(|(person, site, child)| (person, site, child.wait_with_output().unwrap()));
    let (yes, no): (Vec<_>, Vec<_>) = told.into_iter().partition(|(.., output)| output.status.success());
    let ([(holder, site, _)], [(other, _, refusal)]) = (&yes[..], &no[..]) else { panic!("{yes:?} {no:?}") };
    let said = String::from_utf8_lossy(&refusal.stdout);
    assert!(said.contains(holder) && said.contains(&format!("the turn to stop {site}-1")), "{said}");
    for line in [&["admin", "ok-to-stop", "c"][..], &["admin", "ok-to-stop", site, "--done"]] {
        assert_eq!(cluster.keel(other, line).output().unwrap().status.code(), Some(8), "{line:?}");
    }
    succeeds(&mut cluster.keel(holder, &["admin", "ok-to-stop", site, "--done"]));
}

fn check_who_holds_turns(cluster: &Installation) {
    fails(&mut cluster.admin(&["ok-to-stop", "a", "--hold", "1m"]), 6, "only an enrolled user");
    succeeds(&mut cluster.keel("otto", &["admin", "ok-to-stop", "a", "--hold", "12h"]));
    succeeds(&mut cluster.keel("otto", &["admin", "ok-to-stop", "a-1", "b-1", "--done"]));
    succeeds(&mut cluster.keel("una", &["admin", "ok-to-stop", "b", "--hold", "12h"]));
    succeeds(&mut cluster.order(&["revoke", "una"]));
    succeeds(&mut cluster.keel("otto", &["admin", "ok-to-stop", "c", "--hold", "1m"]));
    succeeds(&mut cluster.keel("otto", &["admin", "ok-to-stop", "c", "--done"]));
}

/// Every server has the next build.
fn check_that_finish_looks_again(cluster: &mut Installation) {
    fails(&mut cluster.order(&["upgrade", "finish"]), 1, "install the servers' later release");
    eventually("it is d's turn", || {
        cluster.keel("vera", &["admin", "ok-to-stop", "d", "--hold", "10m"]).status().unwrap().success()
    });
    fails(&mut finish(cluster, &[]), 1, "d-1 may be going back");
    succeeds(&mut cluster.keel("vera", &["admin", "ok-to-stop", "d", "--done"]));

    let mut job = cluster.begin_with(&["upgrade", "finish"], NEXT);
    let to_sign = job.next_file();
    restart(cluster, "d", PRESENT);
    let (is_raised, said) = cluster.finish(job, to_sign);
    assert!(!is_raised && said.contains("upgrade and start d-1 first"), "{said}");
}

#[test]
fn sites_roll_forward_back_and_forward_and_the_clients_of_the_level_before_go_on() {
    let mut cluster = Installation::running();
    enrol(&cluster, &["vera", "otto", "una"]);
    succeeds(&mut cluster.keel("vera", &["project", "create", "reef"]));
    fs::write(cluster.path("note"), "kept\n").unwrap();
    check_turns(&cluster);
    check_who_holds_turns(&cluster);

    let (home, note) = (cluster.path("vera"), cluster.path("note"));
    let (stop, stopped) = mpsc::channel::<()>();
    let saver = thread::spawn(move || {
        let mut saves = 0;
        while stopped.try_recv() == Err(mpsc::TryRecvError::Empty) {
            let mut save = keel(&["cp", note.to_str().unwrap(), &format!("keel://reef/{saves}")]);
            succeeds(save.env(HOME_VARIABLE, &home));
            saves += 1;
        }
        saves
    });

    let before = formats(&cluster, "a-1");
    SITES.iter().for_each(|site| restart(&mut cluster, site, NEXT));
    check_that_finish_looks_again(&mut cluster);
    SITES[..3].iter().for_each(|site| restart(&mut cluster, site, PRESENT));
    SITES[..2].iter().for_each(|site| restart(&mut cluster, site, NEXT));
    fails(&mut finish(&cluster, &[]), 1, "upgrade and start c-1, d-1 first");
    fails(&mut finish(&cluster, &["--without", "c,d"]), 1, "no quorum of upgraded servers");
    restart(&mut cluster, "c", NEXT);
    assert_eq!(formats(&cluster, "a-1"), before);

    let said = succeeds(&mut finish(&cluster, &["--without", "d"]));
    for words in ["Servers that are behind: d-1.", "vera. It works until", "Every ring is at level 5."] {
        assert!(said.contains(words), "{said}");
    }
    eventually("the server that is behind stops", || cluster.has_exited("d-1"));
    let log = fs::read_to_string(cluster.path("d-1/log")).unwrap();
    assert!(log.contains("the cluster is at level 5, and this version of Keel only at 4"), "{log}");
    cluster.start_with("d-1", NEXT);
    cluster.await_all_well();
    assert!(succeeds(&mut finish(&cluster, &[])).contains("nothing to finish"));

    eventually("the folder has its new format", || formats(&cluster, "a-1").contains("made-up"));
    assert!(cluster.stop("a-1", Signal::TERM));
    fails(&mut cluster.keel("nobody", &["serve", "a-1"]), 1, "the cluster is at level 5");
    cluster.start_with("a-1", NEXT);
    drop(stop);
    check_old_clients(&cluster, saver.join().unwrap());
}

fn check_old_clients(cluster: &Installation, saves: usize) {
    let run = |person, line: &str| succeeds(&mut cluster.keel(person, &Vec::from_iter(line.split(' '))));
    assert_eq!(run("vera", "ls keel://reef").lines().count(), saves);
    enrol(cluster, &["newcomer"]);
    for line in
        ["project create atoll", "cp note keel://atoll/a", "cp note keel://atoll/a", "log keel://atoll/a"]
    {
        run("newcomer", line);
    }
    assert_eq!(run("newcomer", "cat keel://atoll/a"), "kept\n");
    run("newcomer", "certificate export keel://atoll/a proof");
    run("otto", "certificate check proof");
    let verifier = concat!(env!("CARGO_MANIFEST_DIR"), "/../../spec/verify_certificate.py");
    let id = keel_client::Profile::open(cluster.path("vera")).unwrap().directory().cluster.to_string();
    succeeds(Command::new("python3").args(["-B", verifier]).arg(cluster.path("proof")).arg(id));
    let mut refused = cluster.keel("vera", &["cp", "note", "keel://reef/made-up"]);
    fails(&mut refused, 6, "a rule against it that this version of Keel does not know");
}
