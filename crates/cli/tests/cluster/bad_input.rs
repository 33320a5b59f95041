//! Bad input gets a clear error, crashes no other node, and loses nothing.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};

use keel_proof::Hash;

use crate::harness::{Cluster, KEEL, Process, RING, eventually, fails, keel};
use crate::writers::Writers;

fn serve(cluster: &Cluster, name: &str) -> Command {
    let mut command = keel(&["serve"]);
    command.arg(cluster.server(name));
    command
}

#[test]
fn a_folder_that_is_not_what_it_should_be_is_named() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().to_str().unwrap();
    fails(&mut keel(&["serve", path]), 1, "is not a server's folder: it has no server.toml");
    fs::write(folder.path().join("server.toml"), "cache_byte = 1").unwrap();
    fails(&mut keel(&["serve", path]), 1, "unknown field `cache_byte`");
    fs::write(folder.path().join("server.toml"), "").unwrap();
    fs::write(folder.path().join("identity.key"), "secret").unwrap();
    fails(&mut keel(&["serve", path]), 1, "identity.key is not valid");
    fs::write(folder.path().join("identity.key"), Hash::default().to_string()).unwrap();
    fs::write(folder.path().join("founding.keel"), [0xff; 100]).unwrap();
    fails(&mut keel(&["serve", path]), 1, "founding.keel is not valid");
    fails(&mut keel(&["demo", "--dir", path]), 1, "is neither empty nor a demo's folder");
}

#[test]
fn a_deleted_working_directory_is_not_taken_for_a_damaged_index() {
    let cluster = Cluster::start();
    cluster.kill(&[RING[0]]);
    let homeless = |folder: &str| {
        let mut command = Command::new("sh");
        let script = format!(r#"mkdir gone && cd gone && rmdir ../gone && exec "$0" serve {folder}"#);
        command.current_dir(cluster.server(RING[0])).args(["-c", &script, KEEL]);
        command
    };
    fails(&mut homeless(".."), 1, "the working directory is gone");

    let mut server = homeless(r#"--exit-with-parent "$OLDPWD""#)
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut log = BufReader::new(server.stderr.take().unwrap()).lines().map(Result::unwrap);
    let first = log.find(|line| line.contains("damaged") || line.contains("is listening"));
    server.wait().unwrap();
    assert!(first.as_ref().is_some_and(|line| line.contains("is listening")), "{first:?}");
}

#[test]
fn a_folder_or_a_port_is_never_shared() {
    let mut cluster = Cluster::start();
    let writers = Writers::start(&cluster);
    fails(&mut serve(&cluster, RING[0]), 1, "another server is using");
    fails(keel(&["demo", "--dir"]).arg(cluster.folder()), 1, "another demo is running");

    cluster.kill(&[RING[1]]);
    let squatter = TcpListener::bind(cluster.address(RING[1])).unwrap();
    fails(&mut serve(&cluster, RING[1]), 1, &format!("cannot listen on {}", cluster.address(RING[1])));
    drop(squatter);
    cluster.restart(RING[1]);
    writers.audit();
    assert!(cluster.is_running(RING[0]));
}

#[test]
fn garbage_on_every_port_harms_no_server() {
    let cluster = Cluster::start();
    let writers = Writers::start(&cluster);
    let noise: Vec<u8> = (0..4096u32).flat_map(|index| Hash::of("noise", &index).0).collect();
    let oversized_record = [b"\x16\x03\x01\xff\xff".as_slice(), &noise].concat();
    let profile = cluster.profile();
    for server in profile.directory().servers.values() {
        for garbage in [b"GET / HTTP/1.1\r\n\r\n".as_slice(), &[0xff; 64], &noise, &oversized_record] {
            let mut stream = TcpStream::connect(&server.address).unwrap();
            let _ = stream.write_all(garbage);
            let _closed = stream.read_to_end(&mut Vec::new());
        }
    }
    writers.audit();
    assert!(profile.directory().servers.values().all(|server| cluster.is_running(&server.name)));
}

#[test]
fn a_server_whose_disk_is_full_stops_and_loses_nothing() {
    let mut cluster = Cluster::start();
    let mut writers = Writers::start(&cluster);
    let full = RING[3];
    cluster.kill(&[full]);
    // A limit on the size of files makes writes fail partway, as a full disk does, and needs no root.
    let mut limited = Command::new("sh");
    limited.args(["-c", r#"ulimit -f 1024; exec "$0" serve "$1""#, KEEL]).arg(cluster.server(full));
    fails(&mut limited, 1, "is full");
    writers.carry_on();

    // Only five of the seven are left, so every save now needs its vote.
    cluster.restart(full);
    cluster.kill(&RING[..2]);
    writers.audit();
}

#[test]
fn silent_connections_leave_a_server_with_few_descriptors_enough_for_its_disk() {
    crate::harness::raise_file_limit();
    let (cluster, name) = (Cluster::start(), RING[3]);
    cluster.kill(&[name]);
    let mut limited = Command::new("sh");
    limited.args(["-c", r#"ulimit -n 1024; exec "$0" serve --exit-with-parent "$1""#, KEEL]);
    limited.arg(cluster.server(name)).stdin(Stdio::piped()).stderr(Stdio::null());
    let (mut server, address) = (Process(limited.spawn().unwrap()), cluster.address(name));
    eventually("it listens", || TcpStream::connect(&address).is_ok());
    let _silent = Vec::from_iter((0..1100).map(|_| TcpStream::connect(&address).unwrap()));

    // Only five of the seven are left, so every save now needs its vote.
    cluster.kill(&RING[..2]);
    Writers::start(&cluster).audit();
    assert!(server.0.try_wait().unwrap().is_none());
}
