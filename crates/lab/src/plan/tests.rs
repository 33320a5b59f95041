use std::collections::BTreeSet;

use super::*;
use crate::formats::history::Op;
use crate::formats::hosts;
use crate::formats::topology::Topology;
use crate::formats::workload::Workload;

const BASE: &str = "users = 800\nprojects = 16\nfiles = 1600\nproject_zipf = 0.5\nduration_s = 10\n";

fn setup(more: &str, hosts: &str, me: usize) -> Setup {
    let topology = Topology::tidewater();
    Setup {
        workload: Workload::parse([("base", BASE), ("more", more)], &topology).unwrap(),
        hosts: hosts::parse("hosts", hosts, &topology).unwrap(),
        topology,
        wan: Wan::Builtin,
        sharing: Sharing::Lab,
        me,
        first_port: 10_000,
        start_unix_us: None,
        demo_site: None,
        data: None,
    }
}

fn plan(more: &str) -> &'static Plan {
    Plan::of(setup(more, "here 127.0.0.1 boston all", 0)).unwrap()
}

/// One of the repository's workloads, with its rates multiplied.
pub(crate) fn shipped(name: &str, load: f64) -> &'static Plan {
    let mut setup = setup("", "here 127.0.0.1 boston all", 0);
    let file = format!("{}/../../lab/workloads/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    setup.workload = Workload::load(&[file], &[], &setup.topology).unwrap();
    setup.workload.traffic.iter_mut().for_each(|stream| stream.per_s *= load);
    Plan::of(setup).unwrap()
}

fn names(plan: &Plan, fault: usize) -> Vec<&str> {
    plan.faults[fault].servers.iter().map(|id| plan.servers[*id as usize].name.as_str()).collect()
}

fn share(jobs: &[Job], test: impl Fn(&Job) -> bool) -> f64 {
    jobs.iter().filter(|job| test(job)).count() as f64 / jobs.len() as f64
}

fn at_home(plan: &Plan, job: &Job) -> bool {
    plan.population.site_of(job.user) == plan.population.projects[job.file.project as usize].home
}

#[test]
fn machines_agree_without_a_word() {
    let more =
        "traffic = [{ op = 'create', per_s = 50 }, { op = 'read', per_s = 200, recent = 0.3, own = 0.3 }]
        fault = [{ at_s = 1, do = 'lie', target = { role = 'secondary', count = 3 } }]";
    let hosts = "a 10.0.0.1 boston primary\nb 10.0.0.2 tokyo all\nc 10.0.0.3 tokyo users";
    let [a, b] = [0, 1].map(|me| Plan::of(setup(more, hosts, me)).unwrap());
    assert_eq!(a.directory.cluster, b.directory.cluster);
    assert_eq!(a.faults, b.faults);
    assert!(Schedule::new(a).eq(Schedule::new(b)));
    assert_eq!(a.local_servers().count() + b.local_servers().count(), 24);
    assert!(a.local_servers().any(|server| server.name == "boston-p0"));
}

#[test]
fn a_stream_keeps_its_rate_its_window_and_its_share_at_home() {
    let plan = plan("traffic = [{ op = 'save', per_s = 2000, at_home = 0.8, from_s = 2, until_s = 7 }]");
    let jobs: Vec<Job> = Schedule::new(plan).collect();
    assert!((9_600..10_400).contains(&jobs.len()));
    assert!(jobs.is_sorted_by_key(|job| job.due));
    assert!(jobs.iter().all(|job| (2_000_000..7_000_000).contains(&job.due)));
    assert!((share(&jobs, |job| at_home(plan, job)) - 0.8).abs() < 0.02);
}

#[test]
fn a_stream_with_a_ramp_rises_to_its_rate_and_keeps_it() {
    let plan = plan("traffic = [{ op = 'save', per_s = 4000, from_s = 1, until_s = 7, ramp_s = 4 }]");
    let jobs: Vec<Job> = Schedule::new(plan).collect();
    for (second, expected) in (1..).zip([500, 1500, 2500, 3500, 4000, 4000]) {
        let due = jobs.iter().filter(|job| job.due / 1_000_000 == second).count();
        assert!(due.abs_diff(expected) < 200, "{due} in second {second}");
    }
}

