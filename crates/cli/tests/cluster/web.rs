//! `keel web`, asked what no honest browser would ask. The tests in `crates/web/tests` use a browser.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::process::Stdio;

use keel_client::{HOME_VARIABLE, Profile};

use crate::harness::{Cluster, PATIENCE, Process, fails, keel, succeeds};

const OWN_PAGE: &str = "Sec-Fetch-Site: same-origin";

struct Site {
    _process: Process,
    host: String,
    /// One for each user.
    tokens: Vec<String>,
}

struct Session {
    prefix: String,
    /// The header that a browser would send.
    cookie: String,
}

struct Answer {
    status: u16,
    head: String,
    body: String,
}

impl Site {
    fn start(cluster: &Cluster, others: &[&str]) -> Self {
        let mut command = cluster.keel(&["web", "--json", "--listen", "127.0.0.1:0"]);
        command.args(others.iter().flat_map(|folder| ["--user", folder]));
        let mut process = Process(command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
        let (mut host, mut tokens) = (String::new(), Vec::new());
        for line in BufReader::new(process.0.stdout.as_mut().unwrap()).lines().take(1 + others.len()) {
            let line: serde_json::Value = serde_json::from_str(&line.unwrap()).unwrap();
            let (url, token) = line["url"].as_str().unwrap().split_once("/?token=").unwrap();
            host = url.trim_start_matches("http://").to_owned();
            tokens.push(token.to_owned());
        }
        Self { _process: process, host, tokens }
    }

    /// Sends all but the last `withheld` bytes of the request.
    fn send(&self, line: &str, headers: &[&str], body: &str, withheld: usize) -> String {
        let headers = String::from_iter(headers.iter().map(|header| format!("{header}\r\n")));
        let (host, length) = (&self.host, body.len());
        let request = format!(
            "{line} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\nContent-Length: {length}\r\n{headers}\r\n{body}"
        );
        let (mut stream, mut answer) = (TcpStream::connect(host).unwrap(), String::new());
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.write_all(&request.as_bytes()[..request.len() - withheld]).unwrap();
        if withheld > 0 {
            stream.shutdown(Shutdown::Write).unwrap();
        }
        _ = stream.read_to_string(&mut answer);
        answer
    }

    fn ask(&self, line: &str, headers: &[&str], body: &str) -> Answer {
        let answer = self.send(line, headers, body, 0);
        let (head, body) = answer.split_once("\r\n\r\n").unwrap();
        Answer { status: head[9..12].parse().unwrap(), head: head.into(), body: body.into() }
    }

    fn sign_in(&self, user: usize) -> Session {
        let answer = self.ask(&format!("GET /?token={}", self.tokens[user]), &[], "");
        let prefix = answer.header("location").strip_suffix("/projects").unwrap();
        let (cookie, attributes) = answer.header("set-cookie").split_once("; ").unwrap();
        assert_eq!(attributes, format!("Path={prefix}/; HttpOnly; SameSite=Lax"));
        Session { prefix: prefix.into(), cookie: format!("Cookie: {cookie}") }
    }
}

impl Answer {
    fn header(&self, name: &str) -> &str {
        self.head.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": ")).unwrap_or_default()
    }
}

#[test]
fn only_a_users_own_session_opens_their_pages() {
    let cluster = Cluster::start();
    let own = cluster.profile();
    Profile::create(
        cluster.folder().join("guest"),
        &own.directory().founding,
        &keel_net::random_key(),
        own.site(),
    )
    .unwrap();
    let site = Site::start(&cluster, &["guest"]);
    for wrong in ["", &site.tokens[0][..39], &"0".repeat(40)] {
        let answer = site.ask(&format!("GET /?token={wrong}"), &[], "");
        assert_eq!((answer.status, answer.header("set-cookie")), (403, ""));
    }

    let (owner, guest) = (site.sign_in(0), site.sign_in(1));
    let hello = |site: &Site, prefix: &str, headers: &[&str]| {
        site.ask(&format!("GET {prefix}/projects/demo/content?path=hello.txt"), headers, "").status
    };
    assert_eq!(hello(&site, &owner.prefix, &[&owner.cookie]), 200);
    assert_eq!(hello(&site, &owner.prefix, &[]), 403);
    assert_eq!(hello(&site, &owner.prefix, &[&guest.cookie]), 403);
    assert_eq!(
        hello(&site, &guest.prefix, &[&guest.cookie]),
        403,
        "the project is not shared with the guest"
    );
    let open = site.ask("GET /", &[], "");
    assert!(!open.body.contains(&owner.prefix) && !open.head.contains(&owner.prefix));

    // A token outlives the program. A cookie outlives neither the program nor a sign-out.
    let later = Site::start(&cluster, &[]);
    assert_eq!(later.tokens[0], site.tokens[0]);
    assert_eq!(hello(&later, &owner.prefix, &[&owner.cookie]), 403);
    site.ask(&format!("POST {}/sign-out", owner.prefix), &[&owner.cookie, OWN_PAGE], "");
    assert_eq!(hello(&site, &owner.prefix, &[&owner.cookie]), 403);

    let help = succeeds(keel(&["web", "--help"]).env(HOME_VARIABLE, own.folder()));
    assert!(help.contains("[default: 127.0.0.1:7480]"), "{help}");
}

