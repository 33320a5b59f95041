//! An address that is accepted is written and read back the same: a file's, with its snapshot or time, and a server's.
#![no_main]

use keel_client::fuzzed::parse_time;
use keel_client::{name_at, split_name};
use keel_fuzz::write_seeds;
use keel_proof::Time;
use keel_sync::Address;

const SEEDS: [&str; 6] = [
    "keel://lab@paper-1/data/größe.csv",
    "keel://lab@2027-03-01T09:00:00Z/data/",
    "keel://lab@2027-03-01 09:00:00.25+05:30",
    "Keel.example.:7400",
    "192.0.2.1:7400",
    "[2001:db8::1]:7400",
];

/// In 2041.
const NOW: Time = Time(1 << 51);

fn check_file(address: Address) {
    assert_eq!(address.url().parse(), Ok(address.clone()));
    assert!(!address.to_string().contains(char::is_control));
    assert_eq!(address.join("name").name_in(&address), "name");
    let (project, Some(when)) = split_name(&address.project) else { return };
    if let Ok(time) = parse_time(when, NOW) {
        assert_eq!(split_name(&name_at(project, time)).1.map(|when| parse_time(when, time)), Some(Ok(time)));
    }
}

fn check_server(address: keel_net::Address) {
    let host = address.host.to_string();
    let host = if host.contains(':') { format!("[{host}]") } else { host };
    assert_eq!(format!("{host}:{}", address.port).parse(), Ok(address));
}

libfuzzer_sys::fuzz_target!(init: write_seeds("address", SEEDS.map(Vec::from)), |bytes: &[u8]| {
    let text = String::from_utf8_lossy(bytes);
    text.parse().into_iter().for_each(check_file);
    text.parse().into_iter().for_each(check_server);
});
