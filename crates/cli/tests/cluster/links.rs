//! What a person is told about links: by `keel doctor` between two machines, and by a command that is refused.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::Arc;

use keel_net::{Endpoint, Network, random_key};
use keel_proof::{ClusterId, Hash};
use keel_server::Folder;
use serde_json::Value;

use crate::harness::{Cluster, RING, fails, keel, succeeds};

#[test]
fn doctor_measures_a_link_and_says_what_to_do_when_nobody_listens() {
    let mut far_end = keel(&["doctor", "--listen", "127.0.0.1:0"]).stdout(Stdio::piped()).spawn().unwrap();
    let said = BufReader::new(far_end.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let address = said.split(' ').nth(2).unwrap();
    let measure = || keel(&["doctor", "--link", address, "--each", "200ms", "--json"]).output().unwrap();
    let measured = measure();
    far_end.kill().and_then(|()| far_end.wait()).unwrap();

    let path: Value = serde_json::from_slice(&measured.stdout).unwrap();
    let (out, at_most) = (path["out_bytes_per_s"].as_f64().unwrap(), &path["at_most"][1]);
    assert!(out > 0.0 && at_most["saved_bytes_per_s"].as_f64().unwrap() < out / 5.0, "{path}");
    assert!(path["share_lost_back"].is_number(), "{path}");
    assert!(String::from_utf8_lossy(&measure().stderr).contains("run `keel doctor --listen` there"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_says_why_the_servers_refuse_its_links() {
    let cluster = Cluster::start();
    succeeds(&mut cluster.keel(&["ls", "keel://demo"]));
    cluster.kill_all();
    let mut foreign = cluster.profile().directory().clone();
    foreign.cluster = ClusterId(Hash::default());
    let foreign = Arc::new(foreign);
    let identity = Folder::new(cluster.server(RING[0])).identity().unwrap();
    let _networks = [(RING[0], identity), (RING[1], random_key())].map(|(name, key)| {
        let server = foreign.servers.values().find(|server| server.name == name).unwrap();
        let network =
            Arc::new(Network::new(Endpoint::server(foreign.cluster, &key, server), foreign.clone(), None));
        network.serve(keel_net::listen(&server.address).unwrap(), Arc::new(|_, _| ()));
        network
    });
    let mut list = cluster.keel(&["--timeout", "3", "ls", "keel://demo"]);
    for saying in ["refused the connection: the server belongs to another cluster", "does not hold the key"] {
        fails(&mut list, 5, saying);
    }
}
