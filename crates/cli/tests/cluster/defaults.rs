//! Whoever creates a project is told who can read it, and a cluster can make new projects private.

use std::process::Command;

use keel_client::Recency;
use keel_proof::catalog::{Project, Record, project_key};
use keel_proof::{Condition, KeyRange};

use crate::harness::Cluster;
use crate::projects::Shell;
use crate::s3::Gateway;

#[test]
fn a_cluster_can_make_new_projects_private() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    assert!(
        shell.run("project create before").contains("the operator of any of the cluster's servers can read")
    );
    for _ in 0..2 {
        shell.run("admin private-by-default on --yes");
    }

    shell.fails("project create typed", 2, "--recovery-key FILE");
    assert!(
        shell
            .run("project create typed --recovery-key typed.recovery")
            .contains("only those you share it with")
    );
    assert!(shell.run("project create open --plain").contains("not private"));
    assert!(shell.run("project create before").contains("not private"));
    let (status, why) = gateway.ask("PUT /bucket", &[], "");
    assert!(status == 403 && why.contains("--recovery-key"), "{why}");
    assert!(shell.run("project create bucket --no-recovery-key").contains("only those you share it with"));
    assert_eq!(gateway.status("PUT /bucket", &[], ""), 409);
    assert_eq!(gateway.status("PUT /bucket/a", &[], "a patient's name"), 200);
    assert_eq!(shell.run("cat keel://bucket/a"), "a patient's name");
    let found =
        Command::new("grep").args(["-rq", "a patient's name"]).arg(cluster.folder().join("servers")).status();
    assert_eq!(found.unwrap().code(), Some(1), "the servers have the plain text");

    shell.run("admin private-by-default off --yes");
    assert_eq!(gateway.status("PUT /after", &[], ""), 200);
    for (name, is_private) in
        [("before", false), ("typed", true), ("open", false), ("bucket", true), ("after", false)]
    {
        assert_eq!(shell.json(&format!("project show {name}"), "private"), [is_private], "{name}");
    }
}

#[test]
fn a_private_project_is_created_only_once_its_creator_has_decided_on_a_recovery_key() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.fails("project create trial --private", 2, "--no-recovery-key");
    shell.fails("project create trial --recovery-key key --no-recovery-key", 2, "cannot be used with");
    shell.fails("project create trial --plain --no-recovery-key", 2, "cannot be used with");
    assert_eq!(shell.json("project ls", "name"), ["demo"]);
    assert!(shell.run("project create trial --private --no-recovery-key").contains("It has no recovery key"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_private_bucket_whose_creation_stopped_before_it_had_a_key_is_finished_by_the_retry() {
    let cluster = Cluster::start();
    let (shell, user) = (Shell::new(&cluster), cluster.profile().connect().unwrap());
    let demo = user.client().project("demo").await.unwrap();
    let project =
        Project::new(demo.id.born_in(), "half", demo.home, demo.faults, user.key(), 1).into_private();
    let (key, record) = (project_key("half"), Record::Project(project.clone()));
    let claim = user.prepare_save(&key, "".into(), Condition::Absent, record.to_metadata()).await.unwrap();
    user.submit(&claim).await.unwrap().saved().unwrap();
    user.import(user.prove(key, Recency::Fresh).await.unwrap(), &KeyRange::of(project.id)).await.unwrap();

    let gateway = Gateway::start(&shell, "");
    assert_eq!(["PUT /half", "PUT /half/a"].map(|line| gateway.status(line, &[], "")), [200; 2]);
}

#[test]
fn s3_deletes_no_project_that_it_did_not_create() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    shell.run("project create reef");
    let lines = ["PUT /reef/a", "DELETE /reef", "DELETE /reef/a", "DELETE /reef", "PUT /reef/a"];
    assert_eq!(lines.map(|line| gateway.status(line, &[], "")), [200, 409, 204, 409, 200]);
    assert_eq!(["PUT /kelp", "DELETE /kelp"].map(|line| gateway.status(line, &[], "")), [200, 204]);

    let lines = ["PUT /kelp", "PUT /kelp/a", "DELETE /kelp/a", "DELETE /kelp"];
    assert_eq!(lines.map(|line| gateway.status(line, &[], "")), [200, 200, 204, 204]);
    shell.run("project restore kelp");
    assert_eq!(gateway.status("DELETE /kelp", &[], ""), 204);
}

#[test]
fn no_gateway_serves_in_the_clear_or_decrypts_for_anyone_unasked() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.run("project create --private --no-recovery-key trial");
    for (command, advice) in [
        ("web --listen 0.0.0.0:0", "tls-cert"),
        ("s3 --listen 0.0.0.0:0", "tls-cert"),
        ("s3 --listen 0.0.0.0:0 --public keel://demo", "tls-cert"),
        ("s3 --listen 127.0.0.1:0 --public keel://demo --public keel://trial", "add --yes"),
    ] {
        shell.script(&format!(
            "(timeout 60 keel {command} 2> why || echo $?) | grep -x 2 && grep '{advice}' why"
        ));
    }
}
