//! The file commands, and the exit codes that scripts rely on.

use std::fs;
use std::sync::Arc;

use keel_client::{HOME_VARIABLE, Pick, Profile, Recency};
use keel_net::{Arrival, Deferred, Endpoint, Inbox, Network, random_key};
use keel_proof::{Answer, Certificate, Hash, Key};
use keel_server::Folder;
use keel_wire::reply::Reply;
use keel_wire::{Message, reads::ToReads};

use crate::harness::{Cluster, RING, fails, keel, succeeds};

const HELLO: &str = "keel://demo/hello.txt";

#[test]
fn a_file_goes_through_its_versions() {
    let cluster = Cluster::start();
    let keel = |line: &str| cluster.keel(&line.split(' ').collect::<Vec<_>>());
    let large = "0123456789".repeat(300_000);
    fs::write(cluster.folder().join("small"), "one").unwrap();
    fs::write(cluster.folder().join("large"), &large).unwrap();

    fails(&mut keel("cat keel://demo/a/file"), 3, "no such file");
    succeeds(&mut keel("cp --if-absent small keel://demo/a/file"));
    fails(&mut keel("cp --if-absent large keel://demo/a/file"), 4, "the latest version is 1");
    fails(&mut keel("cp --if-version 2 large keel://demo/a/file"), 4, "the latest version is 1");
    succeeds(&mut keel("cp --if-version 1 large keel://demo/a/file"));

    assert!(succeeds(&mut keel("cat --site tokyo keel://demo/a/file")) == large);
    assert!(succeeds(&mut keel("cat --site miami --max-stale 1h keel://demo/a/file")) == large);
    succeeds(&mut keel("cp --version 1 keel://demo/a/file first"));
    assert_eq!(fs::read(cluster.folder().join("first")).unwrap(), b"one");
    assert_eq!(succeeds(&mut keel("cp --version 1 keel://demo/a/file /dev/stdout")), "one");
    assert_eq!(succeeds(&mut keel("ls keel://demo")), "a/\nhello.txt\n");
    assert!(succeeds(&mut keel("stat keel://demo/a/file")).contains("signed by"));

    succeeds(&mut keel("rm keel://demo/a/file"));
    fails(&mut keel("stat keel://demo/a/file"), 3, "deleted by version 3");
    assert_eq!(succeeds(&mut keel("log keel://demo/a/file")).lines().count(), 3);
    assert_eq!(succeeds(&mut keel("cat --version 1 keel://demo/a/file")), "one");

    fails(&mut keel("cat keel://elsewhere/file"), 3, "no project");
    fails(&mut keel("cp missing keel://demo/file"), 3, "no such local file");
    fails(&mut keel(&format!("cp small keel://demo/{}", "x".repeat(2000))), 2, "1024 bytes");
}

#[test]
fn a_bad_address_is_a_usage_error() {
    fails(&mut keel(&["cat", "demo/file"]), 2, "keel://project/path");
}

#[test]
fn a_stranger_is_denied() {
    let cluster = Cluster::start();
    let (owner, home) = (cluster.profile(), cluster.folder().join("stranger"));
    Profile::create(&home, &owner.directory().founding, &random_key(), owner.site()).unwrap();
    for command in ["cat", "rm"] {
        fails(keel(&[command, HELLO]).env(HOME_VARIABLE, &home), 6, "ask an owner");
    }
}

#[test]
fn without_a_quorum_nothing_is_saved_or_fresh() {
    let mut cluster = Cluster::start();
    cluster.kill(&RING[1..]);
    let removal = cluster.keel(&["rm", "--timeout", "2s", HELLO]).output().unwrap();
    let said = String::from_utf8_lossy(&removal.stderr);
    assert_eq!(removal.status.code(), Some(5), "{said}");
    fails(&mut cluster.keel(&["cat", "--timeout", "2s", HELLO]), 5, "no server gave an answer");
    assert_eq!(succeeds(&mut cluster.keel(&["cat", "--max-stale", "1h", HELLO])), "Hello from Keel.\n");
    // A delete is not sent once the ring's last word on the project's name is 2 s old. Only then may it give no warning.
    if !said.contains("may yet apply") {
        RING[1..].iter().for_each(|name| cluster.restart(name));
        succeeds(&mut cluster.keel(&["cp", "--timeout", "120s", "--if-version", "1", "-", HELLO]));
    }
}

#[test]
fn a_delete_that_an_outage_keeps_from_being_sent_says_so() {
    let cluster = Cluster::start();
    succeeds(&mut cluster.keel(&["cat", HELLO]));
    cluster.kill_all();
    fails(&mut cluster.keel(&["rm", "--timeout", "2s", "--if-version", "1", HELLO]), 5, "not saved");
}

/// Has a server's key and address, and gives one answer to every read.
struct Forger(Arc<Network>, Answer);

impl Inbox for Forger {
    fn deliver(&self, Arrival { from, message, .. }: Arrival) -> Option<Deferred> {
        if let Message::Reads(ToReads::Read(read)) = *message {
            let reply = Reply::Answer { answer: self.1.clone(), freshness: None, slice: None };
            self.0.send(from, &Message::Reply(read.tag, reply));
        }
        None
    }
}

#[test]
fn a_forged_answer_fails_verification() {
    let (cluster, runtime) = (Cluster::start(), tokio::runtime::Runtime::new().unwrap());
    let (profile, _entered) = (cluster.profile(), runtime.enter());
    let user = profile.connect().unwrap();
    let key = Key::new(runtime.block_on(user.client().project("demo")).unwrap().id, "hello.txt");
    let genuine = runtime.block_on(user.stat(&key, Pick::Latest, Recency::Fresh)).unwrap();
    let mut quorum = genuine.certificate.into_inner().0;
    Arc::make_mut(&mut quorum).header.root = Hash::default();
    let forged = Answer { epoch_changes: Vec::new(), certificate: Certificate(quorum), proof: genuine.proof };

    cluster.kill_all();
    let directory = Arc::new(profile.directory().clone());
    for server in directory.servers.values() {
        let identity = Folder::new(cluster.server(&server.name)).identity().unwrap();
        let endpoint = Endpoint::server(directory.cluster, &identity, server);
        let network = Arc::new(Network::new(endpoint, directory.clone(), None));
        network.serve(
            keel_net::listen(&server.address).unwrap(),
            Arc::new(Forger(network.clone(), forged.clone())),
        );
    }
    fails(&mut cluster.keel(&["cat", "--timeout", "3s", "--max-stale", "1h", HELLO]), 7, "false answer");
}
