//! Every build opens the folders that each release has written. `../fixtures/README.md` describes them.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};

use keel_client::HOME_VARIABLE;
use keel_proof::{Document, Ruleset, SaveProof};
use sha2::{Digest, Sha256};
use tempfile::TempDir;

use crate::harness::{KEEL, Process, STATUS, eventually, keel, succeeds};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

/// Each release, with the SHA-256 of its archive.
const RELEASES: [(&str, &str); 4] = [
    ("0.1.0", "11ef3dcacfeca5551487c0c4688b7a0d39ff0fcb3e2718610b6217bd45e76f8b"),
    ("00a1d654", "52aa30c571dfb0d3913cd1c55493f3687fc42355833d45bb8a0ffb57e4c84f35"),
    ("569b872d", "7dc3ebab1375e2e94df93b87aeb579ff631125beb5aeafc2a7e0d650386981fd"),
    ("0.3.0", "5190b83bf376ce4c87bd0a7611c575d3827b5dfdabc14def2fe44fa1cb0bc5a4"),
];

const SERVERS: [&str; 5] = ["a-1", "b-1", "c-1", "d-1", "a-cache"];

/// A release's cluster, unpacked.
struct Archive {
    release: &'static str,
    servers: Vec<Process>,
    folder: TempDir,
    /// A cluster's addresses are part of its id, so two runs of one archive on one machine must take turns.
    _turn: File,
}

impl Archive {
    fn unpack((release, sha256): (&'static str, &str)) -> Self {
        let turn = File::create(std::env::temp_dir().join(format!("keel-fixture-{release}.lock"))).unwrap();
        turn.lock().unwrap();
        let (archive, folder) =
            (Path::new(FIXTURES).join(format!("{release}.tar.xz")), TempDir::new().unwrap());
        let found = hex::encode(Sha256::digest(fs::read(&archive).unwrap()));
        assert_eq!(found, sha256, "the archive of {release} has been made again; put it back");
        succeeds(Command::new("tar").arg("-xf").arg(archive).current_dir(&folder));
        let settings = folder.path().join("servers/a-1/server.toml");
        let with_disks =
            fs::read_to_string(&settings).unwrap().replace("TOP", folder.path().to_str().unwrap());
        fs::write(settings, with_disks).unwrap();
        Self { release, servers: Vec::new(), folder, _turn: turn }
    }

    fn start(&mut self) {
        let serve = |name| {
            let mut command = self.command("nobody", &format!("serve --exit-with-parent servers/{name}"));
            let log = File::create(self.folder.path().join(format!("{name}.log"))).unwrap();
            Process(command.stdin(Stdio::piped()).stderr(log).spawn().unwrap())
        };
        let mut servers = SERVERS.map(serve);
        eventually("every server takes its part", || {
            for (name, server) in SERVERS.iter().zip(&mut servers) {
                assert!(server.0.try_wait().unwrap().is_none(), "{name} stopped: {}", self.log_of(name));
            }
            self.command("admin", &STATUS.join(" ")).output().unwrap().status.success()
        });
        self.servers = servers.into();
    }

    fn command(&self, person: &str, line: &str) -> Command {
        let mut command = keel(&Vec::from_iter(line.split(' ')));
        command
            .env(HOME_VARIABLE, self.folder.path().join("profiles").join(person))
            .current_dir(&self.folder);
        command
    }

    #[track_caller]
    fn run(&self, person: &str, line: &str) -> String {
        succeeds(self.command(person, line).args(["--timeout", "60"]))
    }

    fn finish_the_upgrade(&self) {
        let mut line = "admin upgrade finish --yes".to_owned();
        if self.folder.path().join("profiles/deputy").exists() {
            line += " --key profiles/deputy/user.key";
        }
        self.run("admin", &line);
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.folder.path().join(name)).unwrap()
    }

    fn log_of(&self, server: &str) -> String {
        self.read(&format!("{server}.log"))
    }
}

impl Drop for Archive {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!(
                "This build cannot use the cluster of {}. Make it read those formats, and never make the archive again.",
                self.release
            );
        }
    }
}

#[test]
fn the_folders_of_every_release_open_with_all_that_they_held() {
    RELEASES.into_iter().for_each(|release| check(Archive::unpack(release)));
}

