//! Every build opens the folders that each release has written. `../fixtures/README.md` describes them.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};

use keel_client::HOME_VARIABLE;

use crate::harness::{Process, eventually, keel, succeeds};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

/// Prints advice if the test fails while this exists.
struct Advice<'a>(&'a Path);

impl Drop for Advice<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!(
                "This build cannot use the cluster in {}.\nIf that version has been released, make this build read \
                 its formats. If it has not, make the archive again with:\n    crates/cli/tests/fixtures/make",
                self.0.display()
            );
        }
    }
}

#[test]
fn the_folders_of_every_release_open_with_all_that_they_held() {
    let own = Path::new(FIXTURES).join(concat!(env!("CARGO_PKG_VERSION"), ".tar.xz"));
    assert!(own.exists(), "this version has no archive; make it with crates/cli/tests/fixtures/make");
    // A cluster's addresses are part of its id, so two runs of this test on one machine must take turns.
    let turn = File::create(std::env::temp_dir().join("keel-fixtures.lock")).unwrap();
    turn.lock().unwrap();
    let files = fs::read_dir(FIXTURES).unwrap().map(|entry| entry.unwrap().path());
    files.filter(|path| path.extension().is_some_and(|end| end == "xz")).for_each(|archive| check(&archive));
}

fn check(archive: &Path) {
    let (_advice, folder) = (Advice(archive), tempfile::tempdir().unwrap());
    succeeds(Command::new("tar").arg("-xf").arg(archive).current_dir(&folder));
    let command = |person: &str, line: &str| {
        let mut command = keel(&Vec::from_iter(line.split(' ')));
        command.env(HOME_VARIABLE, folder.path().join("profiles").join(person)).current_dir(&folder);
        command
    };
    let run = |person, line| succeeds(command(person, line).args(["--timeout", "60"]));
    run("vera", "certificate check notes.certificate");

    let serve = |name| {
        let mut command = command("nobody", &format!("serve --exit-with-parent servers/{name}"));
        let log = File::create(folder.path().join(format!("{name}.log"))).unwrap();
        (name, Process(command.stdin(Stdio::piped()).stderr(log).spawn().unwrap()))
    };
    let log_of = |name| fs::read_to_string(folder.path().join(format!("{name}.log"))).unwrap();
    let mut servers = ["a-1", "b-1", "c-1", "d-1", "a-cache"].map(serve);
    eventually("every server takes its part", || {
        for (name, server) in &mut servers {
            assert!(server.0.try_wait().unwrap().is_none(), "{name} stopped: {}", log_of(*name));
        }
        command("admin", "status").output().unwrap().status.success()
    });

    assert_eq!(run("vera", "cat keel://reef/before-the-crash"), "last\n");
    assert_eq!(run("ada", "cat keel://reef/notes"), "second\n");
    assert_eq!(run("ada", "cat --version 1 keel://reef/notes"), "first\n");
    assert!(run("ada", "cat keel://reef/several-chunks") == "several chunks\n".repeat(166_667)[..2_500_000]);
    assert_eq!(run("vera", "cat keel://trial/results"), "secret\n");
    assert!(run("ada", "log keel://reef/notes").contains("by vera"));
    assert!(run("admin", "admin projects").contains("1.0 GB (set by the administrators)"));
    assert!(run("vera", "restore keel://reef/deleted").contains("as version 3"));
    assert_eq!(run("ada", "cat keel://reef/deleted"), "gone\n");
    run("vera", "cp keel://reef/notes keel://reef/z");

    // A server takes what it cannot decode for damage, and its peers would hide the loss from the reads above.
    for log in servers.each_ref().map(|(name, _)| log_of(*name)) {
        assert!(!log.contains("without a vote log") && !log.contains("damaged"), "{log}");
    }
}
