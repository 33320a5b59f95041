//! Calls to which an SDK gives the same id, as the one for C++ does in processes that were forked.

use super::*;
use crate::harness::RING;

#[test]
fn a_second_first_attempt_is_a_new_call() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateways = [(); 2].map(|()| Gateway::start(&shell, ""));
    let copy = [
        "amz-sdk-invocation-id:one",
        "amz-sdk-request:attempt=1",
        "user-agent:aws-sdk-cpp/1.11",
        "x-amz-copy-source:demo/draft",
    ];
    let mut uploads = std::collections::BTreeSet::new();
    for (round, gateway) in [&gateways[0], &gateways[1], &gateways[0]].into_iter().enumerate() {
        shell.script(&format!("for name in draft put; do echo {round} | keel cp - keel://demo/$name; done"));
        assert_eq!(gateway.status("PUT /demo/copy", &copy, ""), 200);
        assert_eq!(shell.run("cat keel://demo/copy"), format!("{round}\n"));
        assert_eq!(gateway.attempt_of_cpp("PUT /demo/put", 1), 200);
        assert_eq!(shell.run("cat keel://demo/put"), "");
        assert!(uploads.insert(gateway.ask("POST /demo/big?uploads=", &copy[..3], "")));
        for (line, status, head) in
            [("DELETE /demo/draft", 204, 404), ("PUT /reef", 200, 200), ("DELETE /reef", 204, 404)]
        {
            assert_eq!(gateway.attempt_of_cpp(line, 1), status, "{line} in round {round}");
            let look = format!("HEAD {}", line.split_once(' ').unwrap().1);
            assert_eq!(gateway.status(&look, &[], ""), head, "{line} in round {round}");
        }
    }
}

#[test]
fn a_second_first_attempt_applies_in_a_new_bucket_of_the_same_name() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    for _ in 0..2 {
        assert_eq!(
            [gateway.status("PUT /reef", &[], ""), gateway.attempt_of_cpp("PUT /reef/a", 1)],
            [200; 2]
        );
        shell.run("rm keel://reef/a");
        assert_eq!(gateway.status("DELETE /reef", &[], ""), 204);
    }
}

#[test]
fn a_retry_that_may_be_of_either_of_two_calls_gets_neithers_success() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    assert_eq!(
        [1, 2, 1, 2].map(|number| gateway.attempt_of_cpp("PUT /demo/a", number)),
        [200, 200, 200, 503]
    );
    assert_eq!(shell.json("log keel://demo/a", "version").len(), 2);
}

#[test]
fn the_retry_of_a_call_with_a_used_id_applies_it_once_after_an_outage() {
    let mut cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "--timeout 2s");
    let insist = |mut numbers: std::ops::RangeFrom<u32>| {
        eventually("the call succeeds", || {
            gateway.attempt_of_cpp("PUT /demo/a", numbers.next().unwrap()) == 200
        });
    };
    insist(1..);

    cluster.kill(&RING);
    assert_eq!(gateway.attempt_of_cpp("PUT /demo/a", 1), 503);
    RING.into_iter().for_each(|name| cluster.restart(name));
    insist(2..);
    assert_eq!(Shell::new(&cluster).json("log keel://demo/a", "version").len(), 2);
}

#[test]
fn a_new_call_never_gets_the_success_of_one_whose_first_attempt_was_lost() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    assert_eq!([2, 1, 2].map(|number| gateway.attempt_of_cpp("PUT /demo/a", number)), [200, 503, 503]);
}

#[test]
fn a_call_with_a_used_id_is_not_dropped_if_its_first_attempt_is_lost() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    assert_eq!(gateway.attempt_of_cpp("PUT /demo/a", 1), 200);
    shell.script("echo between | keel cp - keel://demo/a");
    // The second call saves an empty file too. Only its retry arrives.
    if gateway.attempt_of_cpp("PUT /demo/a", 2) == 200 {
        assert_eq!(shell.run("cat keel://demo/a"), "", "a write that got 200 was dropped");
    }
}

#[test]
fn a_retry_that_may_be_a_new_call_succeeds_only_while_the_first_success_stands() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    shell.script("echo 1 | keel cp - keel://demo/source");
    assert_eq!(gateway.status("PUT /kelp", &[], ""), 200);
    for (line, source, success, change) in [
        (
            "PUT /demo/copy",
            Some("x-amz-copy-source:demo/source"),
            200,
            "echo 2 | keel cp - keel://demo/source",
        ),
        ("DELETE /demo/never", None, 204, "echo 1 | keel cp - keel://demo/never"),
        ("PUT /reef", None, 200, "keel project rm reef --yes"),
        ("DELETE /kelp", None, 204, "keel project create kelp"),
    ] {
        let attempt = |number: u32| {
            let number = format!("amz-sdk-request:attempt={number}");
            let headers = ["amz-sdk-invocation-id:one", &number, "user-agent:aws-sdk-cpp/1.11"];
            gateway.status(line, &[&headers[..], source.as_slice()].concat(), "")
        };
        assert_eq!([1, 2].map(attempt), [success; 2], "{line}");
        shell.script(change);
        assert_eq!(attempt(2), 503, "{line}");
    }
}

#[test]
fn a_first_attempt_that_a_proxy_repeats_applies_once() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateways = [(); 2].map(|()| Gateway::start(&shell, ""));
    let first = ["amz-sdk-invocation-id:one", "amz-sdk-request:attempt=1", "user-agent:aws-sdk-cpp/1.11"];
    let proxied = |line| gateways[0].sign(line, &first, "") + "via:1.1 proxy\r\ncontent-length:0\r\n\r\n";

    let put = proxied("PUT /demo/a");
    assert_eq!(gateways.each_ref().map(|gateway| gateway.status_of(&put)), ["200"; 2]);
    shell.script("echo later | keel cp - keel://demo/a");
    assert_eq!(gateways[1].status_of(&put), "503");
    assert_eq!(gateways.each_ref().map(|gateway| gateway.attempt_of_cpp("PUT /demo/a", 2)), [503; 2]);
    assert_eq!(shell.run("cat keel://demo/a"), "later\n", "one call applied twice");
    assert_eq!(shell.json("log keel://demo/a", "version").len(), 2);

    let (create, delete) = (proxied("PUT /reef"), proxied("DELETE /reef"));
    assert_eq!([&create, &delete, &create].map(|it| gateways[0].status_of(it)), ["200", "204", "503"]);
    assert_eq!(gateways[0].status("PUT /reef", &[], ""), 200);
    assert_eq!(gateways[1].status_of(&delete), "503");
    assert_eq!(gateways.each_ref().map(|gateway| gateway.attempt_of_cpp("DELETE /reef", 2)), [503; 2]);
    assert_eq!(gateways[0].status("HEAD /reef", &[], ""), 200);
}

#[test]
fn calls_with_one_id_and_other_labels_or_conditions_are_not_one_call() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    let retry = ["amz-sdk-invocation-id:one", "amz-sdk-request:attempt=2", "user-agent:aws-sdk-cpp/1.11"];
    let put = |header| gateway.status("PUT /demo/a", &[&retry[..], &[header]].concat(), "");
    assert_eq!(
        ["x-amz-meta-state:running", "x-amz-meta-state:done", "if-none-match:*"].map(put),
        [200, 200, 412]
    );
    assert_eq!(shell.json("log keel://demo/a", "version").len(), 2);
}
