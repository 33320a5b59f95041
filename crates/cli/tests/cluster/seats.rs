//! The runbook, against real servers under writes: a lost server, and a flood that leaves no quorum.

use keel_client::{Client, Recency};
use keel_proof::{Directory, Verifier};

use crate::harness::{Cluster, RING, eventually, fails, succeeds};
use crate::writers::Writers;

#[test]
fn a_lost_sites_seats_move_under_writes() {
    let cluster = Cluster::start();
    let mut writers = Writers::start(&cluster);
    writers.carry_on();
    cluster.kill(&["hamburg-primary", "hamburg-secondary"]);
    fails(&mut cluster.keel(&["admin", "replace", "hamburg"]), 1, "nothing was changed");
    let said = succeeds(&mut cluster.keel(&["admin", "replace", "hamburg", "--yes"]));
    assert!(said.contains("hamburg-primary -> ") && said.contains("Done"), "{said}");
    assert!(succeeds(&mut cluster.keel(&["admin", "replace", "hamburg"])).contains("No seat has to move"));

    // A client that knows only the founding document hears from the catalog who has left.
    let profile = cluster.profile();
    let founding = Directory::new((*profile.directory().founding).clone()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(founding.into(), profile.site(), Verifier::default());
        let project = client.project("demo").await.unwrap().id;
        client.user(profile.key().clone()).right(project, Recency::Fresh).await.unwrap();
        assert!(client.directory().announcements.contains_key(&project.born_in()));
    });

    // The ring can lose two members again.
    cluster.kill(&RING[1..3]);
    writers.audit();
}

#[test]
fn rings_without_a_quorum_are_recovered_and_grow_back() {
    let mut cluster = Cluster::start();
    let mut writers = Writers::start(&cluster);
    writers.carry_on();
    cluster.kill(&RING[..3]);
    fails(&mut cluster.keel(&["admin", "replace", "hamburg"]), 1, "keel admin recover");
    fails(&mut cluster.keel(&["admin", "recover", "--yes"]), 5, "name them with --lost");

    let said = succeeds(&mut cluster.keel(&["admin", "recover", "--yes", "--lost", &RING[..3].join(",")]));
    assert!(said.contains("f falls from 2 to 1") && said.contains("(the catalog) saves again"), "{said}");
    writers.carry_on();
    succeeds(&mut cluster.keel(&["project", "create", "after-the-flood"]));

    for name in &RING[..3] {
        std::fs::remove_dir_all(cluster.server(name).join("data")).unwrap();
        cluster.restart(name);
        eventually("it listens", || std::net::TcpStream::connect(cluster.address(name)).is_ok());
    }
    assert!(succeeds(&mut cluster.keel(&["admin", "rebalance", "--yes"])).contains("Done"));
    cluster.kill(&["boston-primary", "miami-primary"]);
    writers.audit();
}
