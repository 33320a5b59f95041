//! A forged state, under servers with none of the lab's hooks. They run in this process, so it has no other test.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use keel::{Condition, Keel, Options, Project};
use keel_admin::Operator;
use keel_admin::status::{Severity, Status};
use keel_client::Profile;
use keel_proof::{Ledger, SiteId};
use keel_server::{Folder, Hooks, Server};

const SITES: &str = "sites = { a = {}, b = {}, c = {}, d = {} }
    round_trip_ms = { a = { b = 2, c = 2, d = 2 }, b = { c = 2, d = 2 }, c = { d = 2 } }";

/// Only a test that has failed waits this long.
const PATIENCE: Duration = Duration::from_secs(180);

fn lab(folder: &Path, words: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_keel-lab"));
    command.current_dir(folder).env("KEEL_HOME", folder.join("run/profile")).args(words.split(' '));
    command
}

/// Returns whether the command succeeded, and all that it printed.
fn outcome(command: &mut Command) -> (bool, String) {
    let output = command.output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

fn load(folder: &Path, operation: &str) {
    let words = format!("aged load {operation} demo --files 3000 --rate 300 --seconds 2");
    let (succeeded, said) = outcome(&mut lab(folder, &words));
    assert!(succeeded && said.contains(" failed=0 ") && !said.contains("done=0 "), "{operation}: {said}");
}

async fn wait_until(holds: impl AsyncFn() -> bool) {
    let began = Instant::now();
    while !holds().await {
        assert!(began.elapsed() < PATIENCE, "the condition never came true");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

async fn open(folder: &Path) -> Keel {
    let mut options = Options::default();
    options.profile = Some(folder.join("run/profile"));
    Keel::open_with(options).await.unwrap()
}

async fn save_twice(project: &Project) {
    for bytes in ["one", "two"] {
        project.write("first", bytes, Condition::Always).await.unwrap();
    }
}

/// Leaves a stopped cluster that has what the forge needs, and returns its servers' folders.
async fn found(folder: &Path) -> Vec<PathBuf> {
    fs::write(folder.join("sites.toml"), SITES).unwrap();
    let mut up = lab(folder, "up --topology sites.toml --wan none --site a --out run");
    up.args(["--set", "cluster.secondaries_per_site=0", "--", "sh", "-c", "touch ready; cat"]);
    let mut up = up.stdin(Stdio::piped()).spawn().unwrap();
    wait_until(async || folder.join("ready").exists()).await;
    save_twice(&open(folder).await.project("demo").await.unwrap()).await;
    let servers = Vec::from_iter(folder.join("run/servers").read_dir().unwrap().map(|it| it.unwrap().path()));
    // The next checkpoint may have begun before the saves.
    let checkpoints = || fs::read(servers[0].join("data/checkpoints")).unwrap();
    for _ in 0..2 {
        let before = checkpoints();
        wait_until(async || checkpoints() != before).await;
    }
    assert!(up.wait().unwrap().success());
    servers
}

async fn status(folder: &Path) -> Status {
    let user = Profile::open(folder.join("run/profile")).unwrap().connect().unwrap();
    let operator = Operator::remote(user);
    Status::look(&operator, 100).await.0
}

async fn totals(project: &Project) -> [u64; 5] {
    let ledger: Ledger = project.ledgers().await.unwrap()[0].value;
    [ledger.files, ledger.live_bytes, ledger.old_versions, ledger.old_bytes, ledger.records.counted()]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forged_state_is_served_with_no_recovery_and_counts_as_a_loaded_one() {
    let temporary = tempfile::tempdir().unwrap();
    let folder = temporary.path();
    let servers = found(folder).await;
    let forge = |servers: &[PathBuf]| outcome(lab(folder, "aged forge --files 3000").args(servers));
    let (succeeded, said) = forge(&servers[1..]);
    assert!(!succeeded && said.contains("every member"), "{said}");
    let (succeeded, said) = forge(&servers);
    assert!(succeeded, "{said}");
    let (succeeded, said) = forge(&servers);
    assert!(!succeeded && said.contains("one file with two versions"), "{said}");

    for path in servers {
        std::thread::spawn(move || Server::start(&Folder::new(path), Hooks::default()).unwrap().wait());
    }
    wait_until(async || status(folder).await.verdict == Severity::Fine).await;
    load(folder, "read-past");

    let keel = open(folder).await;
    let forged = keel.project("demo").await.unwrap();
    assert_eq!(forged.walk("t").collect().await.unwrap().len(), 3000);
    let loaded = keel.create_project("loaded", SiteId(0)).await.unwrap();
    save_twice(&loaded).await;
    let (succeeded, said) = outcome(&mut lab(folder, "aged load fill loaded --files 3000"));
    assert!(succeeded, "{said}");
    assert_eq!(totals(&forged).await, totals(&loaded).await);
    assert!(totals(&forged).await[2] > 300, "the files have a past");

    load(folder, "save");
    load(folder, "read-past");
    wait_until(async || status(folder).await.verdict == Severity::Fine).await;
    // A recovery begins an epoch, and so does a member that gives up its key.
    assert!(status(folder).await.rings.iter().all(|ring| ring.epoch == 0));
}
