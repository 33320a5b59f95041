//! Servers that are listed by name. Each test runs again in network and mount namespaces of its own, where it sets up
//! the addresses, /etc/hosts and the name servers. Nothing that it sends can leave them.

use std::net::{Ipv4Addr, TcpStream, UdpSocket};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{env, fs, thread};

use keel_client::HOME_VARIABLE;
use tempfile::TempDir;

use crate::harness::{KEEL, Process, STATUS, eventually, fails, keel, succeeds};

const INSIDE: &str = "KEEL_TEST_IN_NAMESPACES";

/// The machine has 192.0.2.N and 2001:db8::N for each server sN.example. Packets to 2001:db8:dead::N leave, and are
/// never answered, as behind a firewall that was opened only for IPv4.
const SET_UP: &str = r#"
    echo 'hosts: files dns' > nsswitch.conf
    for file in hosts resolv.conf nsswitch.conf; do touch $file; mount --bind $file /etc/$file; done
    ip link set lo up
    ip link add out type veth peer name void && ip link set out up && ip link set void up
    ip address add 2001:db8:dead::99/64 dev out nodad
    for n in 1 2 3 4 5; do
        ip address add 192.0.2.$n/32 dev lo && ip address add 2001:db8::$n/128 dev lo nodad
        ip neighbour add 2001:db8:dead::$n lladdr 02:00:00:00:00:01 dev out
    done"#;

const SERVERS: [u8; 4] = [1, 2, 3, 4];
const IPV4: &str = "192.0.2.";
const IPV6: &str = "2001:db8::";
const FILTERED: &str = "2001:db8:dead::";

struct Machine {
    running: [Option<Process>; 4],
    folder: TempDir,
}

/// Runs `test` on a founded cluster, in a new process that has namespaces of its own.
fn in_namespaces(name: &str, test: impl FnOnce(&mut Machine)) {
    if env::var_os(INSIDE).is_some() {
        return test(&mut Machine::founded());
    }
    let mut again = Command::new("unshare");
    again.args(["--map-root-user", "--net", "--mount"]).arg(env::current_exe().unwrap()).env(INSIDE, "1");
    let said = succeeds(again.args(["--exact", "--nocapture", &format!("host_names::{name}")]));
    assert!(said.contains(" 1 passed"), "{said}");
}

impl Machine {
    fn founded() -> Self {
        let new = Self { running: Default::default(), folder: tempfile::tempdir().unwrap() };
        succeeds(Command::new("sh").args(["-ec", SET_UP]).current_dir(&new.folder));
        let administrator = succeeds(&mut new.keel(&["admin", "keygen"]));
        let mut file = format!(
            "name = 'names'\nadministrators = ['{}']\nthreshold = 1\n[sites]\nat1 = {{ at2 = 100, at3 = 100, at4 = 100 }}\n\
             at2 = {{ at3 = 100, at4 = 100 }}\nat3 = {{ at4 = 100 }}\nat4 = {{}}\n[servers]\n",
            administrator.trim()
        );
        for n in SERVERS {
            let key = succeeds(&mut new.keel(&["admin", "prepare", &format!("s{n}")]));
            file += &format!(
                "s{n} = {{ site = 'at{n}', address = 's{n}.example:7400', key = '{}' }}\n",
                key.trim()
            );
        }
        new.write("cluster.toml", &file);
        succeeds(&mut new.keel(&["admin", "init", "cluster.toml"]));
        for n in SERVERS {
            for file in ["founding.keel", "server.toml"] {
                let made = new.folder.path().join(format!("keel-servers/s{n}/{file}"));
                new.write(&format!("s{n}/{file}"), &fs::read_to_string(made).unwrap());
            }
        }
        succeeds(&mut new.keel(&["login", "keel-servers/founding.keel", "--site", "at1"]));
        new
    }

    fn write(&self, file: &str, text: &str) {
        fs::write(self.folder.path().join(file), text).unwrap();
    }

    fn keel(&self, arguments: &[&str]) -> Command {
        let mut command = keel(arguments);
        command.env(HOME_VARIABLE, self.folder.path().join("home")).current_dir(&self.folder);
        command
    }

    /// Gives each server one address for each of these prefixes.
    fn list_hosts(&self, prefixes: &[&str]) {
        let lines = prefixes.iter().flat_map(|prefix| SERVERS.map(|n| format!("{prefix}{n} s{n}.example\n")));
        self.write("hosts", &String::from_iter(lines));
    }

