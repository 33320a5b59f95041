//! What the pages in docs/run promise: installing, users, watching, growing and shrinking.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::process::Stdio;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Cluster, PATIENCE, Process, STATUS, eventually, fails, raise_file_limit, succeeds};
use crate::site_by_site::Installation;

const FILE: &str = "keel://notes/file";

/// Enrols `una`, who saves a file that is too large to travel in a batch.
fn save_as_a_new_user(cluster: &Installation) -> String {
    succeeds(&mut cluster.order(&["invite", "una"]));
    assert!(succeeds(&mut cluster.keel("una", &["login", "una.invite"])).contains("enrolled as una"));
    let text = "words ".repeat(50_000);
    fs::write(cluster.path("file"), &text).unwrap();
    succeeds(&mut cluster.keel("una", &["project", "create", "notes"]));
    succeeds(&mut cluster.keel("una", &["cp", "file", FILE]));
    text
}

#[test]
fn a_layout_that_cannot_keep_the_promises_is_refused_with_the_reason() {
    let cluster = Installation::prepared();
    let sound = cluster.file();
    let host = sound.split("address = \"").nth(1).unwrap().split(':').next().unwrap();
    for (from, to, reason) in [
        ("site = \"d\"", "site = \"c\"", "one fire would be two faults"),
        ("threshold = 2", "threshold = 4", "does not fit 3 administrators"),
        ("b = { a = 100 }", "b = {}", "no round trip is given between a and b"),
        (host, "one.example.org", "on one machine"),
        (":7403", ":7401", "have one address"),
        ("primary:", "", "`keel admin prepare` printed"),
        ("config.metrics", "config.metrix", "unknown field"),
    ] {
        fs::write(cluster.path("bad.toml"), sound.replace(from, to)).unwrap();
        fails(&mut cluster.admin(&["init", "bad.toml"]), 1, reason);
    }
    succeeds(&mut cluster.admin(&["init", "cluster.toml"]));
    fails(&mut cluster.admin(&["init", "cluster.toml"]), 1, "would make another cluster");
    let unit = fs::read_to_string(cluster.path("keel-servers/a-1/keel.service")).unwrap();
    assert!(unit.contains("keel serve /var/lib/keel"), "{unit}");
}

#[test]
fn users_and_administrators_come_and_go() {
    let mut cluster = Installation::running();
    let text = save_as_a_new_user(&cluster);
    assert_eq!(succeeds(&mut cluster.keel("una", &["cat", FILE])), text);
    fails(&mut cluster.keel("thief", &["login", "una.invite"]), 4, "used or has expired");

    // Bo and Cy make way for Di, whose own signature is needed too.
    let successors = [cluster.key_of("ann"), cluster.key_of("di")];
    succeeds(&mut cluster.keel("di", &["login", "keel-servers/founding.keel", "--site", "b"]));
    cluster.order_signed_by(&["cy", "di"], &["rotate", "--threshold", "2", &successors[0], &successors[1]]);
    // The status would warn if the retired keys still had authority in any ring.
    cluster.await_all_well();
    cluster.order_signed_by(&["bo", "di"], &["revoke", "una"]);
    fails(&mut cluster.keel("una", &["cat", FILE]), 6, "may not read");
    fails(&mut cluster.keel("una", &["cp", "cluster.toml", FILE]), 6, "lack the right");

    // A proven order now carries the rotation.
    cluster.prepare("a-2", &[]);
    let file = cluster.file().replace(&format!("{:?}, ", cluster.key_of("bo")), "");
    fs::write(cluster.path("cluster.toml"), file.replace(&cluster.key_of("cy"), &successors[1])).unwrap();
    succeeds(&mut cluster.admin(&["add", "cluster.toml", "--key", "di/user.key"]));
    cluster.install("a-2");
    cluster.await_all_well();
    cluster.order_signed_by(&["di"], &["drain", "a-1"]);
}

