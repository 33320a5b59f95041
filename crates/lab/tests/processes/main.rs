//! The lab's commands, with real server processes at four sites.

mod balancing;
mod bench;
mod floods;
mod memory;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::Stdio;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use bench::{Bench, children, is_alive, lines, signal, succeed, wait_until};
use keel_client::Profile;
use keel_proof::{Condition, Key};
use rustix::process::Signal;
use serde_json::Value;

const EVERY_OPERATION: &str = "traffic = [
    { op = 'save', per_s = 20, file_zipf = 0.9, at_home = 0.8, lost_reply = 0.3 },
    { op = 'create', per_s = 10 },
    { op = 'create', per_s = 2, users = 1, project_at = 'b', size = { median = 1200000 }, until_s = 2 },
    { op = 'save_if', per_s = 20, file_zipf = 2, lost_reply = 0.3 },
    { op = 'delete', per_s = 10 },
    { op = 'read', per_s = 50, recent = 0.3, own = 0.3 },
    { op = 'fresh_read', per_s = 20, recent = 0.5 },
    { op = 'read_range', per_s = 20, recent = 0.5, size = { median = 1000, sigma = 1 } },
    { op = 'read_version', per_s = 20 },
    { op = 'read_missing', per_s = 10 },
    { op = 'list', per_s = 10 },
]";

const SAVES_AND_READS: &str =
    "traffic = [{ op = 'save', per_s = 40, at_home = 0.5 }, { op = 'read', per_s = 80, recent = 0.5 }]";

fn count(history: &[Value], test: impl Fn(&Value) -> bool) -> usize {
    history.iter().filter(|line| test(line)).count()
}

fn saved(history: &[Value]) -> usize {
    count(history, |line| line["request"].is_string() && line["outcome"] == "ok")
}

fn audited(history: &[Value]) -> usize {
    count(history, |line| line["phase"] == "audit" && line["version"] == line["asked"])
}

#[test]
fn every_operation_is_recorded_and_audited_and_can_be_audited_again() {
    let bench = Bench::new(EVERY_OPERATION);
    succeed(&mut bench.run("run"));
    let history = bench.history("run");
    let answered = history.iter().filter(|line| line["outcome"] == "ok" || line["outcome"] == "absent");
    assert_eq!(answered.map(|line| line["op"].to_string()).collect::<BTreeSet<_>>().len(), 10);
    assert_eq!(count(&history, |line| line["phase"] == "preload" && line["end_us"].as_i64() < Some(0)), 120);
    assert!(count(&history, |line| line["due_us"].as_i64() > line["start_us"].as_i64()) > 0, "no lost reply");
    assert_eq!(audited(&history), saved(&history));

    let info = bench.info("run");
    assert_eq!(info.resources.len(), 9);
    assert!(!info.spread.is_empty() && !info.echoes.is_empty());
    assert!(info.echoes.iter().all(|echo| echo.round_trip_us >= 20_000));

    succeed(bench.lab().args(["audit", "run"]));
    assert_eq!(audited(&bench.history("run")), 2 * saved(&history));
}

#[test]
fn every_copy_of_small_and_large_content_is_counted() {
    for size in [4096, 300_000] {
        let stream = format!("{{ op = 'create', per_s = 10, from_s = 1, size = {{ median = {size} }} }}");
        let bench = Bench::new(&format!("traffic = [{stream}]"));
        succeed(&mut bench.run("run"));
        let copies = &bench.report("run")["copies"];
        assert!(copies["by_clients"].as_f64().unwrap() >= 1.0, "{copies}");
        // A certificate needs three members, and the fourth may still be waiting for its copy.
        assert!(copies["all"].as_f64().unwrap() >= 3.0, "{copies}");
    }
}

