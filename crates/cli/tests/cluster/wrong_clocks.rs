//! Real servers whose clocks were ahead together, and have been put right.

use std::process::{Command, Stdio};
use std::time::SystemTime;

use keel_client::Recency;
use keel_proof::Key;

use crate::harness::{Cluster, Process, STATUS, eventually, succeeds};
use crate::projects::Shell;

/// The same command with its clock three days ahead.
fn ahead(command: &Command) -> Command {
    let mut faked = Command::new("faketime");
    faked.args(["-m", "-f", "+3d"]).arg(command.get_program()).args(command.get_args());
    faked.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    faked.env("FAKETIME_DONT_FAKE_MONOTONIC", "1").current_dir(command.get_current_dir().unwrap());
    faked
}

fn serve_ahead(cluster: &Cluster, name: &str) -> Process {
    let mut command = ahead(cluster.keel(&["serve", "--exit-with-parent"]).arg(cluster.server(name)));
    Process(command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap())
}

#[test]
fn h7_the_members_announce_a_fall_of_their_time_and_a_restore_allows_for_it() {
    let mut cluster = Cluster::start();
    std::fs::write(cluster.folder().join("second"), "second").unwrap();
    let names = Vec::from_iter(cluster.profile().directory().servers.values().map(|it| it.name.clone()));
    cluster.kill_all();
    let servers = Vec::from_iter(names.iter().map(|name| serve_ahead(&cluster, name)));
    succeeds(&mut ahead(&cluster.keel(&["cp", "second", "keel://demo/hello.txt"])));
    // Waiting closes a server's input, which ends it.
    servers.into_iter().for_each(|mut server| _ = server.0.wait().unwrap());
    names.iter().for_each(|name| cluster.restart(name));
    succeeds(&mut cluster.keel(&["cp", "second", "keel://demo/other"]));

    let (shell, runtime) = (Shell::new(&cluster), tokio::runtime::Runtime::new().unwrap());
    let user = runtime.block_on(async { shell.profile.connect().unwrap() });
    let key = Key::new(runtime.block_on(user.project("demo", Recency::Fresh)).unwrap().id, "");
    let header = runtime.block_on(user.watermarks(&key, Recency::Fresh)).unwrap().certificate.header.clone();
    assert!(header.epoch.0 > 0);
    eventually("the catalog knows that the wrongly dated epoch has ended", || {
        _ = runtime.block_on(user.client().refresh_layout());
        let announced =
            user.client().directory().announcements.get(&header.ring).map(|it| it.committee.epoch);
        announced == Some(header.epoch)
    });

    let moment = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
    shell.script("echo third > third; keel cp third keel://demo/hello.txt");
    succeeds(&mut cluster.keel(&["restore", "keel://demo/hello.txt", "--at", &moment]));
    assert_eq!(succeeds(&mut cluster.keel(&["cat", "keel://demo/hello.txt"])), "second");
}

#[test]
fn a_ring_that_certifies_headers_and_refuses_this_machines_requests_is_not_saving() {
    let cluster = Cluster::start();
    let names = Vec::from_iter(cluster.profile().directory().servers.values().map(|it| it.name.clone()));
    cluster.kill_all();
    let servers = Vec::from_iter(names.iter().map(|name| serve_ahead(&cluster, name)));
    eventually("all is well by their own time", || {
        ahead(&cluster.keel(&STATUS)).output().unwrap().status.success()
    });
    let status = cluster.keel(&STATUS).output().unwrap();
    let said = String::from_utf8_lossy(&status.stdout);
    assert!(status.status.code() == Some(5) && said.contains("its clocks and this machine's"), "{said}");
    // Waiting closes a server's input, which ends it.
    servers.into_iter().for_each(|mut server| _ = server.0.wait().unwrap());
}

#[test]
fn w23_a_reader_exports_a_certificate_whatever_her_clock_says() {
    let cluster = Cluster::start();
    Shell::new(&cluster).script(
        "for offset in -10m +10m; do
           faketime -f $offset keel certificate export keel://demo/hello.txt proof$offset
           keel certificate check proof$offset
         done",
    );
}
