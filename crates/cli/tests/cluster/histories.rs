//! What each interface shows after a recovery that has dropped a save.

use std::fs;

use rustix::process::Signal;

use crate::harness::{eventually, fails, succeeds};
use crate::s3::{Gateway, element};
use crate::site_by_site::Installation;
use crate::web::browser;

/// Una's file `reef/a` has version 1. The recovery drops her version 2, and Ada's save takes its place.
fn with_a_dropped_save() -> Installation {
    let mut cluster = Installation::running();
    for person in ["una", "ada"] {
        succeeds(&mut cluster.order(&["invite", person]));
        succeeds(&mut cluster.keel(person, &["login", &format!("{person}.invite")]));
    }
    ["one", "two", "other"].iter().for_each(|text| fs::write(cluster.path(text), text).unwrap());
    let spares = ["b-2", "c-2", "d-2"];
    spares.iter().for_each(|name| cluster.prepare(name, &[]));
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    spares.iter().for_each(|name| cluster.install(name));
    for line in ["project create reef", "share reef ada --right own", "cp one keel://reef/a"] {
        run(&cluster, "una", line);
    }
    let una = Gateway::run(cluster.keel("una", &["s3", "--json", "--listen", "127.0.0.1:0"]));
    let enable = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    assert_eq!(una.status("PUT /reef?versioning=", &[], enable), 200);
    drop(una);
    cluster.await_all_well();
    cluster.stop("a-1", Signal::TERM);
    run(&cluster, "una", "cp two keel://reef/a");
    fs::write(cluster.path("watched"), run(&cluster, "una", "watch keel://reef --once")).unwrap();
    ["b-1", "c-1", "d-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    cluster.start("a-1");
    eventually("it listens", || !cluster.get("a-1", "/health").is_empty());
    succeeds(&mut cluster.order(&["recover", "--lost", "b-1,c-1,d-1"]));
    run(&cluster, "ada", "cp --if-version 1 other keel://reef/a");
    cluster
}

#[track_caller]
fn run(cluster: &Installation, person: &str, line: &str) -> String {
    succeeds(&mut cluster.keel(person, &Vec::from_iter(line.split(' '))))
}

#[test]
fn a_dropped_save_is_reported_until_it_is_accepted_and_its_number_names_nothing() {
    let cluster = with_a_dropped_save();
    let refused = |person, line: &str, code, why| {
        fails(&mut cluster.keel(person, &Vec::from_iter(line.split(' '))), code, why);
    };
    let stat: serde_json::Value =
        serde_json::from_str(&run(&cluster, "ada", "--json stat keel://reef/a")).unwrap();
    let number = stat["version"].as_u64().unwrap();
    assert!(number > 2 && number % 1_000_000_000 == 2, "{number}");

    // A gateway that runs meanwhile has the lost floor too, and must not bring it back.
    let gateway = Gateway::run(cluster.keel("una", &["s3", "--json", "--listen", "127.0.0.1:0"]));
    assert!(gateway.ask("GET /reef/a", &[], "").1.contains("accept-loss"));
    for line in ["cat keel://reef/a", "--max-stale 1h cat keel://reef/a", "ls keel://reef"] {
        refused("una", line, 7, "keel accept-loss");
    }
    assert!(run(&cluster, "una", "accept-loss").contains("reef"));
    assert_eq!(gateway.ask("GET /reef/a", &[], ""), (200, "other".into()));
    assert_eq!(run(&cluster, "una", "cat keel://reef/a"), "other");
    assert_eq!(run(&cluster, "una", "accept-loss"), "");

    refused("una", "cat --version 2 keel://reef/a", 3, "there is no version 2");
    refused("una", "cp --if-version 2 two keel://reef/a", 4, &number.to_string());
    run(&cluster, "una", &format!("cp --if-version {number} two keel://reef/a"));
    assert_eq!(run(&cluster, "una", &format!("cat --version {number} keel://reef/a")), "other");
    assert_eq!(run(&cluster, "una", "--json log keel://reef/a").lines().count(), 3);
    run(&cluster, "una", &format!("certificate export --version {number} keel://reef/a a.cert"));
    assert!(run(&cluster, "una", "certificate check a.cert").contains(&number.to_string()));

    assert_eq!(gateway.ask(&format!("GET /reef/a?versionId={number}"), &[], ""), (200, "other".into()));
    assert_eq!(gateway.status("GET /reef/a?versionId=2", &[], ""), 404);
    let (_, versions) = gateway.ask("GET /reef?versions=", &[], "");
    assert!(
        versions.contains(&format!("<VersionId>{number}<")) && versions.matches("<Version>").count() == 3
    );

    let ask = browser(cluster.keel("una", &["web", "--json", "--listen", "127.0.0.1:0"]));
    let content = "/projects/reef/content?path=a";
    assert_eq!(ask("GET", &format!("{content}&version={number}"), ""), (200, "other".into()));
    assert_eq!(ask("PUT", &format!("{content}&latest=3"), "web").0, 409);
    assert_eq!(ask("PUT", &format!("{content}&latest={}", number + 1), "web").0, 200);
}

#[test]
fn a_move_after_a_recovery_reports_each_files_whole_number() {
    let cluster = with_a_dropped_save();
    run(&cluster, "ada", "cp one keel://reef/from/new");
    run(&cluster, "ada", "cp one keel://reef/from/used");
    run(&cluster, "ada", "cp two keel://reef/to/used");
    run(&cluster, "ada", "rm keel://reef/to/used");
    let json = |line: &str| serde_json::from_str::<serde_json::Value>(line).unwrap();
    let moved = run(&cluster, "ada", "--json mv -r keel://reef/from keel://reef/to");
    assert_eq!(moved.lines().count(), 2, "{moved}");
    for told in moved.lines().map(json) {
        let stat = json(&run(&cluster, "ada", &format!("--json stat {}", told["url"].as_str().unwrap())));
        assert_eq!(told["version"], stat["version"]);
    }
}

#[test]
fn the_cursor_after_a_reset_is_before_the_files_that_follow_it() {
    let cluster = with_a_dropped_save();
    let watch = |cursor: &str| run(&cluster, "ada", &format!("watch keel://reef --once --since {cursor}"));
    let cursor = |said: &str| said.lines().find_map(|line| line.strip_prefix("cursor ")).unwrap().to_owned();
    let reset = watch(&cursor(&fs::read_to_string(cluster.path("watched")).unwrap()));
    assert!(reset.starts_with("reset"), "{reset}");
    let resumed = watch(&cursor(&reset));
    assert!(resumed.contains("keel://reef/a") && !resumed.starts_with("reset"), "{resumed}");
}

#[test]
fn an_upload_in_parts_goes_on_before_a_loss_is_accepted_and_hides_nothing() {
    let cluster = with_a_dropped_save();
    let gateway = Gateway::run(cluster.keel("una", &["s3", "--json", "--listen", "127.0.0.1:0"]));
    let upload = element(&gateway.ask("POST /reef/b?uploads=", &[], "").1, "UploadId").unwrap();
    assert_eq!(gateway.status(&format!("PUT /reef/b?partNumber=1&uploadId={upload}"), &[], "a"), 200);
    let parts = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber>\
        <ETag>0cc175b9c0f1b6a831c399e269772661</ETag></Part></CompleteMultipartUpload>";
    assert_eq!(gateway.status(&format!("POST /reef/b?uploadId={upload}"), &[], parts), 200);
    assert_eq!(run(&cluster, "ada", "cat keel://reef/b"), "a");
    assert!(gateway.ask("GET /reef/a", &[], "").1.contains("accept-loss"));
}
