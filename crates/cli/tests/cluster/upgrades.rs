//! Every build opens the folders that each release has written. `../fixtures/README.md` describes them.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};

use keel_client::HOME_VARIABLE;
use keel_proof::{Document, Ruleset, SaveProof};
use sha2::{Digest, Sha256};

use crate::harness::{Process, eventually, keel, succeeds};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

/// Each release, with the SHA-256 of its archive.
const RELEASES: [(&str, &str); 1] =
    [("0.1.0", "11ef3dcacfeca5551487c0c4688b7a0d39ff0fcb3e2718610b6217bd45e76f8b")];

/// Prints advice if the test fails while this exists.
struct Advice<'a>(&'a Path);

impl Drop for Advice<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!(
                "This build cannot use the cluster in {}. Make it read those formats, and never make the archive again.",
                self.0.display()
            );
        }
    }
}

#[test]
fn the_folders_of_every_release_open_with_all_that_they_held() {
    // A cluster's addresses are part of its id, so two runs of this test on one machine must take turns.
    let turn = File::create(std::env::temp_dir().join("keel-fixtures.lock")).unwrap();
    turn.lock().unwrap();
    for (release, sha256) in RELEASES {
        let archive = Path::new(FIXTURES).join(format!("{release}.tar.xz"));
        let found = hex::encode(Sha256::digest(fs::read(&archive).unwrap()));
        assert_eq!(found, sha256, "the archive of {release} has been made again; put it back");
        check(&archive);
    }
}

#[test]
fn every_release_in_the_changelog_has_an_archive() {
    let changelog = include_str!("../../../../CHANGELOG.md");
    let headings = changelog.lines().filter_map(|line| line.strip_prefix("## ")?.split(' ').next());
    for release in headings.filter(|heading| *heading != "Unreleased") {
        assert!(
            RELEASES.iter().any(|(it, _)| *it == release),
            "run crates/cli/tests/fixtures/make for {release}"
        );
    }
}

#[test]
fn the_version_shows_the_formats_that_the_manual_lists() {
    let said = succeeds(&mut keel(&["--version"]));
    assert!(said.starts_with(concat!("keel ", env!("CARGO_PKG_VERSION"), " (commit ")), "{said}");
    let written = |what: &str| {
        let row =
            include_str!("../../../../docs/reference/formats.md").lines().find(|row| row.starts_with(what));
        row.unwrap().split('|').nth(3).unwrap().trim()
    };
    let [rules, messages, folder, profile, certificate] =
        ["| a ring's", "| messages", "| a server's", "| a profile's", "| [certificates]"].map(written);
    let formats = format!(
        "; ruleset {rules}, messages {messages}, data folder {folder}, profile {profile}, certificate {certificate})\n"
    );
    assert!(said.ends_with(&formats), "{said}");
}

#[test]
fn a_certificate_of_an_unknown_format_is_not_called_a_forgery() {
    let folder = tempfile::tempdir().unwrap();
    let sound = include_str!("../../../../spec/vectors/valid-plain.cert");
    let cluster = SaveProof::from_text(sound.as_bytes()).unwrap().founding.cluster().to_string();
    for (format, code) in [(1, 1), (2, 0), (SaveProof::FORMAT, 0), (SaveProof::FORMAT + 1, 1)] {
        let text = sound.replace("keel certificate 2", &format!("keel certificate {format}"));
        fs::write(folder.path().join("proof"), text).unwrap();
        let mut check = keel(&["certificate", "check", "proof", "--cluster", &cluster]);
        let output = check.env(HOME_VARIABLE, folder.path()).current_dir(&folder).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(code), "format {format}: {said}");
        assert_eq!(said.contains(&format!("it is in format {format}")), code != 0, "{said}");
    }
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

    // Rule E5: both halves of the split project, and the catalog, go on to the newest rules by themselves.
    for line in ["certificate export keel://reef/notes new", "certificate export keel://reef/deleted new"] {
        eventually("the rings follow the newest rules", || {
            run("vera", line);
            let proof = SaveProof::from_text(&fs::read(folder.path().join("new")).unwrap()).unwrap();
            [proof.answer, proof.project.answer]
                .iter()
                .all(|it| it.certificate.header.ruleset == Ruleset::NEWEST)
        });
        run("vera", "certificate check new");
    }

    // Rule W17: the members fetch the claims that the first rules did not keep, for both halves of a split.
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let profile = keel_client::Profile::open(folder.path().join("profiles/vera")).unwrap();
    let vera = runtime.block_on(async { profile.connect().unwrap() });
    for (name, path) in [("reef", ""), ("reef", "z"), ("trial", "")] {
        let project = runtime.block_on(vera.client().project(name)).unwrap();
        let key = keel_proof::Key::new(project.id, path);
        eventually("the ring has its project's claim", || {
            runtime.block_on(vera.registered_claims(&key)).is_ok_and(|claims| claims.contains(&project))
        });
    }

    // A server takes what it cannot decode for damage, and its peers would hide the loss from the reads above.
    for log in servers.each_ref().map(|(name, _)| log_of(*name)) {
        assert!(!log.contains("without a vote log") && !log.contains("damaged"), "{log}");
    }
}