#[test]
fn every_user_is_used_and_only_where_they_are_a_member() {
    let plan =
        plan("traffic = [{ op = 'read', per_s = 4000, own = 0.2 }, { op = 'save', per_s = 50, users = 3 }]");
    let members: Vec<_> = (0..16).map(|project| plan.population.members(project)).collect();
    let jobs: Vec<Job> = Schedule::new(plan).collect();
    assert!(jobs.iter().all(|job| members[job.file.project as usize].contains(&job.user)));
    assert_eq!(jobs.iter().map(|job| job.user).collect::<BTreeSet<_>>().len(), 800);
}

#[test]
fn a_few_users_sit_where_at_home_wants_them() {
    let plan =
        plan("traffic = [{ op = 'create', per_s = 500, project_at = 'tokyo', users = 4, at_home = 0.2 }]");
    let jobs: Vec<Job> = Schedule::new(plan).collect();
    assert_eq!(jobs.iter().map(|job| job.user).collect::<BTreeSet<_>>().len(), 4);
    assert!(jobs.iter().all(|job| job.file.project == 6));
    assert!((share(&jobs, |job| at_home(plan, job)) - 0.2).abs() < 0.03);
    assert_eq!(jobs.iter().map(|job| job.file.path()).collect::<BTreeSet<_>>().len(), jobs.len());
}

#[test]
fn deletes_take_each_live_file_once_and_spare_the_popular() {
    let files: Vec<FileId> =
        Schedule::new(plan("traffic = [{ op = 'delete', per_s = 2000 }]")).map(|job| job.file).collect();
    assert_eq!(files.len(), 16 * 80);
    assert_eq!(files.iter().collect::<BTreeSet<_>>().len(), files.len());
    assert!(files.iter().all(|file| file.number >= 20));
}

#[test]
fn recent_reads_follow_the_saves() {
    let plan = plan(
        "traffic = [{ op = 'create', per_s = 20 }, { op = 'read', per_s = 500, recent = 1, from_s = 1 }]",
    );
    let (creates, reads): (Vec<Job>, Vec<Job>) =
        Schedule::new(plan).partition(|job| plan.setup.workload.traffic[job.stream].op == Op::Create);
    let follows =
        |read: &Job, save: &Job| save.file == read.file && (0..5_500_000).contains(&(read.due - save.due));
    assert!(reads.iter().all(|read| creates.iter().any(|save| follows(read, save))));
}

#[test]
fn faults_take_the_busiest_leaders_and_then_servers_not_yet_faulty() {
    let plan = plan(
        "traffic = [{ op = 'save', per_s = 100 }, { op = 'save', per_s = 100, project_at = 'tokyo' }]
        fault = [
            { at_s = 2, do = 'lie', target = { role = 'primary', count = 6 } },
            { at_s = 1, do = 'slow_leader', target = { role = 'leader', count = 2 } },
            { at_s = 3, do = 'pause', target = { role = 'secondary', site = 'miami', count = 9 } },
        ]",
    );
    assert_eq!(names(plan, 1), ["boston-p0", "tokyo-p0"]);
    assert!(plan.faults[0].servers.is_disjoint(&plan.faults[1].servers));
    assert_eq!(names(plan, 2), ["miami-s0", "miami-s1"]);
}

#[test]
fn a_killed_site_asks_nothing() {
    let plan = plan(
        "traffic = [{ op = 'read', per_s = 500 }]
        fault = [{ at_s = 2, until_s = 6, do = 'kill', target = { site = 'boston' } }]",
    );
    let dues: Vec<i64> = Schedule::new(plan).filter(|job| job.user % 8 == 0).map(|job| job.due).collect();
    assert!(dues.iter().all(|due| !(2_000_000..6_000_000).contains(due)));
    assert!(dues.iter().any(|due| *due > 6_000_000));
}

#[test]
fn a_fault_that_matches_no_server_is_void() {
    let more = "cluster.secondaries_per_site = 0\nfault = [{ at_s = 1, do = 'lie', target = { role = 'secondary' } }]";
    let error = Plan::of(setup(more, "here 127.0.0.1 boston all", 0)).err().unwrap();
    assert_eq!(error.to_string(), "void: fault[0] (lie) matches no server");
}
