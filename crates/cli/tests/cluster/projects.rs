//! The commands for whole folders, projects and sharing.

use std::fs;
use std::path::Path;

use keel_client::{HOME_VARIABLE, Profile};
use keel_proof::{Hash, SecretKey};
use serde_json::Value;

use crate::harness::{Cluster, KEEL, fails, succeeds};

/// Runs command lines in a folder of its own, as one user.
pub struct Shell<'a> {
    cluster: &'a Cluster,
    folder: tempfile::TempDir,
    pub profile: Profile,
}

impl<'a> Shell<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        Self { cluster, folder: tempfile::tempdir().unwrap(), profile: cluster.profile() }
    }

    /// Someone whom the cluster has never heard of.
    pub fn stranger(cluster: &'a Cluster) -> Self {
        Self::with_key(cluster, &SecretKey::from_seed([7; 32]))
    }

    /// The demo's user on another machine.
    pub fn elsewhere(cluster: &'a Cluster) -> Self {
        Self::with_key(cluster, cluster.profile().key())
    }

    pub fn with_key(cluster: &'a Cluster, key: &SecretKey) -> Self {
        let Self { folder, profile, .. } = Self::new(cluster);
        let founding = &profile.directory().founding;
        let profile = Profile::create(folder.path().join("home"), founding, key, profile.site()).unwrap();
        Self { cluster, folder, profile }
    }

    pub fn command(&self, line: &str) -> std::process::Command {
        let mut command = self.cluster.keel(&line.split(' ').collect::<Vec<_>>());
        command.current_dir(&self.folder).envs(self.places());
        command
    }

    #[track_caller]
    pub fn run(&self, line: &str) -> String {
        succeeds(&mut self.command(line))
    }

    #[track_caller]
    pub fn fails(&self, line: &str, code: i32, saying: &str) {
        fails(&mut self.command(line), code, saying);
    }

    /// Runs a shell script that has `keel` on its path, and stops at the first command that fails.
    #[track_caller]
    pub fn script(&self, script: &str) -> String {
        let programs = Path::new(KEEL).parent().unwrap().display();
        let mut shell = std::process::Command::new("sh");
        shell.args(["-ec", script]).env("PATH", format!("{programs}:{}", std::env::var("PATH").unwrap()));
        succeeds(shell.current_dir(&self.folder).envs(self.places()))
    }

    /// Saves a file in `demo`, even one that then shares its name with a folder, as S3 may.
    pub fn save_by_any_name(&self, path: &str, text: &str) {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let mut options = keel::Options::default();
            options.profile = Some(self.profile.folder().into());
            let names = path.match_indices('/').map(|(slash, _)| &path[..slash]).chain([path]);
            let pairs = Vec::from_iter(names.flat_map(|name| [name.into(), format!("{name}/")]));
            let keel = keel::Keel::open_with(options).await.unwrap().keeping_pairs(&pairs);
            let project = keel.project("demo").await.unwrap();
            project.write(path, text.to_owned(), keel::Condition::Always).await.unwrap();
        });
    }

    /// Each profile is in an account of its own.
    fn places(&self) -> [(&str, std::path::PathBuf); 2] {
        [
            (HOME_VARIABLE, self.profile.folder().into()),
            ("XDG_STATE_HOME", self.profile.folder().join("state")),
        ]
    }

    pub fn json(&self, line: &str, field: &str) -> Vec<Value> {
        let field = |line| serde_json::from_str::<Value>(line).unwrap()[field].take();
        self.run(&format!("{line} --json")).lines().map(field).collect()
    }

    pub fn path(&self, name: &str) -> std::path::PathBuf {
        self.folder.path().join(name)
    }

    pub fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        let path = self.path(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }

    pub fn read(&self, name: impl AsRef<Path>) -> Option<Vec<u8>> {
        fs::read(self.folder.path().join(name)).ok()
    }
}

#[test]
fn a_folder_goes_up_and_comes_down_within_its_bounds() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let large: Vec<u8> = (0..100_000u32).flat_map(|index| Hash::of("noise", &index).0).collect();
    let files = [("empty", &[][..]), ("deep/er/small", b"small"), ("deep/large", &large)];
    files.iter().for_each(|(name, bytes)| shell.write(&format!("tree/{name}"), bytes));
    shell.fails("cp tree keel://demo/", 2, "use -r");
    shell.run("cp -r tree keel://demo/t");
    assert_eq!(shell.run("ls keel://demo/t"), "t/deep/\nt/empty\n");
    assert_eq!(shell.json("ls -r keel://demo/t/", "size"), [5, large.len(), 0]);

    shell.run("cp --yes keel://demo/hello.txt keel://demo/t/../escaped");
    shell.fails("cp -r --keep-going keel://demo/t copy", 1, "not safe as a local path");
    assert_eq!(shell.read("escaped"), None);
    assert!(
        files.iter().all(|(name, bytes)| shell.read(Path::new("copy").join(name)).as_deref() == Some(bytes))
    );
    assert_eq!(shell.run("rm -r keel://demo/t"), "deleted 4 of 4 files\n");
}

