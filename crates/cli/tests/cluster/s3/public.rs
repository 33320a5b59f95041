//! `keel s3 --public`, as a stranger finds it.

use super::*;

const FILES: &str =
    "mkdir -p t/a/open/deep t/a/open-not; cd t; echo hidden | tee a/open-not/x a/opener a/zz zz > a/b
    for name in 1 2 3 deep/4 gone; do echo hidden > a/open/$name; done; keel cp -r ./ keel://demo/
    keel snapshot create keel://demo old; keel project create other; keel cp zz keel://other/a/open/1
    for name in 1 2 3 deep/4; do echo shown | keel cp - keel://demo/a/open/$name; done";

impl Gateway {
    pub(super) fn public(shell: &Shell, address: &str) -> Self {
        let mut command = shell.command(&format!("s3 --json --listen 127.0.0.1:0 --public {address}"));
        let mut process = Process(command.stdout(Stdio::piped()).spawn().unwrap());
        let line = BufReader::new(process.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        let told: serde_json::Value = serde_json::from_str(&line).unwrap();
        let host = told["endpoint"].as_str().unwrap().trim_start_matches("http://").into();
        Self { _process: process, host, id: String::new(), secret: String::new() }
    }

    /// The status and the whole text of the answer to a request that is not signed.
    pub(super) fn unsigned(&self, line: &str, headers: &[&str]) -> (u16, String) {
        let (headers, mut answer) =
            (String::from_iter(headers.iter().map(|it| format!("{it}\r\n"))), String::new());
        let request = format!("{line} HTTP/1.1\r\nhost:{}\r\n{headers}connection:close\r\n\r\n", self.host);
        self.begin(&request).read_to_string(&mut answer).unwrap();
        (answer[9..12].parse().unwrap(), answer)
    }

    /// The objects and then the folders of a listing.
    fn listed(&self, query: &str) -> String {
        let (status, page) = self.unsigned(&format!("GET /demo?{query}"), &[]);
        assert_eq!(status, 200, "{page}");
        let folders = elements(&page, "CommonPrefixes><Prefix");
        [elements(&page, "Key"), folders].concat().join(" ")
    }
}

#[test]
fn only_the_current_files_of_the_named_folder_can_be_read() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(&format!("{FILES}; keel rm keel://demo/a/open/gone"));
    let mut gateway = Gateway::public(&shell, "keel://demo/a/open");
    assert!(gateway.unsigned("GET /demo/a/open/deep/4", &[]).1.ends_with("shown\n"));

    let missing =
        |path: &str| {
            let answer = gateway.unsigned(&format!("GET {path}"), &[]).1;
            let lines = answer.split_once("<Resource>").expect(&answer).0.lines();
            String::from_iter(lines.filter(|it| {
                !["date", "x-amz-req", "content-length"].iter().any(|name| it.starts_with(name))
            }))
        };
    assert!(missing("/demo/a/open/none").starts_with("HTTP/1.1 404"));
    for path in [
        "a/open/gone",
        "a/open-not/x",
        "a/opener",
        "a/b",
        "a/open/../b",
        "a/open/%2E%2E/b",
        "a/open%2F..%2Fb",
        "/zz",
    ] {
        assert_eq!(missing(&format!("/demo/{path}")), missing("/demo/a/open/none"), "{path}");
    }
    for bucket in ["other", "demo.AT.old", "demo@old", "demo%40old", "demo@2027-01-01T00:00:00Z"] {
        assert_eq!(missing(&format!("/{bucket}/a/open/1")), missing("/none/a/open/1"), "{bucket}");
    }
    assert_eq!(elements(&gateway.unsigned("GET /", &[]).1, "Name"), ["demo"]);

    let by_host = "GET /demo/a/open/1 HTTP/1.1\r\nhost:other.localhost\r\n\r\n";
    assert_eq!(gateway.status_of(by_host), "400");

