//! What a gateway's process really holds, and what its cache may serve.

use std::sync::Barrier;

use super::*;

const MIB: usize = 1 << 20;

/// Saves `demo/NAME` with this many random bytes, and returns them.
fn saved(shell: &Shell, name: &str, size: usize) -> Vec<u8> {
    let path = shell
        .script(&format!("head -c {size} /dev/urandom > it; keel cp it keel://demo/{name} >&2; realpath it"));
    std::fs::read(path.trim()).unwrap()
}

fn noise(size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    std::fs::File::open("/dev/urandom").unwrap().read_exact(&mut bytes).unwrap();
    bytes
}

/// The status and the body of the answer on a connection that then closes.
fn answer(mut stream: TcpStream) -> (u16, Vec<u8>) {
    let mut all = Vec::new();
    stream.read_to_end(&mut all).unwrap();
    let body = all.split_off(all.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4);
    (str::from_utf8(&all[9..12]).unwrap().parse().unwrap(), body)
}

impl Gateway {
    /// The most that the process has held, in MiB.
    fn peak(&self) -> usize {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self._process.0.id())).unwrap();
        status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap().parse::<usize>().unwrap()
            >> 10
    }

    /// A gateway that has connected and saved, and what it then holds.
    fn at_rest(shell: &Shell) -> (Self, usize) {
        let gateway = Self::start(shell, "");
        assert_eq!(
            [gateway.status("PUT /demo/first", &[], "a"), gateway.status("GET /demo/first", &[], "")],
            [200; 2]
        );
        let peak = gateway.peak();
        (gateway, peak)
    }

    fn get(&self, name: &str, range: std::ops::Range<usize>) -> TcpStream {
        let range = format!("range:bytes={}-{}", range.start, range.end - 1);
        self.begin(&(self.sign(&format!("GET /demo/{name}"), &[&range], "") + "connection:close\r\n\r\n"))
    }

    fn put(&self, name: &str, length: usize) -> TcpStream {
        let head = self.sign_payload(&format!("PUT /demo/{name}"), &[], "UNSIGNED-PAYLOAD".into());
        self.begin(&format!("{head}connection:close\r\ncontent-length:{length}\r\n\r\n"))
    }
}

#[test]
fn one_transfer_holds_no_more_than_the_documents_say() {
    let cluster = Cluster::start();
    let (shell, bytes) = (Shell::new(&cluster), noise(160 * MIB));
    shell.run("project create other");
    let put = |gateway: &Gateway| {
        let mut upload = gateway.put("a", bytes.len());
        upload.write_all(&bytes).unwrap();
        answer(upload).0 == 200
    };
    let get = |gateway: &Gateway| answer(gateway.get("a", 0..bytes.len())).1 == bytes;
    let copy =
        |gateway: &Gateway| gateway.ask("PUT /other/a", &["x-amz-copy-source:demo/a"], "").1.contains("ETag");
    for (name, transfer) in [("PUT", &put as &dyn Fn(&Gateway) -> bool), ("GET", &get), ("copy", &copy)] {
        let (gateway, before) = Gateway::at_rest(&shell);
        assert!(transfer(&gateway), "the {name} failed");
        let growth = gateway.peak() - before;
        println!("one {name} took {growth} MiB");
        assert!(growth <= 60);
    }
}

#[test]
fn downloads_that_stall_hold_little_and_stop_no_other() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let files = [("large", saved(&shell, "large", 32 * MIB)), ("small", saved(&shell, "small", MIB))];
    let (gateway, before) = Gateway::at_rest(&shell);
    let stalled = Vec::from_iter((0..400).map(|_| gateway.get("large", 0..32 * MIB)));
    stalled.iter().for_each(|stream| _ = stream.peek(&mut [0]).unwrap());
    for (name, bytes) in &files {
        assert!(answer(gateway.get(name, 0..bytes.len())).1 == *bytes, "{name}");
    }
    // The first have run ahead, and the last have found no place for that.
    for stream in stalled.into_iter().step_by(57) {
        assert!(answer(stream).1 == files[0].1, "a download did not go on where it had stalled");
    }
    let growth = gateway.peak() - before;
    println!("the gateway took {growth} MiB");
    assert!(growth < 320);
}

#[test]
fn many_uploads_at_once_wait_for_the_budget_and_are_all_saved() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let ((gateway, before), bytes, start) = (Gateway::at_rest(&shell), noise(3 * MIB), Barrier::new(300));
    thread::scope(|threads| {
        for number in 0..300 {
            let (mut upload, bytes, start) =
                (gateway.put(&format!("a{number}"), bytes.len()), &bytes, &start);
            threads.spawn(move || {
                start.wait();
                upload.write_all(bytes).unwrap();
                assert_eq!(answer(upload).0, 200);
            });
        }
    });
    let growth = gateway.peak() - before;
    println!("the gateway took {growth} MiB");
    assert!(growth < 320);
    assert!(answer(gateway.get("a299", 0..bytes.len())).1 == bytes);
}

#[test]
fn ranges_in_order_are_right_across_a_pause_and_a_new_version() {
    let cluster = Cluster::start();
    let (shell, other) = (Shell::new(&cluster), Shell::elsewhere(&cluster));
    let (gateway, step) = (Gateway::start(&shell, ""), 300_001);
    let mut bytes = saved(&other, "a", 24 * MIB + 7);
    for (number, start) in (0..bytes.len()).step_by(step).enumerate() {
        match number {
            // A download that runs ahead ends after 5 s, and nothing outside the gateway shows when.
            5 => thread::sleep(std::time::Duration::from_secs(6)),
            50 => bytes = saved(&other, "a", bytes.len()),
            _ => {}
        }
        let range = start..bytes.len().min(start + step);
        assert!(answer(gateway.get("a", range.clone())) == (206, bytes[range].into()), "range {number}");
    }
}

#[test]
fn the_cache_serves_no_user_who_has_lost_the_right_to_read() {
    let cluster = Cluster::start();
    let (owner, guest) = (Shell::new(&cluster), Shell::stranger(&cluster));
    let (bytes, key) = (saved(&owner, "a", 3 * MIB), guest.profile.key().public());
    owner.run(&format!("share demo {key} --right read"));
    let gateway = Gateway::start(&guest, "");
    assert!(answer(gateway.get("a", 10..20)) == (206, bytes[10..20].into()));
    owner.run(&format!("unshare demo {key}"));
    assert_eq!(answer(gateway.get("a", 10..20)).0, 403);
}
