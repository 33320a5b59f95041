//! The cluster's file, as people type it. `keel admin init` refuses what cannot work, and takes ordinary spellings.

use std::fs;
use std::process::Command;

use keel_server::Folder;

use crate::harness::{fails, succeeds};
use crate::site_by_site::{Installation, SITES};

/// A sound file, in which server a-1 is at a.example, and so on.
struct Typist {
    cluster: Installation,
    sound: String,
}

impl Typist {
    fn new() -> Self {
        let cluster = Installation::prepared();
        let mut sound = cluster.file().replace("[sites]", "[config]\n[sites]");
        for site in SITES {
            let line = sound.lines().find(|line| line.starts_with(&format!("{site}-1"))).unwrap();
            let key = line.split('"').find(|word| word.starts_with("primary:")).unwrap();
            let named = format!(
                "{site}-1 = {{ site = \"{site}\", address = \"{site}.example:7400\", key = \"{key}\" }}"
            );
            sound = sound.replace(line, &named);
        }
        Self { cluster, sound }
    }

    fn init(&self, from: &str, to: &str) -> Command {
        assert!(self.sound.contains(from), "{from}");
        let _ = fs::remove_dir_all(self.cluster.path("keel-servers"));
        fs::write(self.cluster.path("typed.toml"), self.sound.replacen(from, to, 1)).unwrap();
        self.cluster.admin(&["init", "typed.toml"])
    }

    #[track_caller]
    fn is_refused(&self, from: &str, to: &str, cause: &str) {
        fails(&mut self.init(from, to), 1, cause);
        assert!(!self.cluster.path("keel-servers").exists(), "{to}");
    }

    fn founds(&self, from: &str, to: &str) -> Folder {
        succeeds(&mut self.init(from, to));
        Folder::new(self.cluster.path("keel-servers/a-1"))
    }

    fn unit(&self, from: &str, to: &str) -> String {
        fs::read_to_string(self.founds(from, to).path().join("keel.service")).unwrap()
    }
}

#[test]
fn an_address_that_cannot_work_is_refused_with_the_cause() {
    let typist = Typist::new();
    for (address, cause) in [
        ("https://b.example:7400", "the address of b-1, \"https://b.example:7400\", is a URL"),
        (" b.example:7400", "has a space"),
        ("b.example", "is not host:port"),
        ("b.example:0", "a port from 1"),
        ("2001:db8::1:7400", "goes in brackets"),
        ("0.0.0.0:7400", "not one that others can dial"),
        ("[::]:7400", "not one that others can dial"),
        ("A.example.:7400", "a-1 and b-1 have one address"),
        ("A.example:7402", "on one machine"),
        ("localhost:7400", "on loopback"),
        ("127.0.0.1:7400", "on loopback"),
    ] {
        typist.is_refused("b.example:7400", address, cause);
    }
    for address in ["B.Example.:7400", "b_1:7400", "192.0.2.1:7400", "[2001:db8::1]:7400"] {
        typist.founds("b.example:7400", address);
    }
}

#[test]
fn a_value_that_cannot_work_is_refused_with_the_cause() {
    let typist = Typist::new();
    for (setting, cause) in [
        ("memory_bytes = 8", "memory_bytes is only 8 bytes"),
        ("memory_bytes = \"2MB\"", "a primary needs a memory_bytes of at least"),
        ("upload_minutes = 2", "upload_minutes must be at least 10"),
        ("refill_bytes_per_second = \"100Mb\"", "could mean bits"),
        ("scrub_bytes_per_second = \"100 mb\"", "could mean bits"),
        ("cache_bytes = 500", "cache_bytes is only 500 bytes"),
        ("scrub_bytes_per_second = \"16\"", "is only 16 bytes"),
        ("scrub_bytes_per_second = 0", "cannot be 0"),
        ("cache_bytes = \"lots\"", "give a size"),
        ("cache_bytes = -1", "give a size"),
        ("metrics = \"7401\"", "metrics = \"7401\" is not host:port"),
        ("metrics = \"http://localhost:7401/metrics\"", "is a URL"),
        ("metrics = \"0.0.0.0:7400\"", "a port of its own"),
        ("listen = \":7400\"", "listen = \":7400\" is not host:port"),
    ] {
        typist.is_refused("[config]", &format!("[config]\n{setting}"), cause);
    }
    typist.is_refused("a = {  }", "a = { d = 900 }", "a and d have two round trips, 900 and 100");
    typist.is_refused("b = { a = 100 }", "b = { a = -100 }", "a round trip is from 0");
    typist.is_refused("b = { a = 100 }", "b = { a = \"0.1s\" }", "a round trip is from 0");
    typist.is_refused("b = { a = 100 }", "b = { a = 0.100 }", "round trips are in milliseconds");
    typist.is_refused("a = {  }", "a = {}\nA = { a = 1, b = 1, c = 1, d = 1 }", "differ only in case");
    typist.is_refused("name = \"test\"", "name = \" \"", "name is empty");
    for folder in ["keel", "~/keel", "/srv/../keel", "/", ""] {
        typist.is_refused("name =", &format!("folder = {folder:?}\nname ="), "is not a full path");
    }
    typist.is_refused("name =", "folder = \"/srv/a\\nUser=root\"\nname =", "control character");

    let key = succeeds(&mut typist.cluster.admin(&["prepare", "cache", "--secondary"]));
    let cache = format!("site = 'a', address = 'cache:7400', key = {key:?}, config.memory_bytes = '64MiB'");
    typist.is_refused("[servers]", &format!("[servers]\ncache = {{ {cache} }}"), "at least \"100MB\"");
}