#[test]
fn a_closed_stream_has_no_more_open_than_it_may() {
    let bench = Bench::new("traffic = [{ op = 'create', per_s = 2000, users = 1, in_flight = 3 }]");
    succeed(&mut bench.run("run"));
    let history = bench.history("run");
    let span = |line: &Value| line["start_us"].as_i64().unwrap()..line["end_us"].as_i64().unwrap();
    let spans: Vec<_> = history.iter().filter(|line| line["stream"] == 0).map(span).collect();
    let open_at = |time| spans.iter().filter(|span| span.contains(&time)).count();
    assert_eq!(spans.iter().map(|span| open_at(span.start)).max(), Some(3));
}

#[test]
fn a_lab_with_several_threads_saves_once_for_each_job_of_each_user() {
    let bench = Bench::new(
        "users = 40\ntraffic = [
        { op = 'create', per_s = 60000, users = 10, project_at = 'a', at_home = 1, from_s = 1, until_s = 1.005 }]",
    );
    succeed(&mut bench.run("run"));
    let jobs = Vec::from_iter(bench.history("run").into_iter().filter(|line| line["stream"] == 0));
    let distinct = |key| BTreeSet::from_iter(jobs.iter().map(|line| line[key].to_string())).len();
    assert!(jobs.len() > 250 && jobs.iter().all(|line| line["outcome"] == "ok"));
    assert_eq!((distinct("path"), distinct("user")), (jobs.len(), 10));
}

#[test]
fn the_stages_show_a_slow_disk_and_a_slow_signer() {
    let bench = Bench::new(&format!("cluster.sync_ms = 10\ncluster.sign_ms = 30\n{SAVES_AND_READS}"));
    succeed(bench.run("run").arg("--stages"));
    let stages = &bench.report("run")["stages"];
    assert!(stages["followed"].as_u64() > stages["saves"].as_u64().map(|saves| saves / 2), "{stages}");
    for (stage, least) in [("syncs", 10.0), ("signing", 15.0)] {
        let share =
            stages["stages"].as_array().unwrap().iter().find(|share| share["stage"] == stage).unwrap();
        assert!(share["middle"].as_f64().unwrap() >= least, "{stages}");
    }
}

#[test]
fn servers_and_load_are_pinned_apart() {
    let bench = Bench::new(SAVES_AND_READS);
    let list = "for server in $(cat /proc/$PPID/task/*/children); do
            [ $server = $$ ] || grep -h Cpus_allowed_list /proc/$server/task/*/status
        done | sort -u > servers; grep -h Cpus_allowed_list /proc/$PPID/task/*/status | sort -u > load";
    succeed(bench.run("run").args(["--server-cores", "1", "--", "sh", "-c", list]));
    let allowed = rustix::thread::sched_getaffinity(None).unwrap();
    let cores = Vec::from_iter((0..rustix::thread::CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)));
    assert_eq!(lines(&bench.path("servers")), format!("Cpus_allowed_list:\t{}\n", cores[0]));
    let load = lines(&bench.path("load"));
    assert!(load.lines().count() == 1 && load.starts_with(&format!("Cpus_allowed_list:\t{}", cores[1])));
}

#[test]
fn builtin_links_carry_no_more_than_their_rate() {
    // Each save crosses the leader's link once inward and at least twice outward, at 24 ms each, and has three delays.
    let bench = Bench::new(
        "files = 0\nnetwork.primary_mbit_s = 20
        traffic = [{ op = 'create', per_s = 2, size = { median = 60000 } }]",
    );
    succeed(&mut bench.run("run"));
    let wait = &bench.report("run")["small_save_wait"]["all"];
    assert!(wait["p50"].as_f64().unwrap() >= 100.0, "{wait}");
}

#[test]
fn builtin_links_refuse_to_lose_packets_and_name_those_that_can() {
    let complaint = Bench::new("network.loss_percent = 0.1").run("run").output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&complaint).contains("use --wan packets"));
}