    /// Starts a server, or starts it again, and waits until it listens at this address.
    fn start(&mut self, n: u8, at: &str) {
        let place = usize::from(n - 1);
        self.running[place] = None;
        let mut serve = self.keel(&["serve", "--exit-with-parent", &format!("s{n}")]);
        self.running[place] = Some(Process(serve.stdin(Stdio::piped()).spawn().unwrap()));
        eventually(&format!("s{n} listens at {at}"), || is_listening(at, 7400));
    }

    fn start_all(&mut self) {
        self.list_hosts(&[IPV4]);
        SERVERS.into_iter().for_each(|n| self.start(n, &format!("{IPV4}{n}")));
        self.await_all_well();
        succeeds(&mut self.keel(&["admin", "invite", "una", "--out", "una.invite", "--yes"]));
    }

    fn await_all_well(&self) {
        eventually("all is well", || self.keel(&STATUS).output().unwrap().status.success());
    }

    /// Each at its first try, in a new process that has looked nothing up.
    fn commands_work(&self) {
        assert!(succeeds(&mut self.keel(&["admin", "users"])).contains("una"));
        succeeds(&mut self.keel(&["admin", "invite", "vic", "--out", "vic.invite", "--yes"]));
        succeeds(&mut self.keel(&STATUS));
    }
}

fn is_listening(ip: &str, port: u16) -> bool {
    TcpStream::connect((ip, port)).is_ok()
}

/// Starts a name server that knows the IPv4 address of each sN.example. It is silent while the switch is off.
fn name_server(at: &str, answers: bool) -> Arc<AtomicBool> {
    let (socket, switch) = (UdpSocket::bind((at, 53)).unwrap(), Arc::new(AtomicBool::new(answers)));
    let is_on = Arc::clone(&switch);
    thread::spawn(move || {
        let mut query = [0; 512];
        while let Ok((_, peer)) = socket.recv_from(&mut query) {
            // After a header of 12 bytes come the name, which ends in a 0, and two bytes each of type and class.
            let name = query[12..].iter().position(|byte| *byte == 0).unwrap();
            let question = &query[12..12 + name + 5];
            let wants_ipv4 = question[name + 2] == 1;
            let mut reply =
                [&query[..2], &[0x81, 0x80, 0, 1, 0, wants_ipv4.into(), 0, 0, 0, 0], question].concat();
            if wants_ipv4 {
                reply.extend([0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 60, 0, 4]);
                reply.extend(Ipv4Addr::new(192, 0, 2, question[2] - b'0').octets());
            }
            if is_on.load(SeqCst) {
                socket.send_to(&reply, peer).unwrap();
            }
        }
    });
    switch
}

#[test]
fn a_name_that_means_another_address_on_its_own_machine_is_served_on_all() {
    in_namespaces("a_name_that_means_another_address_on_its_own_machine_is_served_on_all", |machine| {
        for hosts in [
            // As Debian's installer writes it.
            "127.0.1.1 s1.example s1\n",
            // A firewall holds the address, or only the one for IPv4.
            "198.51.100.1 s1.example\n",
            "198.51.100.1 s1.example\n2001:db8::1 s1.example\n",
            // There is no name server.
            "",
        ] {
            machine.write("hosts", hosts);
            machine.start(1, "192.0.2.1");
            eventually("it listens for IPv6", || is_listening("2001:db8::1", 7400));
            let doctor = machine.keel(&["doctor", "s1"]).output().unwrap().stdout;
            assert!(String::from_utf8_lossy(&doctor).contains("in use"), "{hosts}");
        }
    });
}

#[test]
fn a_name_with_both_kinds_of_address_is_served_on_both_and_on_no_other() {
    in_namespaces("a_name_with_both_kinds_of_address_is_served_on_both_and_on_no_other", |machine| {
        machine.list_hosts(&[IPV6, IPV4]);
        machine.start(1, "192.0.2.1");
        eventually("it listens for IPv6", || is_listening("2001:db8::1", 7400));
        assert!(!is_listening("192.0.2.2", 7400) && !is_listening("127.0.0.1", 7400));
    });
}

#[test]
fn a_chosen_address_is_never_widened() {
    in_namespaces("a_chosen_address_is_never_widened", |machine| {
        machine.write("hosts", "127.0.0.1 localhost\n::1 localhost\n127.0.1.1 s1.example\n");
        machine.write("s1/server.toml", "listen = 's1.example:7400'\nmetrics = 'localhost:7401'");
        machine.start(1, "127.0.1.1");
        eventually("it serves its metrics", || is_listening("127.0.0.1", 7401) && is_listening("::1", 7401));
        assert!(!is_listening("192.0.2.1", 7400) && !is_listening("192.0.2.1", 7401));
    });
}