#[test]
fn a_user_can_work_from_a_site_that_joined_after_the_login() {
    let mut cluster = Installation::running();
    let text = save_as_a_new_user(&cluster);
    cluster.sites.push("e");
    cluster.prepare("e-1", &[]);
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    cluster.install("e-1");
    cluster.await_all_well();
    assert_eq!(succeeds(&mut cluster.keel("una", &["--site", "e", "cat", FILE])), text);
    assert!(
        succeeds(&mut cluster.keel("una", &["--site", "e", "--json", "whoami"])).contains(r#""site":"e""#)
    );
    fails(&mut cluster.keel("una", &["--site", "f", "cat", FILE]), 2, "no site is named");
}

#[test]
fn a_cluster_grows_and_shrinks_until_no_founder_is_left() {
    let mut cluster = Installation::running();
    let text = save_as_a_new_user(&cluster);
    let newcomers = ["a-2", "b-2", "c-2", "e-1", "e-cache"];
    cluster.sites.push("e");
    newcomers
        .iter()
        .for_each(|name| cluster.prepare(name, if name.ends_with("cache") { &["--secondary"] } else { &[] }));
    assert!(succeeds(&mut cluster.order(&["add", "cluster.toml"])).contains("with [e-1, "));
    newcomers.iter().for_each(|name| cluster.install(name));
    cluster.await_all_well();
    assert!(succeeds(&mut cluster.order(&["rebalance"])).contains("-> a-2"));
    assert!(succeeds(&mut cluster.order(&["rebalance"])).contains("No seat has to move"));

    let founders = ["a-1", "b-1", "c-1", "d"];
    fails(&mut cluster.order(&["remove", "d"]), 1, "still has");
    succeeds(&mut cluster.order(&[&["drain"], &founders[..]].concat()));
    let log = cluster.path("d-1/log");
    eventually("a leaver lets go", || fs::read_to_string(&log).unwrap().contains("erased_key_on_retiring"));
    succeeds(&mut cluster.order(&[&["remove"], &founders[..]].concat()));
    ["a-1", "b-1", "c-1", "d-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));

    // The rest find each other after a power cut, and an invitation leads to them.
    newcomers.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    newcomers.iter().for_each(|name| cluster.start(name));
    cluster.await_all_well();
    succeeds(&mut cluster.order(&["invite", "vic", "--site", "e"]));
    succeeds(&mut cluster.keel("vic", &["login", "vic.invite"]));
    succeeds(&mut cluster.keel("vic", &["project", "create", "at-the-new-site"]));

    // Una was away for all of this, and knows none of the remaining servers.
    succeeds(&mut cluster.keel("una", &["login", "keel-servers/e-1/founding.keel", "--site", "a"]));
    assert_eq!(succeeds(&mut cluster.keel("una", &["cat", FILE])), text);
}

/// A cluster in which `a-1` is drained and answers, and a ring still needs its copy. Each way to let it go is refused.
fn with_a_needed_leaver() -> Installation {
    let mut cluster = Installation::running();
    save_as_a_new_user(&cluster);
    cluster.prepare("a-2", &[]);
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    cluster.install("a-2");
    cluster.await_all_well();
    assert!(succeeds(&mut cluster.order(&["drain", "a-1"])).contains("needs the copies on a-1"));

    // The members now lack the file, and the leaver is not there to give it to them.
    let members = ["a-2", "b-1", "c-1", "d-1"];
    members.iter().chain(&["a-1"]).for_each(|name| _ = cluster.stop(name, Signal::KILL));
    for name in members {
        fs::remove_dir_all(cluster.path(&format!("{name}/data/packs"))).unwrap();
        cluster.start(name);
    }
    eventually("the cluster saves", || {
        cluster.keel("una", &["cp", "cluster.toml", "keel://notes/other"]).output().unwrap().status.success()
    });
    let mut again = cluster.order(&["drain", "a-1"]).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(again.stderr.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().contains("waiting until enough members")), "`drain` did not wait");
    again.kill().and_then(|()| again.wait()).unwrap();
    fails(&mut cluster.admin(&["remove", "a-1"]), 1, "still needs the copy on a-1");

    // The leaver is back, and cannot give the file either. But it answers, so its disk is not gone.
    // One member is away and has not denied the bytes, so they do not count as lost (rule M7).
    cluster.stop("d-1", Signal::KILL);
    fs::remove_dir_all(cluster.path("a-1/data")).unwrap();
    cluster.start("a-1");
    eventually("the leaver answers", || {
        let said = cluster.keel("una", &STATUS).output().unwrap().stdout;
        String::from_utf8_lossy(&said).contains("2 of 2")
    });
    fails(&mut cluster.order(&["remove", "a-1", "--lost"]), 1, "still answers");
    cluster
}

#[test]
fn a_stolen_server_is_removed_though_it_answers_and_its_copy_is_needed() {
    let cluster = with_a_needed_leaver();
    fails(&mut cluster.order(&["remove", "b-1", "--lost", "--stolen"]), 1, "b-1 still has");
    assert!(succeeds(&mut cluster.order(&["remove", "a-1", "--lost", "--stolen"])).contains("Removed"));
}

#[test]
fn a_drained_server_is_not_let_go_while_a_ring_needs_its_copy() {
    let mut cluster = with_a_needed_leaver();
    cluster.stop("a-1", Signal::KILL);
    assert!(!succeeds(&mut cluster.order(&["remove", "a-1", "--lost"])).contains("wipe"));
}

#[test]
fn m7_a_leaver_goes_once_everyone_has_denied_the_bytes_but_its_disk_is_not_to_be_wiped() {
    let mut cluster = with_a_needed_leaver();
    cluster.start("d-1");
    succeeds(&mut cluster.order(&["drain", "a-1"]));
    let said = succeeds(&mut cluster.order(&["remove", "a-1"]));
    assert!(said.contains("Removed") && !said.contains("wipe their disks"), "{said}");
}

/// If each idle connection kept its place for its whole life, the request would wait for ten minutes.
#[test]
fn idle_connections_do_not_block_the_health_page() {
    raise_file_limit();
    let cluster = Installation::running();
    let _idle = Vec::from_iter((0..1000).map(|_| cluster.connect_to_pages("a-1")));
    let (mut probe, mut answer) = (cluster.connect_to_pages("a-1"), String::new());
    probe.set_read_timeout(Some(PATIENCE)).unwrap();
    probe.write_all(b"GET /health HTTP/1.1\r\nhost: keel\r\n\r\n").unwrap();
    probe.read_to_string(&mut answer).expect("the page comes");
    assert!(answer.starts_with("HTTP/1.1 "), "{answer}");
}

#[test]
fn a_site_may_stop_only_while_the_others_make_a_quorum() {
    let mut cluster = Installation::running();
    let ask = |cluster: &Installation, names: &[&str]| {
        cluster.keel("ann", &[&["admin", "ok-to-stop"], names].concat())
    };
    eventually("all vote", || {
        ["a", "b"].iter().all(|site| ask(&cluster, &[site]).output().unwrap().status.success())
    });
    let answer =
        |cluster: &Installation, names: &[&str]| ask(cluster, names).output().unwrap().status.code().unwrap();
    assert_eq!([answer(&cluster, &["a", "b-1"]), answer(&cluster, &["nowhere"])], [8, 2]);
    cluster.stop("a-1", Signal::KILL);
    assert_eq!([answer(&cluster, &["b"]), answer(&cluster, &["a"])], [8, 0]);
    save_as_a_new_user(&cluster);
}

#[test]
fn no_server_may_stop_while_it_is_unknown_who_a_rings_members_are() {
    let cluster = Cluster::start();
    let ask =
        || cluster.keel(&["admin", "ok-to-stop", "--timeout", "3s", "hamburg-secondary"]).output().unwrap();
    eventually("a server with no seat may stop", || ask().status.success());
    cluster.kill_all();
    assert_eq!(ask().status.code(), Some(8));
}

#[test]
fn the_targets_for_prometheus_are_the_catalogs_servers() {
    let cluster = Installation::running();
    let targets = |more: &[&str]| {
        let text = succeeds(&mut cluster.keel("ann", &[&["admin", "targets"], more].concat()));
        serde_json::from_str::<Vec<serde_json::Value>>(&text).unwrap()
    };
    let names = Vec::from_iter(targets(&[]).into_iter().map(|target| target["labels"]["instance"].clone()));
    assert_eq!(names, ["a-1", "b-1", "c-1", "d-1"]);
    let [target] = &targets(&["b", "--port", "9"])[..] else { panic!("the site has one server") };
    assert_eq!(target["labels"], serde_json::json!({ "instance": "b-1", "site": "b", "role": "primary" }));
    let address: std::net::SocketAddr = target["targets"][0].as_str().unwrap().parse().unwrap();
    assert!(address.ip().is_loopback() && address.port() == 9);
}

/// Starts `keel status --metrics`, and returns its address.
pub fn export_status(cluster: &Installation) -> (crate::harness::Process, String) {
    use std::io::BufRead;
    let mut command = cluster.keel("ann", &["status", "--metrics", "127.0.0.1:0"]);
    let mut exporter = crate::harness::Process(command.stderr(std::process::Stdio::piped()).spawn().unwrap());
    let mut said = std::io::BufReader::new(exporter.0.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
    let url = said.find_map(|line| Some(line.split_once("http://")?.1.to_owned())).unwrap();
    (exporter, url.trim_end_matches("/metrics").to_owned())
}

pub fn scrape(address: &str) -> String {
    use std::io::Write;
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    write!(stream, "GET /metrics HTTP/1.1\r\nhost: keel\r\nconnection: close\r\n\r\n").unwrap();
    std::io::read_to_string(stream).unwrap()
}

#[test]
fn status_health_and_metrics_follow_a_restart_and_an_outage() {
    let mut cluster = Installation::running();
    eventually("it is healthy", || cluster.get("a-1", "/health").starts_with("HTTP/1.1 200"));
    let (_exporter, verified) = export_status(&cluster);
    eventually("the status has looked", || {
        scrape(&verified).contains("keel_status_ring_saving{ring=\"1\"} 1")
    });
    let metrics = cluster.get("a-1", "/metrics") + &scrape(&verified);
    let alerts = concat!(
        include_str!("../../../../deploy/alerts.yml"),
        include_str!("../../../../deploy/dashboard.json")
    )
    .split(|it: char| it != '_' && !it.is_alphanumeric());
    for name in alerts
        .filter(|word| word.starts_with("keel_"))
        .map(|name| name.trim_end_matches("_bucket").trim_end_matches("_count"))
    {
        assert!(metrics.contains(&format!("# TYPE {name} ")), "an alert needs {name}");
    }
    let version = env!("CARGO_PKG_VERSION");
    assert!(metrics.contains(&format!("keel_build_info{{version=\"{version}\"")), "{metrics}");
    let status = cluster.keel("ann", &["status", "--json"]).output().unwrap().stdout;
    let status: serde_json::Value = serde_json::from_slice(&status).unwrap();
    assert_eq!(status["servers"][0]["claimed"]["version"], version);
    assert!(metrics.contains("keel_ring_voting{ring=\"1\"} 1"), "{metrics}");
    assert!(metrics.contains("keel_events_total{what=\"chunk_damaged\"} 0"), "{metrics}");

    save_as_a_new_user(&cluster);
    let metrics = ["a-1", "b-1", "c-1", "d-1"].map(|name| cluster.get(name, "/metrics")).concat();
    for count in ["keel_request_seconds_count{kind=\"save\"} ", "keel_log_sync_seconds_count "] {
        let mut counts = metrics.lines().filter_map(|line| line.strip_prefix(count));
        assert!(counts.any(|count| count != "0"), "no server has a {count}in {metrics}");
    }

    // Only a leader resigns, and on a crowded machine a-1 may have been replaced for a while. It leads every fourth view.
    eventually("a-1 leads", || {
        let metrics = cluster.get("a-1", "/metrics");
        let view = metrics.lines().find_map(|line| line.strip_prefix("keel_ring_view{ring=\"1\"} "));
        view.is_some_and(|view| view.parse::<u64>().unwrap() % 4 == 0)
    });
    assert!(cluster.stop("a-1", Signal::TERM));
    let log = fs::read_to_string(cluster.path("a-1/log")).unwrap();
    let said: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(said.iter().any(|line| line["event"] == "resigned" && line["ring"] == "1"), "{log}");
    cluster.await_status(8, "a-1 is not listening");
    eventually("the ring has no spare", || {
        scrape(&verified).contains("keel_status_ring_spare{ring=\"1\"} 0")
    });
    assert!(scrape(&verified).contains("keel_status_ring_saving{ring=\"1\"} 1"));
    let doctor = cluster.keel("nobody", &["doctor", "b-1"]).output().unwrap();
    let said = String::from_utf8_lossy(&doctor.stdout);
    assert!(
        doctor.status.code() == Some(8) && said.contains("is not listening") && said.contains("sync "),
        "{said}"
    );

    cluster.stop("b-1", Signal::KILL);
    // The last header is only a moment old, and the very first status must not take that for saving.
    let status = cluster.keel("ann", &["status", "--json"]).output().unwrap();
    let status: Value = serde_json::from_slice(&status.stdout).unwrap();
    cluster.await_status(5, "NOT SAVING");
    eventually("it would page", || scrape(&verified).contains("keel_status_ring_saving{ring=\"1\"} 0"));
    assert!(cluster.get("c-1", "/health").starts_with("HTTP/1.1 503"));
    assert_eq!(
        (&status["verdict"], &status["rings"][1]["claimed"]["spare"]),
        (&"stopped".into(), &(-1).into())
    );

    ["a-1", "b-1"].iter().for_each(|name| cluster.start(name));
    cluster.await_all_well();
}

#[test]
fn add_and_recover_report_no_success_for_what_they_did_not_do() {
    let cluster = Installation::running();
    let without_cy = cluster.file().replace(&cluster.key_of("cy"), &cluster.key_of("di"));
    for file in [without_cy, cluster.file().replace("threshold = 2", "threshold = 3")] {
        fs::write(cluster.path("new.toml"), file).unwrap();
        fails(&mut cluster.order(&["add", "new.toml"]), 2, "Only `keel admin rotate` changes them");
    }
    fails(&mut cluster.order(&["recover", "--ring", "1,99"]), 2, "knows of a ring 99");
}

#[test]
fn after_a_power_cut_that_leaves_no_quorum_the_alert_has_its_figure_and_orders_exit_as_unavailable() {
    let mut cluster = Installation::running();
    save_as_a_new_user(&cluster);
    ["a-1", "b-1", "c-1", "d-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    ["a-1", "b-1"].iter().for_each(|name| cluster.start(name));
    eventually("a server shows how old the catalog's newest header is", || {
        let metrics = ["a-1", "b-1"].map(|name| cluster.get(name, "/metrics")).concat();
        metrics.contains("keel_ring_head_age_seconds{ring=\"0\"}")
    });
    fails(&mut cluster.order(&["--timeout", "3", "balance", "set"]), 5, "");
    fails(&mut cluster.order(&["recover", "--ring", "1"]), 5, "still have no quorum");
}

#[test]
fn files_of_another_format_are_refused_by_name() {
    let cluster = Installation::prepared();
    succeeds(&mut cluster.admin(&["init", "cluster.toml"]));
    let directory_file = fs::read_to_string(cluster.path("keel-servers/a-1/founding.keel")).unwrap();
    fs::write(cluster.path("a-1/server.toml"), "").unwrap();
    for (text, reason) in [
        (
            directory_file.replace("keel cluster 5", "keel cluster 6"),
            "in format 6, which this version of Keel cannot read (it writes format 5)",
        ),
        (directory_file[..directory_file.len() - 9].to_owned(), "damaged or cut short"),
    ] {
        fs::write(cluster.path("a-1/founding.keel"), text).unwrap();
        fails(&mut cluster.keel("nobody", &["serve", "a-1"]), 1, reason);
    }
    fs::write(cluster.path("a-1/founding.keel"), directory_file).unwrap();
    fs::rename(cluster.path("a-1/data/format-11"), cluster.path("a-1/data/format-99")).unwrap();
    fails(&mut cluster.keel("nobody", &["serve", "a-1"]), 1, "its data is in format 99");
}

/// Site b burns down, and c-1 dies. That leaves two sites, and a catalog that cannot list the new machines.
#[test]
fn a_cluster_of_four_sites_is_recovered_onto_new_servers() {
    let mut cluster = Installation::running();
    succeeds(&mut cluster.order(&["invite", "una"]));
    succeeds(&mut cluster.keel("una", &["login", "una.invite"]));
    succeeds(&mut cluster.keel("una", &["project", "create", "p"]));
    fs::write(cluster.path("precious"), "precious").unwrap();
    succeeds(&mut cluster.keel("una", &["cp", "precious", "keel://p/f"]));
    ["b-1", "c-1"].into_iter().for_each(|lost| _ = cluster.stop(lost, Signal::KILL));

    cluster.sites.push("e");
    ["b-2", "e-1"].into_iter().for_each(|new| cluster.prepare(new, &[]));
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    ["b-2", "e-1"].into_iter().for_each(|new| cluster.install(new));
    // A survivor remembers the new servers, though the catalog does not list them.
    cluster.stop("d-1", Signal::KILL);
    cluster.start("d-1");
    for server in ["b-2", "e-1", "d-1"] {
        eventually("it listens", || !cluster.get(server, "/health").is_empty());
    }
    succeeds(&mut cluster.order(&["recover", "--lost", "b-1,c-1"]));

    // The user has heard of the new servers from nobody but the catalog.
    succeeds(&mut cluster.keel("una", &["cp", "precious", "keel://p/g"]));
    cluster.stop("a-1", Signal::KILL);
    succeeds(&mut cluster.keel("una", &["cp", "precious", "keel://p/h"]));
    assert_eq!(succeeds(&mut cluster.keel("una", &["cat", "keel://p/f"])), "precious");
}

fn add_spares(cluster: &mut Installation) {
    let spares = ["b-2", "c-2", "d-2"];
    spares.into_iter().for_each(|spare| cluster.prepare(spare, &[]));
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    spares.into_iter().for_each(|spare| cluster.install(spare));
    for spare in spares {
        eventually("it is healthy", || cluster.get(spare, "/health").contains("200 OK"));
    }
}

/// Starts `a-1` with the `founding.keel` that it was installed with, once the other members are lost.
fn recover_from_a_survivor_with_its_first_file(mut cluster: Installation, patience: Duration) {
    ["b-1", "c-1", "d-1"].into_iter().for_each(|lost| _ = cluster.stop(lost, Signal::KILL));
    cluster.install("a-1");
    eventually("it listens", || !cluster.get("a-1", "/health").is_empty());
    let mut recover = Process(cluster.order(&["recover", "--lost", "b-1,c-1,d-1"]).spawn().unwrap());
    let start = Instant::now();
    while recover.0.try_wait().unwrap().is_none() && start.elapsed() < patience {
        std::thread::sleep(Duration::from_millis(100));
    }
    assert!(recover.0.try_wait().unwrap().is_some_and(|it| it.success()), "the recovery did not finish");
}

#[test]
fn a_survivor_with_an_old_file_learns_of_the_spares_from_its_copy_of_the_catalog() {
    let mut cluster = Installation::running();
    add_spares(&mut cluster);
    let folder = keel_server::Folder::new(cluster.path("a-1"));
    eventually("it has heard of them", || folder.directory().unwrap().servers.len() == 7);
    save_as_a_new_user(&cluster);
    cluster.await_all_well();
    cluster.stop("a-1", Signal::TERM);
    recover_from_a_survivor_with_its_first_file(cluster, PATIENCE);
}

#[test]
fn a_survivor_that_was_down_while_the_spares_were_added_is_recovered_onto_them() {
    let mut cluster = Installation::running();
    save_as_a_new_user(&cluster);
    cluster.stop("a-1", Signal::TERM);
    add_spares(&mut cluster);
    recover_from_a_survivor_with_its_first_file(cluster, Duration::from_secs(30));
}

#[test]
fn the_catalog_grows_to_the_size_of_the_largest_ring() {
    let mut cluster = Installation::running();
    cluster.sites.extend(["e", "f", "g"]);
    let new = ["e-1", "f-1", "g-1"];
    new.into_iter().for_each(|server| cluster.prepare(server, &[]));
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    new.into_iter().for_each(|server| cluster.install(server));
    for server in new {
        eventually("it is healthy", || cluster.get(server, "/health").contains("200 OK"));
    }
    cluster.await_status(0, "survives fewer faults than the projects");
    succeeds(&mut cluster.order(&["invite", "una"]));
    succeeds(&mut cluster.keel("una", &["login", "una.invite"]));
    succeeds(&mut cluster.keel("una", &["project", "create", "p"]));
    succeeds(&mut cluster.keel("una", &["cp", "cluster.toml", "keel://p/f"]));
    cluster.await_status(8, "survives fewer faults than the projects");
    succeeds(&mut cluster.order(&["rebalance"]));
    cluster.await_all_well();
}

#[test]
fn e9_the_members_announce_an_epoch_that_no_command_caused() {
    let mut cluster = Installation::running();
    save_as_a_new_user(&cluster);
    cluster.stop("d-1", Signal::KILL);
    fs::remove_dir_all(cluster.path("d-1/data")).unwrap();
    cluster.start("d-1");
    let folder = keel_server::Folder::new(cluster.path("a-1"));
    eventually("the catalog lists each ring's new key", || {
        let directory = folder.directory().unwrap();
        directory.announcements.len() == directory.rings.len() - 1
    });
}

#[test]
fn a_site_that_restarts_without_a_quorum_serves_its_newest_state_and_tells_the_age() {
    let mut cluster = Installation::running();
    let text = save_as_a_new_user(&cluster);
    assert!(succeeds(&mut cluster.keel("una", &["stat", "--newest", FILE])).contains("fresh"));
    cluster.await_all_well();
    // Her site must have logged all that she has seen. A certificate is written with the member's next vote.
    let height = || {
        let metrics = cluster.get("a-1", "/metrics");
        let line = metrics.lines().find_map(|line| line.strip_prefix("keel_ring_height{ring=\"1\"} "));
        line.expect("it serves her ring").parse::<u64>().unwrap()
    };
    let seen = height();
    eventually("her site has gone past what she has seen", || height() >= seen + 3);
    ["b-1", "c-1", "d-1", "a-1"].into_iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    cluster.start("a-1");
    let output = cluster.keel("una", &["cat", "--newest", "--timeout", "60", FILE]).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.stdout == text.as_bytes() && said.contains("the newest state that could be proved is"),
        "{said}"
    );
    let refusal = cluster.keel("una", &["cat", "--timeout", "5", FILE]).output().unwrap();
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("the ring has no quorum"), "{refusal:?}");
}

/// A try passes by luck if the member votes again before it is killed.
#[test]
fn r98_a_site_that_crashes_just_after_a_save_still_serves_that_user_without_a_quorum() {
    for _ in 0..6 {
        let mut cluster = Installation::running();
        // Without this, the others could save the file before it is on the site's disk.
        cluster.stop("d-1", Signal::KILL);
        save_as_a_new_user(&cluster);
        ["a-1", "b-1", "c-1"].into_iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
        cluster.start("a-1");
        succeeds(&mut cluster.keel("una", &["cat", "--newest", "--timeout", "30", FILE]));
    }
}