#[test]
fn the_folders_of_every_release_are_salvaged_as_they_are() {
    for release in RELEASES {
        let archive = Archive::unpack(release);
        let before = crate::salvage::fingerprint(archive.folder.path());
        let to = TempDir::new().unwrap();
        for server in SERVERS {
            let mut line = format!("admin salvage servers/{server} --to {}/{server}", to.path().display());
            if server == "a-1" && archive.release != "0.1.0" {
                line += " --content disks/1 --content disks/2";
            }
            let output = archive.command("admin", &line).output().unwrap();
            // A secondary has only the bytes that it has cached.
            assert!(output.status.success() || server == "a-cache", "{output:?}");
        }
        let has = |path: &str, text: &str| {
            let read =
                |server: &str| fs::read_to_string(to.path().join(server).join("latest/reef").join(path));
            SERVERS.into_iter().filter(|server| read(server).is_ok_and(|it| it == text)).count() >= 3
        };
        assert!(has("before-the-crash", "last\n") && has("notes", "second\n"));
        assert!(has("several-chunks", &"several chunks\n".repeat(166_667)[..2_500_000]));
        let of_servers = |all: &str| String::from_iter(all.lines().filter(|it| !it.contains("./profiles")));
        assert!(of_servers(&crate::salvage::fingerprint(archive.folder.path())) == of_servers(&before));
    }
}

#[test]
fn the_snapshots_removed_projects_eras_and_cursors_of_every_release_go_on() {
    for &release in &RELEASES[1..] {
        let mut archive = Archive::unpack(release);
        archive.run("vera", "certificate check recovered.certificate");
        archive.run("vera", "certificate check paper-1.citation --local paper-1");
        archive.start();
        let run = |line: &str| archive.run("vera", line);
        let [first, second] = ["first", "second"].map(|era| archive.read(&format!("{era}-era.cursor")));
        for (cursor, saved) in
            [(first, &["after-the-recovery", "before-the-crash"][..]), (second, &["before-the-crash"])]
        {
            let changes = run(&format!("watch keel://reef --once --since {}", cursor.trim()));
            assert!(
                changes.matches("keel://").count() == saved.len()
                    && saved.iter().all(|it| changes.contains(it)),
                "{changes}"
            );
        }
        assert_eq!(run("cat keel://reef/after-the-recovery"), "recovered\n");

        run("rm keel://reef/notes keel://reef/several-chunks");
        run("cp -r keel://reef@paper-1/ fetched");
        run("certificate check paper-1.citation --local fetched");
        run("certificate export keel://reef@paper-1/ new.citation");
        run("certificate check new.citation --local paper-1");

        assert_eq!(run("cat keel://second-name/file"), "kept in first-name\n");
        run("project restore removed");
        run("restore keel://removed/file");
        assert_eq!(run("cat keel://removed/file"), "kept in removed\n");
        for project in ["second-name", "removed"] {
            run(&format!("certificate export keel://{project}/file {project}.certificate"));
            run(&format!("certificate check {project}.certificate"));
        }

        let log = archive.log_of("a-1");
        assert!(!log.contains("damaged"), "the server with content folders: {log}");
    }
}

#[test]
fn ended_rights_stay_ended_and_rotated_administrators_stay_in_office() {
    for &release in &RELEASES[2..] {
        let mut archive = Archive::unpack(release);
        archive.start();
        for person in ["otto", "walt"] {
            let read = archive.command(person, "cat keel://reef/notes --timeout 60").output().unwrap();
            assert_eq!((read.status.code(), &*read.stdout), (Some(6), &b""[..]), "{person}");
        }
        archive.run("admin", "admin set-quota reef 2GB --key profiles/deputy/user.key --yes");
        assert!(archive.run("admin", "admin projects").contains("2.0 GB (set by the administrators)"));
    }
}

#[test]
fn devices_grants_and_links_go_on_before_and_after_the_level_rises() {
    for &release in &RELEASES[3..] {
        let mut archive = Archive::unpack(release);
        archive.start();
        let is_denied =
            |person, line| archive.command(person, line).output().unwrap().status.code() == Some(6);
        let check = || {
            assert_eq!(archive.run("laptop", "cat keel://atoll/closed"), "hidden\n");
            assert_eq!(archive.run("ada", "cat keel://atoll/open/file"), "shown\n");
            assert!(is_denied("ada", "cat keel://atoll/closed --timeout 60"));
            assert_eq!(archive.run("stranger", "cat keel://atoll/linked/file"), "at the link\n");
            assert!(is_denied("stranger", "cat --version 1 keel://atoll/linked/file --timeout 60"));
        };
        check();
        archive.finish_the_upgrade();
        check();
    }
}