#[test]
fn a_run_over_real_packets_keeps_its_promises_and_says_what_each_link_lost() {
    let bench = Bench::new(&format!(
        "{SAVES_AND_READS}\nnetwork.primary_mbit_s = 100
        fault = [{{ at_s = 1, until_s = 2.5, do = 'degrade', target = {{ site = 'b' }}, loss_percent = 5 }}]"
    ));
    let output = bench.run("run").args(["--wan", "packets", "--", "true"]).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    if said.contains("`ip netns add") {
        return assert!(said.contains("--wan packets needs root"), "{said}");
    }
    // On a crowded machine the shaper runs late, and must then say so. The promises hold either way.
    assert!(output.status.success() || said.contains("void: the shaper fell behind"), "{said}");
    assert_eq!(bench.report("run")["promises_kept"], true);
    let info = bench.info("run");
    assert!(info.remarks.iter().any(|remark| remark.starts_with("the command ended")));
    let links = BTreeMap::from_iter(info.shaping.unwrap().links);
    assert!(links["from b"].lost > 0 && links["from a-p0"].packets > 0, "{links:?}");
}

#[test]
fn faults_are_carried_out_and_break_no_promise() {
    let bench = Bench::new(&format!(
        "{SAVES_AND_READS}
        fault = [
            {{ at_s = 0, do = 'lie', target = {{ role = 'secondary', site = 'a' }} }},
            {{ at_s = 0.5, until_s = 2, do = 'kill', target = {{ site = 'd' }} }},
            {{ at_s = 1, until_s = 2, do = 'pause', target = {{ role = 'secondary', site = 'b' }} }},
            {{ at_s = 1, do = 'wipe_disk', target = {{ role = 'primary', site = 'd' }} }},
        ]"
    ));
    succeed(&mut bench.run("run"));
    let info = bench.info("run");
    assert!(info.faults[0].acted > 0 && info.faults[0].caught > 0);
    assert_eq!(info.faults[1].servers, ["d-p0", "d-s0"]);
    assert!(info.remarks.iter().any(|remark| remark.starts_with("d-p0 was started again at 2.0 s")));
    let while_dead = |line: &Value| (500_000..2_000_000).contains(&line["due_us"].as_i64().unwrap());
    assert_eq!(
        count(&bench.history("run"), |line| line["site"] == "d"
            && line["stream"].is_u64()
            && while_dead(line)),
        0
    );
}

#[test]
fn more_than_f_colluders_fork_a_ring_and_the_checker_names_the_operations() {
    let hot_files =
        "traffic = [{ op = 'save', per_s = 60, file_zipf = 2 }, { op = 'read', per_s = 200, file_zipf = 2 }]";
    let fault = "fault = [{ at_s = 0, do = 'equivocate', target = { role = 'leader', count = 2 } }]";
    let output = Bench::new(&format!("{hot_files}\n{fault}")).run("run").output().unwrap();
    let verdict = String::from_utf8_lossy(&output.stdout);
    let conflicts = verdict.split_once("no conflicting versions").unwrap().1.trim_start();
    assert!(!output.status.success() && conflicts.starts_with("BROKEN"), "{verdict}");
    assert!(conflicts.lines().nth(2).unwrap().contains(".jsonl:"), "{verdict}");
}

#[test]
fn an_attack_that_never_acts_voids_the_run() {
    let fault = "fault = [{ at_s = 0, do = 'slow_leader', target = { role = 'secondary' } }]";
    let output = Bench::new(&format!("{SAVES_AND_READS}\n{fault}")).run("run").output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("void"));
}

#[test]
fn a_bad_workload_starts_nothing() {
    let bench = Bench::new("[cluster]\nsing_ms = 1");
    let complaint = bench.run("run").output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&complaint).starts_with("keel-lab: test.toml: cluster.sing_ms: unknown"));
    assert!(!bench.path("run").exists());
}