#[test]
fn a_guest_may_do_just_what_the_owner_allows() {
    let cluster = Cluster::start();
    let (owner, guest) = (Shell::new(&cluster), Shell::stranger(&cluster));
    owner.run("project create corals --home tokyo --faults 1");
    owner.fails("project create corals", 4, "another project");
    assert!(guest.json("project ls", "name").is_empty());
    guest.fails("project create mine", 6, "enrolled");
    owner.run("cp keel://demo/hello.txt keel://corals/a");

    let key = guest.profile.key().public();
    assert_eq!(guest.json("whoami", "key"), [key.to_string()]);
    guest.fails("cat keel://corals/a", 6, "may not read");
    owner.run(&format!("share corals {key}"));
    guest.run("cp keel://corals/a .");
    guest.fails("cp a keel://corals/b", 6, "lack the right");
    owner.run(&format!("share corals {key} --right write"));
    guest.run("cp a keel://corals/b");
    guest.fails(&format!("share corals {key} --right owner"), 6, "lack the right");
    owner.run(&format!("unshare corals {key}"));
    guest.fails("ls keel://corals", 6, "may not read");
}

/// Gives the profile's record of this name another number, as if a recovery of the catalog had dropped that version.
fn renumber_remembered_name(shell: &Shell, name: &str, from: u64, to: u64) {
    let mut files =
        std::fs::read_dir(shell.profile.folder().join("seen")).unwrap().map(|it| it.unwrap().path());
    let file = files.find(|file| file.to_string_lossy().contains("/memory-")).unwrap();
    let path = keel_proof::catalog::project_key(name).path;
    let text = std::fs::read_to_string(&file).unwrap();
    let (title, body) = text.split_once('\n').unwrap();
    let entry = |number: u64| hex::encode([path.as_bytes(), &number.to_le_bytes()].concat());
    let body = body.replace('\n', "");
    assert!(body.contains(&entry(from)));
    let bytes = hex::decode(body.replace(&entry(from), &entry(to))).unwrap();
    let (memory, old_checksum) = bytes.split_last_chunk::<8>().unwrap();
    let checksum = hex::encode(&keel_proof::Hash::of_bytes(memory).0[..old_checksum.len()]);
    std::fs::write(file, format!("{title}\n{}{checksum}\n", hex::encode(memory))).unwrap();
}

#[test]
fn a_removal_that_the_catalog_lost_hides_no_later_project() {
    let cluster = Cluster::start();
    let (owner, guest) = (Shell::new(&cluster), Shell::stranger(&cluster));
    for (name, lost) in [("reef", 3), ("atoll", 9)] {
        owner.script(&format!("keel project create {name}; keel project rm {name}"));
        assert_eq!(guest.command(&format!("ls keel://{name}")).output().unwrap().status.code(), Some(3));
        renumber_remembered_name(&guest, name, 2, lost);
        owner.script(&format!("keel project create {name}; echo saved | keel cp - keel://{name}/a"));
        owner.run(&format!("share {name} {}", guest.profile.key().public()));
        for _ in 0..2 {
            assert_eq!(guest.run(&format!("cat keel://{name}/a")), "saved\n");
        }
    }
}

/// A recovery under the first rules used numbers again, so a dropped record may have a higher one than the latest.
#[test]
fn a_lost_project_in_an_earlier_memory_hides_no_later_project() {
    let cluster = Cluster::start();
    let (owner, guest) = (Shell::new(&cluster), Shell::stranger(&cluster));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let look_up = |shell: &Shell| {
        runtime.block_on(async {
            let user = shell.profile.connect().unwrap();
            user.client().look_up_project("reef", keel_client::Recency::Fresh).await.unwrap().unwrap().id
        })
    };
    owner.run("project create reef");
    owner.run(&format!("share reef {}", guest.profile.key().public()));
    guest.run("ls keel://reef");
    renumber_remembered_name(&guest, "reef", 1, 3);
    owner.script("keel project rm reef; keel project create reef");
    assert_eq!(look_up(&guest), look_up(&owner), "the lost project hid the new one");
}
