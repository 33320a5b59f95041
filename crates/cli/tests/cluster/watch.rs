//! `keel watch`, against real servers.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::mpsc;
use std::time::Duration;

use serde_json::Value;

use crate::harness::{Cluster, Process};
use crate::projects::Shell;

fn brief(line: &Value) -> String {
    format!("{} {} {}", line["event"].as_str().unwrap(), line["url"].as_str().unwrap(), line["version"])
}

#[test]
fn a_watcher_misses_nothing_across_a_split_a_crash_of_every_server_and_its_own_kill() {
    let mut cluster = Cluster::start();
    std::fs::write(cluster.folder().join("source"), "text").unwrap();
    let run = |cluster: &Cluster, line: &str| {
        crate::harness::succeeds(&mut cluster.keel(&Vec::from_iter(line.split(' '))))
    };
    run(&cluster, "cp source keel://demo/dir/old");
    let mut watcher = Process(
        cluster.keel(&["watch", "keel://demo/dir", "--json"]).stdout(Stdio::piped()).spawn().unwrap(),
    );
    let (output, (sender, lines)) = (BufReader::new(watcher.0.stdout.take().unwrap()), mpsc::channel());
    std::thread::spawn(move || output.lines().map_while(Result::ok).for_each(|line| _ = sender.send(line)));
    let next =
        || serde_json::from_str::<Value>(&lines.recv_timeout(Duration::from_secs(120)).unwrap()).unwrap();
    let changes = |count| {
        let mut changes = Vec::from_iter(
            std::iter::repeat_with(next)
                .filter(|line| line["url"].is_string())
                .take(count)
                .map(|line| brief(&line)),
        );
        changes.sort();
        changes
    };
    assert_eq!(next()["event"], "cursor");

    run(&cluster, "cp source keel://demo/dirty");
    run(&cluster, "mv keel://demo/dir/old keel://demo/dir/z");
    assert_eq!(changes(2), ["deleted keel://demo/dir/old 2", "saved keel://demo/dir/z 1"]);
    let before_the_split = next()["cursor"].as_str().unwrap().to_owned();
    run(&cluster, "admin split --at demo/dir/m --yes");
    run(&cluster, "cp source keel://demo/dir/z");
    cluster.crash_and_resume();
    ["a", "z"].iter().for_each(|name| _ = run(&cluster, &format!("cp source keel://demo/dir/{name}")));
    let since = ["saved keel://demo/dir/a 1", "saved keel://demo/dir/z 2", "saved keel://demo/dir/z 3"];
    assert_eq!(changes(3), since);
    drop(watcher);

    let once = |cursor: &str| {
        let said = run(&cluster, &format!("watch keel://demo/dir --json --once --since {cursor}"));
        let mut lines = Vec::from_iter(said.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
        let cursor = lines.pop().unwrap()["cursor"].as_str().unwrap().to_owned();
        (Vec::from_iter(lines.iter().map(brief)), cursor)
    };
    let (resumed, cursor) = once(&before_the_split);
    assert_eq!(resumed, since);
    assert_eq!(once(&cursor).0, [""; 0]);
    assert_eq!(once("start").0, [since[0], "deleted keel://demo/dir/old 2", since[2]]);
}

#[test]
fn a_private_project_is_watched_only_by_its_members() {
    let cluster = Cluster::start();
    let (owner, stranger) = (Shell::new(&cluster), Shell::stranger(&cluster));
    owner.script(
        "keel project create --private --no-recovery-key vault; printf secret | keel cp - keel://vault/a",
    );
    assert!(owner.run("watch keel://vault --since start --once --json").contains(r#""size":6,"#));
    stranger.fails("watch keel://vault --once", 6, "");
    owner.fails("watch keel://vault --once --since 00ff", 2, "the cursor is mistyped");
}
