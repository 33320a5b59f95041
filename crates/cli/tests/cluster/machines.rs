//! Machines that each run several primaries. The test runs again in a network namespace of its own, where every port is free.

use std::process::{Command, Stdio};
use std::{env, fs};

use keel_client::HOME_VARIABLE;
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{Process, STATUS, eventually, fails, keel, succeeds};

const INSIDE: &str = "KEEL_TEST_IN_NAMESPACES";
const NAME: &str = "machines::one_line_and_one_command_run_all_of_a_machines_primaries";

fn children_of(Process(parent): &Process) -> Vec<Pid> {
    let listed = fs::read_to_string(format!("/proc/{0}/task/{0}/children", parent.id())).unwrap();
    listed.split_whitespace().map(|id| Pid::from_raw(id.parse().unwrap()).unwrap()).collect()
}

#[test]
fn one_line_and_one_command_run_all_of_a_machines_primaries() {
    if env::var_os(INSIDE).is_none() {
        let mut again = Command::new("unshare");
        again.args(["--map-root-user", "--net"]).arg(env::current_exe().unwrap()).env(INSIDE, "1");
        return assert!(succeeds(again.args(["--exact", "--nocapture", NAME])).contains(" 1 passed"));
    }
    succeeds(Command::new("ip").args(["link", "set", "lo", "up"]));
    let folder = tempfile::tempdir().unwrap();
    let run = |words: &str| {
        let mut command = keel(&Vec::from_iter(words.split(' ')));
        command.env(HOME_VARIABLE, folder.path().join("home")).current_dir(&folder);
        command
    };
    let mut file = format!(
        "name = 'large'\nadministrators = ['{}']\nthreshold = 1\n[sites]\nat1 = {{ at2 = 100, at3 = 100, at4 = 100 }}\n\
         at2 = {{ at3 = 100, at4 = 100 }}\nat3 = {{ at4 = 100 }}\nat4 = {{}}\n[servers]\n",
        succeeds(&mut run("admin keygen")).trim()
    );
    for n in 1..=4 {
        let key = succeeds(&mut run(&format!("admin prepare m{n} --primaries 2")));
        let config = format!("config.metrics = '127.0.0.1:9{n}00'");
        file += &format!(
            "m{n} = {{ site = 'at{n}', address = '127.0.0.1:7{n}00', key = '{}', {config} }}\n",
            key.trim()
        );
    }
    assert!(!run("admin prepare m1").output().unwrap().status.success());
    fs::write(folder.path().join("clash.toml"), file.replace(":7200", ":7110")).unwrap();
    fails(&mut run("admin init clash.toml"), 1, "m1+2 and m2+1 have one address");
    fs::write(folder.path().join("cluster.toml"), file).unwrap();
    assert!(succeeds(&mut run("admin init cluster.toml")).contains("It balances itself"));
    fails(&mut run("serve m1"), 1, "has no server.toml");

    let mut machines = [1, 2, 3, 4].map(|n| {
        succeeds(
            Command::new("cp")
                .args(["-RT", &format!("keel-servers/m{n}"), &format!("m{n}")])
                .current_dir(&folder),
        );
        Process(run(&format!("serve --exit-with-parent m{n}")).stdin(Stdio::piped()).spawn().unwrap())
    });
    succeeds(&mut run("login keel-servers/founding.keel --site at1"));
    let is_well = || run(&STATUS.join(" ")).output().unwrap().status.success();
    eventually("all is well", is_well);
    assert!(succeeds(&mut run("admin balance show")).starts_with("balance automatically"));

    let targets = succeeds(&mut run("admin targets at1 --port 9100"));
    assert!(targets.contains("127.0.0.1:9100") && targets.contains("127.0.0.1:9110"), "{targets}");
    // A crowded machine's disk may need attention.
    let checked = String::from_utf8(run("doctor m1").output().unwrap().stdout).unwrap();
    assert!(checked.contains("port 127.0.0.1:7100") && checked.contains("port 127.0.0.1:9110"), "{checked}");

    let first = children_of(&machines[0]);
    kill_process(first[0], Signal::KILL).unwrap();
    eventually("the primary runs again, beside the other", || {
        let now = children_of(&machines[0]);
        now.len() == 2 && now.contains(&first[1]) && !now.contains(&first[0])
    });
    eventually("all is well again", is_well);

    succeeds(&mut run("admin drain m3+2 --yes"));
    succeeds(&mut run("admin remove m3+2 --yes"));
    succeeds(&mut run("admin add cluster.toml --yes"));

    kill_process(Pid::from_child(&machines[3].0), Signal::TERM).unwrap();
    assert!(machines[3].0.wait().unwrap().success());
    let status = String::from_utf8(run("status").output().unwrap().stdout).unwrap();
    assert!(status.contains("m4+1") && status.contains("m4+2") && !is_well(), "{status}");
    succeeds(&mut run("admin invite una --out una.invite --yes"));
}
