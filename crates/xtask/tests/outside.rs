//! The suites that drive `keel` and `keel-lab` from outside. Each is a test here, so that one scheduler shares the
//! cores among these and all the others. They use the programs that `cargo test --workspace` builds.

use std::path::Path;
use std::process::Command;

const XTASK: &str = env!("CARGO_BIN_EXE_xtask");

#[track_caller]
fn succeeds(command: &mut Command) {
    let status = command.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../..")).status();
    assert!(status.as_ref().is_ok_and(|status| status.success()), "{command:?}: {status:?}");
}

#[test]
fn s3_tools_work() {
    succeeds(Command::new(XTASK).args(["--built", "s3"]));
}

#[test]
fn the_web_site_works_in_a_browser() {
    succeeds(Command::new(XTASK).args(["--built", "web"]));
}

#[test]
fn the_python_package_works() {
    succeeds(Command::new(XTASK).args(["--built", "python"]));
}

#[test]
fn the_manual_works_when_pasted() {
    succeeds(Command::new(XTASK).args(["--built", "manual"]));
}

/// Checks every byte, but no rate.
#[test]
fn a_large_file_is_saved_and_read() {
    let words = "large --topology lab/four-sites.toml --site hamburg --abroad boston --megabytes 20";
    let mut lab = Command::new(Path::new(XTASK).with_file_name("keel-lab"));
    lab.args(words.split(' ')).args(["--set", "faults_tolerated=1", "--out"]);
    succeeds(lab.arg(Path::new(XTASK).with_file_name("large-run")));
}

#[test]
fn the_promises_hold_under_faults() {
    succeeds(Command::new(XTASK).args(["--built", "promises"]));
}

#[test]
fn the_outside_checker_catches_doctored_records() {
    succeeds(Command::new("python3").args(["-B", "audit/promise-check/test_checker.py"]));
    succeeds(Command::new("python3").args(["-B", "audit/promise-check/test_features.py"]));
    succeeds(Command::new("python3").args(["-B", "audit/promise-check/test_shortages.py"]));
    succeeds(Command::new("python3").args(["-B", "audit/promise-check/test_teams.py"]));
}