    // The profile's own key opens nothing more.
    Gateway { id: gateway.id, secret: gateway.secret, .. } = Gateway::start(&shell, "");
    assert_eq!(
        [gateway.status("GET /demo/a/open/1", &[], ""), gateway.status("GET /demo/zz", &[], "")],
        [200, 404]
    );
    for line in [
        "GET /demo/a/open/1?versionId=1",
        "GET /demo/a/open/1?%76ersionId=1",
        "GET /demo/a/open/1?attributes=",
        "GET /demo/a/open/1?uploadId=1",
        "GET /demo/a/open/1?response-content-type=text",
        "GET /demo?versions=",
        "GET /demo?uploads=",
        "PUT /demo/a/open/1",
        "PUT /new",
        "POST /demo/a/open/1?uploads=",
        "POST /demo?delete=",
        "DELETE /demo/a/open/1",
    ] {
        let copy = gateway.unsigned(line, &["x-amz-copy-source:demo/zz"]).0;
        assert_eq!([gateway.unsigned(line, &[]).0, gateway.status(line, &[], ""), copy], [403; 3], "{line}");
    }
    assert_eq!(shell.run("cat keel://demo/a/open/1"), "shown\n");

    for version in ["", "list-type=2&"] {
        let listed = |query| gateway.listed(&format!("{version}{query}"));
        for query in ["", "prefix=a/", "prefix=a/open", "prefix=a/open/", "delimiter=z"] {
            assert_eq!(listed(query), "a/open/1 a/open/2 a/open/3 a/open/deep/4", "{query}");
        }
        assert_eq!(
            [
                "delimiter=/",
                "delimiter=/&prefix=a/",
                "delimiter=/&prefix=a/open/d",
                "prefix=a/open-",
                "prefix=z"
            ]
            .map(listed),
            ["a/", "a/open/", "a/open/deep/", "", ""]
        );
    }
    for path in ["/", "/demo", "/demo/a/", "/demo/a/open-not/", "/demo/a/open/?after=a/open/z", "/other/"] {
        let page = gateway.unsigned(&format!("GET {path}"), &["accept:text/html"]).1;
        assert!(
            page.contains("<h1>")
                && !["zz", "opener", "/x", "other", "gone"].iter().any(|it| page.contains(it)),
            "{page}"
        );
    }
}

#[test]
fn a_listing_goes_on_only_from_a_page_that_the_gateway_gave() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(FILES);
    let kinds =
        [("", "marker", "NextMarker"), ("list-type=2&", "continuation-token", "NextContinuationToken")];
    let rest = |gateway: &Gateway, (version, parameter, element)| {
        let page = gateway.ask(&format!("GET /demo?{version}max-keys=2"), &[], "").1;
        let escaped =
            String::from_iter(elements(&page, element)[0].bytes().map(|byte| format!("%{byte:02X}")));
        format!("{version}{parameter}={escaped}")
    };
    // An ordinary gateway's places have no secret in them, so a stranger could make these.
    let of_the_past = kinds.map(|kind| rest(&Gateway::start(&shell, ""), kind));
    shell.run("rm keel://demo/a/open/gone");
    let [one, restarted] = [(); 2].map(|()| Gateway::public(&shell, "keel://demo/a/open/"));
    for query in of_the_past {
        assert_eq!(one.unsigned(&format!("GET /demo?{query}"), &[]).0, 409, "{query}");
    }
    for kind in kinds {
        assert_eq!(restarted.listed(&rest(&one, kind)), "a/open/3 a/open/deep/4");
    }
}

#[test]
fn a_project_that_takes_the_public_ones_name_is_not_public() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.run("project create reef");
    let gateway = Gateway::public(&shell, "keel://reef");
    shell.script("keel project rm reef; keel project create reef; echo hidden | keel cp - keel://reef/a");
    for line in ["GET /reef/a", "GET /reef", "GET /reef/a"] {
        assert_eq!(gateway.unsigned(line, &[]).0, 404, "{line}");
    }
}

#[test]
fn a_public_snapshot_shows_its_own_files_until_it_is_removed() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("echo then | keel cp - keel://demo/a; keel snapshot create keel://demo v1; echo now | keel cp - keel://demo/a");
    let gateway = Gateway::public(&shell, "keel://demo@v1");
    for bucket in ["demo.AT.v1", "demo@v1"] {
        assert!(gateway.unsigned(&format!("GET /{bucket}/a"), &[]).1.ends_with("then\n"));
    }
    assert_eq!(gateway.unsigned("GET /demo/a", &[]).0, 404);
    shell.run("snapshot rm --yes keel://demo v1");
    assert_eq!(gateway.unsigned("GET /demo.AT.v1/a", &[]).0, 410);
}

