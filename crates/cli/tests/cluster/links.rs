//! `keel doctor` between two machines, which need no cluster.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::Value;

use crate::harness::keel;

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