#[test]
fn an_address_that_is_filtered_gives_way_to_the_next() {
    in_namespaces("an_address_that_is_filtered_gives_way_to_the_next", |machine| {
        machine.start_all();
        machine.list_hosts(&[FILTERED, IPV4]);
        machine.commands_work();
    });
}

#[test]
fn a_name_server_that_is_down_costs_only_time() {
    in_namespaces("a_name_server_that_is_down_costs_only_time", |machine| {
        machine.start_all();
        let _servers = (name_server("127.0.0.54", false), name_server("127.0.0.53", true));
        machine.write("resolv.conf", "nameserver 127.0.0.54\nnameserver 127.0.0.53\n");
        machine.write("hosts", "");
        machine.commands_work();
    });
}

/// The other three answer the command's first reads, so nothing has waited for this name when the survey begins.
#[test]
fn a_server_whose_name_alone_is_slow_is_not_called_silent() {
    in_namespaces("a_server_whose_name_alone_is_slow_is_not_called_silent", |machine| {
        machine.start_all();
        let _servers = (name_server("127.0.0.54", false), name_server("127.0.0.53", true));
        machine.write("resolv.conf", "nameserver 127.0.0.54\nnameserver 127.0.0.53\noptions timeout:20\n");
        machine.write("hosts", &[1, 2, 3].map(|n| format!("{IPV4}{n} s{n}.example\n")).concat());
        succeeds(&mut machine.keel(&STATUS));
    });
}

#[test]
fn servers_dial_the_addresses_that_they_last_had_while_no_name_server_answers() {
    in_namespaces("servers_dial_the_addresses_that_they_last_had_while_no_name_server_answers", |machine| {
        machine.start_all();
        name_server("127.0.0.53", false);
        machine.write("resolv.conf", "nameserver 127.0.0.53\n");
        machine.write("hosts", "");
        machine.write("elsewhere", &SERVERS.map(|n| format!("{IPV4}{n} s{n}.example\n")).concat());
        // At another site, names can still be looked up.
        let from_elsewhere = |arguments: &[&str]| {
            let mut command = Command::new("unshare");
            command.args([
                "--mount",
                "sh",
                "-ec",
                "mount --bind elsewhere /etc/hosts; exec \"$@\"",
                "sh",
                KEEL,
            ]);
            command.args(arguments);
            command.env(HOME_VARIABLE, machine.folder.path().join("home")).current_dir(&machine.folder);
            command
        };
        // With s1 gone, s2 and s4 have no quorum unless they dial s3 again.
        let mut restart = from_elsewhere(&["serve", "--exit-with-parent", "s3"]);
        let mut invite = from_elsewhere(&["admin", "invite", "vic", "--out", "vic.invite", "--yes"]);
        machine.running[2] = None;
        machine.running[2] = Some(Process(restart.stdin(Stdio::piped()).spawn().unwrap()));
        machine.running[0] = None;
        eventually("the catalog saves", || invite.output().unwrap().status.success());
    });
}

#[test]
fn a_server_is_followed_to_its_names_new_address() {
    in_namespaces("a_server_is_followed_to_its_names_new_address", |machine| {
        machine.start_all();
        let hosts = [1, 2, 5, 4].into_iter().zip(SERVERS).map(|(at, n)| format!("{IPV4}{at} s{n}.example\n"));
        machine.write("hosts", &String::from_iter(hosts));
        machine.start(3, "192.0.2.5");
        machine.await_all_well();
        machine.running[0] = None;
        succeeds(&mut machine.keel(&["admin", "invite", "vic", "--out", "vic.invite", "--yes"]));
    });
}

#[test]
fn a_name_that_cannot_be_looked_up_is_named_as_the_cause() {
    in_namespaces("a_name_that_cannot_be_looked_up_is_named_as_the_cause", |machine| {
        let doctor = machine.keel(&["doctor"]).output().unwrap();
        let said = String::from_utf8_lossy(&doctor.stdout);
        assert!(said.contains("s1.example:7400 cannot be reached: failed to lookup"), "{said}");
        fails(&mut machine.keel(&["project", "ls", "--timeout", "2"]), 5, "unreachable");
    });
}
