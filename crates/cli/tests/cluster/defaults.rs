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

    assert!(shell.run("project create typed").contains("only those you share it with"));
    assert!(shell.run("project create open --plain").contains("not private"));
    assert!(shell.run("project create before").contains("not private"));
    for line in ["PUT /bucket", "PUT /bucket/a"] {
        assert_eq!(
            gateway.status(line, &[], if line.ends_with("/a") { "a patient's name" } else { "" }),
            200
        );
    }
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