#[test]
fn a_file_in_utf_16_works_and_one_in_latin_1_is_refused_with_its_line() {
    let typist = Typist::new();
    let init = |bytes: Vec<u8>| {
        fs::write(typist.cluster.path("typed.toml"), bytes).unwrap();
        typist.cluster.admin(&["init", "typed.toml"])
    };
    fails(&mut init([b"\n# Troms\xf8\n", typist.sound.as_bytes()].concat()), 1, "line 2 is not in UTF-8");
    succeeds(&mut init(
        format!("\u{feff}{}", typist.sound).encode_utf16().flat_map(u16::to_le_bytes).collect(),
    ));
}

#[test]
fn ordinary_spellings_mean_what_they_say() {
    let typist = Typist::new();
    let sizes = "[config]\ncache_bytes = '10GB'\nmemory_bytes = ' 1.5 gib'\nscrub_bytes_per_second = 8e6";
    let config = typist.founds("[config]", sizes).config().unwrap();
    let read = (config.cache_bytes, config.memory_bytes, config.scrub_bytes_per_second.get());
    assert_eq!(read, (10_000_000_000, 3 << 29, 8_000_000));

    for (trip, ms) in [("30.5", 31), ("'30 ms'", 30), ("'30ms'", 30), ("'0.3 ms'", 1)] {
        let directory =
            typist.founds("b = { a = 100 }", &format!("b = {{ a = {trip} }}")).directory().unwrap();
        let [a, b] = ["a", "b"].map(|site| directory.site_named(site).unwrap());
        assert_eq!(directory.sites[&b].round_trips_ms, [(a, ms)]);
    }
    typist.founds("a = {  }", "a = { d = 100 }");
    typist.founds("key = \"", "key = \" ");
    typist.founds("administrators = [\"", "administrators = [\" ");
    typist.founds("name =", "\u{feff}# From Notepad.\r\nname =");
}

#[test]
fn the_unit_names_its_folder_as_systemd_reads_it() {
    let typist = Typist::new();
    let unit = |folder: &str| typist.unit("name =", &format!("folder = '{folder}'\nname ="));
    let has = |unit: &str, line: &str| assert!(unit.lines().any(|it| it == line), "{line} is not in {unit}");

    let odd = unit(r#"/srv/keel data/100%/$HOME/a"b\c/{name}"#);
    has(&odd, r#"ExecStart=keel serve "/srv/keel data/100%%/$$HOME/a\"b\\c/{name}""#);
    has(&odd, r#"ReadWritePaths="/srv/keel data/100%%/$HOME/a\"b\\c/{name}""#);
    has(&odd, r#"RequiresMountsFor="/srv/keel data/100%%/$HOME/a\"b\\c/{name}""#);

    let disks = typist.unit("[config]", "[config]\ncontent_folders = ['/mnt/a', '/mnt/b c']");
    has(&disks, r#"ReadWritePaths=/var/lib/keel /mnt/a "/mnt/b c""#);
    has(&disks, r#"RequiresMountsFor=/var/lib/keel /mnt/a "/mnt/b c""#);

    for hidden in ["/home/keel", "/root/keel", "/var/tmp/keel"] {
        let unit = unit(hidden);
        has(&unit, &format!("BindPaths={hidden}"));
        has(&unit, "ProtectHome=tmpfs");
    }
    let plain = unit("/homework");
    has(&plain, "ProtectHome=yes");
    assert!(!plain.contains("BindPaths") && !plain.contains("Capabilities"), "{plain}");
    has(&typist.unit("a.example:7400", "a.example:443"), "AmbientCapabilities=CAP_NET_BIND_SERVICE");
}

#[test]
fn a_server_refuses_to_start_with_a_setting_that_cannot_work() {
    let cluster = crate::site_by_site::Installation::prepared();
    crate::harness::succeeds(&mut cluster.admin(&["init", "cluster.toml"]));
    fs::copy(cluster.path("keel-servers/a-1/founding.keel"), cluster.path("a-1/founding.keel")).unwrap();
    let utf_16 =
        |text: &str| Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes));
    for (file, why) in [
        (b"memory_bytes = 8192".to_vec(), "memory_bytes is only 8192 bytes"),
        (utf_16("upload_minutes = 1"), "upload_minutes must be at least 10"),
        (b"threads = 1\n# Troms\xf8".to_vec(), "line 2 is not in UTF-8"),
    ] {
        fs::write(cluster.path("a-1/server.toml"), file).unwrap();
        crate::harness::fails(&mut cluster.keel("nobody", &["doctor", "a-1"]), 1, why);
        let mut server = cluster.keel("nobody", &["serve", "--exit-with-parent", "a-1"]);
        let (input, _open) = std::io::pipe().unwrap();
        crate::harness::fails(server.stdin(input), 1, why);
    }
}
