//! A lost key loses no project.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::sync::Once;

use keel_admin::{Authority, Operator};
use keel_client::{Client, HOME_VARIABLE};
use keel_proof::{Order, Verifier};

use crate::harness::{Cluster, KEEL, fails, succeeds};
use crate::projects::Shell;

const RUNBOOK: &str = include_str!("../../../../docs/run/users.md");

/// Runs the commands under this heading of the runbook on a new demo, and gives what they printed.
pub fn rehearse(heading: &str) -> String {
    let (_, section) = RUNBOOK.split_once(&format!("\n## {heading}\n")).unwrap();
    let section = section.split("\n## ").next().unwrap();
    let blocks = section.split("```sh\n").skip(1).map(|block| block.split_once("```").unwrap().0);
    // `set -e` overlooks a failure before `&&`.
    let script = blocks.collect::<String>().replace(" && ", "; ");

    let (cluster, folder) = (Cluster::start(), tempfile::tempdir().unwrap());
    let path = format!("{}:{}", Path::new(KEEL).parent().unwrap().display(), std::env::var("PATH").unwrap());
    let mut bash = Command::new("bash");
    bash.args(["-exo", "pipefail", "-c", &script]).current_dir(&folder);
    succeeds(bash.env("PATH", path).env(HOME_VARIABLE, cluster.profile().folder()))
}

#[test]
fn the_runbooks_commands_for_users_and_their_keys_work_when_pasted() {
    let said = rehearse("Users and their keys");
    assert_eq!(said.lines().filter(|line| *line == "corals").count(), 3, "{said}");
    assert!(said.contains("the administrators made una (key ") && said.contains("removed reef"), "{said}");
}

#[test]
fn a_new_owner_gets_every_ring_of_a_split_project_and_its_members_see_that() {
    let cluster = Cluster::start();
    let (member, heir) = (Shell::new(&cluster), Shell::stranger(&cluster));
    let key = heir.profile.key().public();
    member.run("cp keel://demo/hello.txt keel://demo/z");
    member.run("admin split --at demo/m --yes");
    heir.fails("cat keel://demo/z", 6, "may not read");
    member.fails(&format!("admin set-owner demo {key}"), 1, "nothing was changed");
    member.run(&format!("admin set-owner demo {key} --yes"));

    assert_eq!(heir.run("cat keel://demo/z"), heir.run("cat keel://demo/hello.txt"));
    let shown = member.json("project show demo", "takeovers").remove(0);
    assert_eq!((shown.as_array().unwrap().len(), &shown[0]["owner"]), (1, &key.to_string().into()));

    heir.run(&format!("unshare demo {}", member.profile.key().public()));
    member.fails("cat keel://demo/z", 6, "may not read");
    member.fails("project create demo --faults 2", 4, "another project");
    member.fails("project rm --erase-history demo", 6, "lack the right");
}

#[test]
fn a_takeover_that_another_overtakes_is_ordered_again() {
    /// Has another takeover made while it signs its first order.
    struct Slow<'a>(&'a Cluster, Once);
    impl Authority for Slow<'_> {
        fn sign(&self, orders: Vec<Order>) -> Result<Vec<Order>, keel_admin::Error> {
            let other = keel_net::random_key().public().to_string();
            self.1.call_once(|| {
                _ = succeeds(&mut self.0.keel(&["admin", "set-owner", "demo", &other, "--yes"]))
            });
            vec![self.0.profile().key().clone()].sign(orders)
        }
    }

    let cluster = Cluster::start();
    let (profile, heir) = (cluster.profile(), Shell::stranger(&cluster));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(profile.directory().clone().into(), profile.site(), Verifier::default());
        let (project, owner) = (client.project("demo").await.unwrap(), heir.profile.key().public());
        let operator = Operator::remote(client.user(profile.key().clone()));
        operator.set_owner(&Slow(&cluster, Once::new()), project, owner).await.unwrap();
    });
    heir.run("cat keel://demo/hello.txt");
}

#[test]
fn a_backup_of_a_key_is_private_and_replaces_nothing() {
    let cluster = Cluster::start();
    let (user, other) = (Shell::new(&cluster), Shell::stranger(&cluster));
    user.run("back-up-key mine.key");
    assert_eq!(user.path("mine.key").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    user.fails("back-up-key mine.key", 2, "exists already");
    other.fails(&format!("login --backup {}", user.path("mine.key").display()), 1, "another user");
}

#[test]
fn a_key_that_is_sent_as_an_invitation_is_refused() {
    let cluster = Cluster::start();
    let (sender, home) = (Shell::new(&cluster), cluster.folder().join("ada"));
    sender.run("back-up-key ada.invite");
    let mut login = Command::new(KEEL);
    login.arg("login").arg(sender.path("ada.invite")).env(HOME_VARIABLE, &home);
    fails(&mut login, 2, "could act as you");
    assert!(!home.exists());
}