// Known issue GS10.
#[test]
#[should_panic(expected = "she lists every project")]
fn a_link_of_an_upgraded_cluster_lists_no_project() {
    let mut archive = Archive::unpack(RELEASES[3]);
    archive.start();
    archive.finish_the_upgrade();
    let listed = archive.run("stranger", "project ls");
    assert!(!listed.contains("bench"), "she lists every project");
}

/// These need root and `/dev/fuse`.
mod mounted {
    use super::*;

    #[test]
    fn the_pending_changes_in_a_journal_of_every_release_are_saved() {
        for &release in &RELEASES[1..] {
            let mut archive = Archive::unpack(release);
            assert!(archive.run("vera", "pending").contains("keel://bench/folder/new"));
            archive.start();
            let run = |line: &str| archive.run("vera", line);
            run("project set bench --quota unlimited");
            let mut mount = Command::new("unshare");
            mount.args(["--mount", "--pid", "--fork", "--mount-proc", "sh", "-ec"]);
            mount
                .args([r#""$0" mount -b keel://bench m; "$0" unmount m"#, KEEL])
                .current_dir(&archive.folder);
            succeeds(mount.env(HOME_VARIABLE, archive.folder.path().join("profiles/vera")));
            run("cp -r keel://bench saved");
            assert_eq!(
                [archive.read("saved/log"), archive.read("saved/folder/link")],
                ["old\nappended\n", "pending\n"]
            );
            assert_eq!(run("pending"), "");
        }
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
        "; level {rules}, messages {messages}, data folder {folder}, profile {profile}, certificate {certificate})\n"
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

#[test]
fn a_profile_that_knows_only_the_first_rules_still_guards_its_first_save() {
    let mut archive = Archive::unpack(RELEASES[0]);
    archive.start();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let profile = keel_client::Profile::open(archive.folder.path().join("profiles/vera")).unwrap();
        let vera = profile.connect().unwrap().keeping_a_tree();
        let key = keel_proof::Key::new(vera.client().project("reef").await.unwrap().id, "notes/below");
        let saved = vera.save(&key, "x".into(), keel_proof::Condition::Always).await;
        assert!(matches!(saved, Err(keel_client::Error::InTheWay { .. })), "{saved:?}");
    });
}

/// Waits for both halves of the split project, and the catalog. Their certificates stay in the format that 0.3.0 reads.
fn await_rules(archive: &Archive, ruleset: Ruleset) {
    for line in ["certificate export keel://reef/notes new", "certificate export keel://reef/deleted new"] {
        eventually("the rings follow those rules", || {
            archive.run("vera", line);
            let proof = SaveProof::from_text(archive.read("new").as_bytes()).unwrap();
            [proof.answer, proof.project.answer].iter().all(|it| it.certificate.header.ruleset == ruleset)
        });
        assert!(archive.read("new").starts_with("keel certificate 4\n"));
        archive.run("vera", "certificate check new");
    }
}

fn check(mut archive: Archive) {
    archive.run("vera", "certificate check notes.certificate");
    archive.start();
    let (folder, run) = (&archive.folder, |person, line| archive.run(person, line));
    assert_eq!(run("vera", "cat keel://reef/before-the-crash"), "last\n");
    assert_eq!(run("ada", "cat keel://reef/notes"), "second\n");
    assert_eq!(run("ada", "cat --version 1 keel://reef/notes"), "first\n");
    assert!(run("ada", "cat keel://reef/several-chunks") == "several chunks\n".repeat(166_667)[..2_500_000]);
    assert_eq!(run("vera", "cat keel://trial/results"), "secret\n");
    assert!(run("ada", "log keel://reef/notes").contains("by vera"));
    assert!(run("admin", "admin projects").contains("1.0 GB (set by the administrators)"));
    let number = if archive.release == "0.1.0" { 3 } else { 1_000_000_003 };
    assert!(run("vera", "restore keel://reef/deleted").contains(&format!("as version {number}")));
    assert_eq!(run("ada", "cat keel://reef/deleted"), "gone\n");
    run("vera", "cp keel://reef/notes keel://reef/z");

    // Rules E5 and E11: the rings go on to the first level by themselves, and from there by an order.
    await_rules(&archive, Ruleset::FIRST_LEVEL);
    archive.finish_the_upgrade();
    await_rules(&archive, Ruleset::NEWEST);
    assert_eq!(run("ada", "cat keel://reef/z"), "second\n");
    assert_eq!(run("vera", "cat keel://trial/results"), "secret\n");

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
    for log in SERVERS.map(|name| archive.log_of(name)) {
        assert!(!log.contains("without a vote log") && !log.contains("damaged"), "{log}");
    }
}
