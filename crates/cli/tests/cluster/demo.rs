//! `keel demo` starts, runs a command, and leaves nothing behind.

use std::fs;
use std::net::TcpStream;
use std::path::Path;

use keel_client::Profile;
use rustix::process::Signal;

use crate::harness::{Process, eventually, fails, keel, succeeds};

fn is_empty(folder: &Path) -> bool {
    fs::read_dir(folder).unwrap().next().is_none()
}

#[test]
fn it_leaves_nothing_behind_however_it_ends() {
    for signal in [Signal::INT, Signal::KILL] {
        let temporary = tempfile::tempdir().unwrap();
        let (mut demo, said) = Process::demo(keel(&["demo"]).env("TMPDIR", temporary.path()));
        assert!(said.contains("Saved keel://demo/hello.txt as version 1"), "{said}");
        assert!(said.contains("of its ring's 7 members") && said.contains("back at tokyo"), "{said}");
        let folder = fs::read_dir(temporary.path()).unwrap().next().unwrap().unwrap().path();
        let profile = Profile::open(folder.join("home")).unwrap();

        demo.signal(signal);
        let status = demo.0.wait().unwrap();
        if signal == Signal::KILL {
            eventually("the folder is removed", || is_empty(temporary.path()));
        } else {
            assert!(status.success() && is_empty(temporary.path()));
        }
        for server in profile.directory().servers.values() {
            eventually("the server is gone", || TcpStream::connect(&server.address).is_err());
        }
    }
}

#[test]
fn it_runs_a_command_exits_with_its_code_and_resumes() {
    let folder = tempfile::tempdir().unwrap();
    let demo = |script| keel(&["demo", "--dir", folder.path().to_str().unwrap(), "--", "sh", "-c", script]);
    fails(&mut demo("echo kept | keel cp - keel://demo/note && exit 42"), 42, "");
    assert_eq!(succeeds(&mut demo("keel cat keel://demo/note")), "kept\n");
}