#[test]
fn an_address_that_cannot_be_served_stops_the_gateway_at_its_start() {
    let cluster = Cluster::start();
    let (shell, start) = (Shell::new(&cluster), "s3 --listen 127.0.0.1:0 --public keel://");
    shell.fails(&format!("{start}none"), 3, "none");
    shell.fails(&format!("{start}demo@none"), 3, "snapshot");
    shell.fails(&format!("{start}demo/hello.txt"), 3, "there is no folder");
    shell.fails(&format!("{start}demo --public keel://demo/"), 1, "twice");
    Shell::stranger(&cluster).fails(&format!("{start}demo"), 6, "");
}

#[test]
fn a_listings_place_does_not_show_the_name_at_which_its_ring_ends() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(&format!("{FILES}; keel admin split --at demo/zzzzzzzzzzzz --yes"));
    let gateway = Gateway::public(&shell, "keel://demo/a/open");
    // Six of its letters, in base64, and that in hex.
    for (version, element, name) in
        [("", "NextMarker", "enp6enp6"), ("list-type=2&", "NextContinuationToken", "656e7036656e7036")]
    {
        let page = gateway.unsigned(&format!("GET /demo?{version}max-keys=1"), &[]).1;
        assert!(!elements(&page, element)[0].contains(name), "{page}");
    }
}

#[test]
fn a_private_projects_folder_is_served_decrypted_and_no_answer_has_a_version_id() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.run("project create --private --no-recovery-key reef");
    let enabled = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    assert_eq!(Gateway::start(&shell, "").status("PUT /reef?versioning=", &[], enabled), 200);
    shell.script("seq 500000 > n; keel cp n 'keel://reef/open/<b>'; keel cp n keel://reef/opener");
    let gateway = Gateway::public(&shell, "keel://reef/open --yes");
    assert!(gateway.unsigned("GET /reef/open/%3Cb%3E", &["range:bytes=-7"]).1.ends_with("\n500000\n"));
    assert_eq!(gateway.unsigned("GET /reef/opener", &[]).0, 404);
    assert!(gateway.unsigned("GET /reef/", &["accept:text/html"]).1.contains(">&lt;b&gt;<"));
    let (status, answer) = gateway.unsigned("GET /reef/open/%3Cb%3E", &["if-none-match:*"]);
    assert!(status == 304 && !answer.contains("version-id"), "{answer}");
}

#[test]
fn a_page_repeats_its_marker_still_sealed() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(FILES);
    let gateway = Gateway::public(&shell, "keel://demo/a/open");
    let first = gateway.unsigned("GET /demo?max-keys=1", &[]).1;
    let sealed = elements(&first, "NextMarker");
    let second = gateway.unsigned(&format!("GET /demo?marker={}", sealed[0]), &[]).1;
    assert_eq!(elements(&second, "Marker"), sealed);
}

#[test]
fn a_delimiter_may_straddle_the_end_of_the_folders_name() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(FILES);
    let gateway = Gateway::public(&shell, "keel://demo/a/open");
    let listed = gateway.listed("prefix=a/o&delimiter=/d");
    assert_eq!(listed, "a/open/1 a/open/2 a/open/3 a/open/gone a/open/d");
}

#[test]
fn a_listing_goes_on_at_a_marker_that_comes_back_still_encoded() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script(
        "mkdir t; cd t; touch 'r 1' \"$(printf 'r 1\\tb')\" 'r 2' y=1 y=2; keel rm keel://demo/hello.txt; keel cp * keel://demo/
        keel snapshot create keel://demo s",
    );
    let (own, public) = (Gateway::start(&shell, ""), Gateway::public(&shell, "keel://demo"));
    for (bucket, is_public) in [("demo", false), ("demo.AT.s", false), ("demo", true)] {
        let (mut keys, mut next) = (Vec::new(), Some(String::new()));
        while let Some(marker) = next.filter(|_| keys.len() < 9) {
            let marker = marker.replace('%', "%25").replace('[', "%5B").replace(':', "%3A");
            let line = format!("GET /{bucket}?encoding-type=url&marker={marker}&max-keys=1");
            let (_, page) = if is_public { public.unsigned(&line, &[]) } else { own.ask(&line, &[], "") };
            keys.extend(element(&page, "Key"));
            next = element(&page, "NextMarker");
        }
        assert_eq!(keys, ["r%201", "r%201%09b", "r%202", "y%3D1", "y%3D2"], "{bucket}, public: {is_public}");
    }
}