/// Stops the lab in the middle of its load, while one server is paused.
fn cut_short(how: Signal) -> Bench {
    let pause = "fault = [{ at_s = 0, do = 'pause', target = { role = 'secondary' } }]";
    let bench = Bench::new(&format!("duration_s = 600\n{SAVES_AND_READS}\n{pause}"));
    let mut lab = bench.run("run").spawn().unwrap();
    let history = bench.path("run/history-run-0.jsonl");
    wait_until(|| lines(&history).matches(r#""phase":"run","op":"save""#).count() > 20);
    let servers = children(lab.id());
    signal(lab.id(), how);
    assert!(!lab.wait().unwrap().success());
    assert_eq!(servers.len(), 8);
    wait_until(|| !servers.iter().copied().any(is_alive));
    bench
}

#[test]
fn ctrl_c_leaves_no_process() {
    cut_short(Signal::INT);
}

#[test]
fn a_killed_lab_leaves_no_process_and_a_run_that_can_be_audited() {
    let bench = cut_short(Signal::KILL);
    succeed(bench.lab().args(["audit", "run"]));
    let history = bench.history("run");
    assert!(saved(&history) > 120);
    assert_eq!(audited(&history), saved(&history));
}

#[test]
fn two_machines_share_a_run_with_no_word_between_them() {
    let bench = Bench::new(SAVES_AND_READS);
    fs::write(bench.path("hosts"), "west 127.0.0.1 a all\neast 127.0.0.2 c all\n").unwrap();
    let is_free = |first: &u16| (*first..first + 12).all(|port| TcpListener::bind(("0.0.0.0", port)).is_ok());
    let port = (11_000 + (std::process::id() % 300) as u16 * 12..).step_by(12).find(is_free).unwrap();
    let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 8;
    let machines = ["west", "east"].map(|me| {
        let words = format!("--hosts hosts --me {me} --start-at {start} --first-port {port}");
        bench.run(me).args(words.split(' ')).stderr(Stdio::piped()).spawn().unwrap()
    });
    for machine in machines {
        let output = machine.wait_with_output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        // A slow machine misses the start, and must then say so. The promises hold either way.
        assert!(output.status.success() || said.contains("too late for --start-at"), "{said}");
    }
    succeed(bench.lab().args(["check", "west", "east"]));
    for history in ["west", "east"].map(|me| bench.history(me)) {
        assert!(saved(&history) > 0);
        assert_eq!(audited(&history), saved(&history));
    }
}

#[test]
fn a_run_goes_on_when_its_reader_leaves() {
    let bench = Bench::new(SAVES_AND_READS);
    let (reader, unread) = std::io::pipe().unwrap();
    drop(reader);
    let status = bench.run("run").stdout(unread.try_clone().unwrap()).stderr(unread).status().unwrap();
    assert!(status.success() && bench.path("run/report.html").exists());
}

#[tokio::test]
async fn up_makes_its_command_a_user_at_a_site_and_gives_its_exit_code() {
    let bench = Bench::new("");
    let mut up = bench.lab();
    up.args("up base.toml --topology sites.toml --site b -- sh -c".split(' '));
    up.arg("echo $KEEL_HOME; read -r line; exit 7").stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut up = up.spawn().unwrap();
    let home = BufReader::new(up.stdout.take().unwrap()).lines().next().unwrap().unwrap();

    let user = Profile::open(&home).unwrap().connect().unwrap();
    let demo = user.client().project("demo").await.unwrap();
    assert_eq!((demo.home.0, user.client().site().0), (1, 1));
    let (key, began) = (Key::new(demo.id, "notes.txt"), Instant::now());
    user.save(&key, "hello".into(), Condition::Always).await.unwrap().saved().unwrap();
    assert!(began.elapsed() >= Duration::from_millis(30), "three one-way delays");

    drop(up.stdin.take());
    assert_eq!(up.wait().unwrap().code(), Some(7));
    assert!(!fs::exists(home).unwrap());
}