#[test]
fn no_request_from_elsewhere_or_cut_short_or_outdated_changes_a_file() {
    let cluster = Cluster::start();
    let site = Site::start(&cluster, &[]);
    let Session { prefix, cookie } = site.sign_in(0);
    let put = |latest: u64| format!("PUT {prefix}/projects/demo/content?path=note&latest={latest}");
    let elsewhere =
        ["Sec-Fetch-Site: same-site", "Origin: http://127.0.0.1:1", "Origin: null", "Accept: */*"];
    for header in elsewhere {
        assert_eq!(site.ask(&put(0), &[&cookie, header], "").status, 403, "{header}");
    }
    for length in [100, 3_000_000] {
        let answer = site.send(&put(0), &[&cookie, OWN_PAGE], &"x".repeat(length), 1);
        assert!(!answer.contains("200 OK"), "{answer}");
    }
    fails(&mut cluster.keel(&["log", "keel://demo/note"]), 3, "no such file");

    let origin = format!("Origin: http://{}", site.host);
    assert_eq!(site.ask(&put(0), &[&cookie, &origin], "first").status, 200);
    assert_eq!(site.ask(&put(1), &[&cookie, OWN_PAGE], "second").status, 200);
    let post = |route: &str| format!("POST {prefix}/projects/demo/{route}&path=note&latest=1");
    for outdated in [put(1), post("delete?"), post("restore?version=1")] {
        assert_eq!(site.ask(&outdated, &[&cookie, OWN_PAGE], "").status, 409, "{outdated}");
    }
    assert_eq!(succeeds(&mut cluster.keel(&["cat", "keel://demo/note"])), "second");
}

#[test]
fn stored_bytes_are_served_inert_and_by_range() {
    let cluster = Cluster::start();
    let site = Site::start(&cluster, &[]);
    let Session { prefix, cookie } = site.sign_in(0);
    let address = |path: &str| format!("{prefix}/projects/demo/content?path={path}");
    for (path, media_type) in [("a%0D%0A%22.html", "application/octet-stream"), ("a.svg", "image/svg+xml")] {
        site.ask(&format!("PUT {}&latest=0", address(path)), &[&cookie, OWN_PAGE], "0123456789");
        let answer = site.ask(&format!("GET {}", address(path)), &[&cookie], "");
        assert_eq!(
            (answer.header("content-type"), answer.header("x-content-type-options")),
            (media_type, "nosniff")
        );
        assert_eq!(answer.header("content-disposition"), format!("attachment; filename*=UTF-8''{path}"));
        assert!(answer.header("content-security-policy").starts_with("sandbox; default-src 'none'"));
    }

    let get = |headers: &[&str]| {
        let answer = site.ask(&format!("GET {}", address("a.svg")), &[headers, &[&cookie]].concat(), "");
        format!("{} {}", answer.status, answer.body)
    };
    assert_eq!(get(&["Range: bytes=2-4"]), "206 234");
    assert_eq!(get(&["Range: bytes=7-"]), "206 789");
    assert_eq!(get(&["Range: bytes=-2"]), "206 89");
    assert_eq!(get(&["Range: bytes=8-18446744073709551615"]), "206 89");
    assert_eq!(get(&["Range: bytes=10-"]), "200 0123456789");
    assert_eq!(get(&["Range: bytes=7-", "If-Range: \"another\""]), "200 0123456789");
}

#[test]
fn the_first_page_lists_projects_while_the_catalog_has_no_quorum() {
    let cluster = Cluster::start();
    // The demo project's ring has no member in Tokyo, so it keeps its quorum.
    cluster.kill(&["tokyo-primary", "miami-primary", "seattle-primary"]);
    let site = Site::start(&cluster, &[]);
    let Session { prefix, cookie } = site.sign_in(0);
    let page = site.ask(&format!("GET {prefix}/projects"), &[&cookie], "");
    assert_eq!(page.status, 200, "{}", page.body);
    assert!(page.body.contains("/projects/demo") && page.body.contains("may be missing"), "{}", page.body);
}
