//! `keel run`, and the commands that name many files. What a job reads is tested with S3 tools and with Python.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process, kill_process_group};

use crate::harness::{Cluster, KEEL, Process, fails, succeeds};

#[test]
fn a_job_has_its_own_exit_code_and_signals_and_no_other_stores_endpoint() {
    let cluster = Cluster::start();
    let shell = |script| cluster.keel(&["run", "--site", "tokyo", "--", "sh", "-c", script]);
    fails(&mut shell("echo why >&2; exit 42"), 42, "why");
    fails(&mut shell("kill -KILL $$"), 137, "");
    // Such a command ends while its first links are being made. About one in thirty would abort at a plain exit.
    for _ in 0..150 {
        fails(&mut cluster.keel(&["run", "no-such-program", "--json"]), 127, "cannot run no-such-program");
    }
    assert_eq!(succeeds(&mut cluster.keel(&["run", "echo", "--json", "--site"])), "--json --site\n");

    let mut tell = shell("echo $KEEL_SITE $no_proxy $AWS_ENDPOINT_URL_S3$AWS_SESSION_TOKEN");
    tell.envs([("no_proxy", "lab"), ("AWS_ENDPOINT_URL_S3", "other"), ("AWS_SESSION_TOKEN", "other")]);
    assert_eq!(succeeds(&mut tell), "tokyo lab,127.0.0.1\n");

    // The gateway still answers a job that has been told to stop.
    let mut job = shell(
        "trap 'curl -s -o /dev/null $AWS_ENDPOINT_URL && exit 99; exit 1' TERM; echo; while sleep 0.1; do :; done",
    );
    let mut job = Process(job.stdout(Stdio::piped()).spawn().unwrap());
    BufReader::new(job.0.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    job.signal(Signal::TERM);
    assert_eq!(job.0.wait().unwrap().code(), Some(99));
}

/// The settings that make s3fs take `AWS_ENDPOINT_URL`.
const NO_ENDPOINT: &str = r#"{"endpoint_url": null, "client_kwargs": null}"#;

#[test]
fn no_variable_of_the_shell_leads_a_jobs_tools_to_another_host() {
    let cluster = Cluster::start();
    let endpoints = ["RCLONE_S3_ENDPOINT", "S3_ENDPOINT_URL", "AWS_S3_ENDPOINT"];
    let others = [
        "FSSPEC_S3_ENDPOINT_URL",
        "FSSPEC_S3A",
        "RCLONE_HTTP_PROXY",
        "AWS_PROXY_URL",
        "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS",
    ];
    let mut job = cluster.keel(&["run", "env"]);
    job.env("FSSPEC_S3", r#"{"endpoint_url": "another-host"}"#);
    let seen = succeeds(job.envs(endpoints.iter().chain(&others).map(|name| (name, "another-host"))));
    let value = |name: &str| seen.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix('='));
    for name in endpoints {
        assert_eq!(value(name), value("AWS_ENDPOINT_URL"), "{name}");
    }
    assert_eq!(others.map(value), [None, Some(NO_ENDPOINT), None, None, Some("false")]);
    let mut unset = cluster.keel(&["run", "sh", "-c", "test $S3_ENDPOINT_URL = $AWS_ENDPOINT_URL"]);
    succeeds(unset.env_remove("S3_ENDPOINT_URL"));
}

#[test]
fn s3cmd_gets_a_configuration_that_names_the_jobs_gateway() {
    let cluster = Cluster::start();
    let check = r#"grep -c "^host_b.* = ${AWS_ENDPOINT_URL#http://}$" "$S3CMD_CONFIG""#;
    assert_eq!(succeeds(cluster.keel(&["run", "sh", "-c", check]).env("S3CMD_CONFIG", "another")), "2\n");
}

#[test]
fn s3fs_follows_the_jobs_own_endpoint_unless_its_configuration_has_another() {
    let (cluster, folder) = (Cluster::start(), tempfile::tempdir().unwrap());
    let seen = || {
        let mut job = cluster.keel(&["run", "sh", "-c", "echo ${FSSPEC_S3_ENDPOINT_URL-unset} $FSSPEC_S3A"]);
        job.env("FSSPEC_CONFIG_DIR", folder.path()).env_remove("FSSPEC_S3");
        succeeds(job.env("FSSPEC_S3_ENDPOINT_URL", "another-host"))
    };
    assert_eq!(seen(), "unset\n");
    std::fs::write(folder.path().join("s3.json"), r#"{"s3": {"endpoint_url": "another-host"}}"#).unwrap();
    assert_eq!(seen(), format!("unset {NO_ENDPOINT}\n"));
}

#[test]
fn many_named_files_come_in_their_order_as_far_as_the_first_that_is_missing() {
    let cluster = Cluster::start();
    let text = |file: usize| format!("{file}\n").repeat(if file % 200 == 7 { 5_000_000 } else { file % 3 });
    fs::create_dir(cluster.folder().join("in")).unwrap();
    (0..600).for_each(|file| fs::write(cluster.folder().join(format!("in/{file}")), text(file)).unwrap());
    succeeds(&mut cluster.keel(&["cp", "-r", "in", "keel://demo/in"]));
    let addresses = Vec::from_iter((0..600).rev().map(|file| format!("keel://demo/in/{file}")));

    let mut cat = cluster.keel(&["cat"]);
    let output = cat.args(&addresses).args(["keel://demo/absent", "keel://demo/in/1"]).output().unwrap();
    assert!(output.stdout == String::from_iter((0..600).rev().map(text)).into_bytes());
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("demo/absent"));

    fails(cluster.keel(&["cp"]).args(&addresses).args(["keel://demo/absent", "out/"]), 3, "demo/absent");
    assert!(!cluster.folder().join("out").exists());
    succeeds(cluster.keel(&["cp"]).args(&addresses).arg("out/"));
    let copy = |file| fs::read_to_string(cluster.folder().join(format!("out/{file}"))).unwrap();
    assert!((0..600).all(|file| copy(file) == text(file)));
}

/// Prints the number of each signal that it gets.
const COUNTER: &str = "import os, signal, sys
wanted = {signal.SIGINT, signal.SIGTERM, signal.SIGUSR1}
signal.pthread_sigmask(signal.SIG_BLOCK, wanted)
if sys.argv[1] == 'own-group':
    os.setpgid(0, 0)
print('ready', flush=True)
while got := signal.sigtimedwait(wanted, 60):
    print(got.si_signo, flush=True)
    if got.si_signo == signal.SIGTERM:
        break";

#[test]
fn a_job_gets_a_signal_once_whether_it_is_sent_to_the_process_or_to_its_group() {
    let cluster = Cluster::start();
    for group in ["same-group", "own-group"] {
        let mut command = cluster.keel(&["run", "--", "python3", "-c", COUNTER, group]);
        let mut job = Process(command.process_group(0).stdout(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(job.0.stdout.take().unwrap()).lines().map(Result::unwrap);
        assert_eq!(lines.next().unwrap(), "ready");
        job.signal(Signal::USR1);
        assert_eq!(lines.next().unwrap(), "10");
        kill_process_group(Pid::from_child(&job.0), Signal::USR1).unwrap();
        assert_eq!(lines.next().unwrap(), "10");
        // A second one has time to come.
        std::thread::sleep(std::time::Duration::from_millis(500));
        // As `killall` of the program's path does.
        let children =
            fs::read_to_string(format!("/proc/{0}/task/{0}/children", job.0.id())).unwrap_or_default();
        for child in children.split_whitespace() {
            if fs::read_link(format!("/proc/{child}/exe")).ok() == fs::canonicalize(KEEL).ok() {
                kill_process(Pid::from_raw(child.parse().unwrap()).unwrap(), Signal::TERM).unwrap();
            }
        }
        job.signal(Signal::TERM);
        assert_eq!(Vec::from_iter(lines), ["15"], "{group}");
    }
}
