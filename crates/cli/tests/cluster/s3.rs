//! `keel s3`, asked by hand. The tests in `crates/s3/tests` use real S3 tools.

mod history;
mod links;
mod memory;
mod public;
mod shared_ids;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::thread;
use std::time::SystemTime;

use hmac::{Hmac, KeyInit, Mac};
use keel_client::HOME_VARIABLE;
use keel_proof::Condition;
use keel_proof::catalog::{Project, Record};
use sha2::{Digest, Sha256};

use crate::harness::{Cluster, KEEL, PATIENCE, Process, eventually, raise_file_limit};
use crate::projects::Shell;

pub struct Gateway {
    _process: Process,
    host: String,
    id: String,
    secret: String,
}

/// The text of the first element of this name.
pub fn element(xml: &str, name: &str) -> Option<String> {
    Some(xml.split_once(&format!("<{name}>"))?.1.split_once('<')?.0.to_owned())
}

impl Gateway {
    pub fn start(shell: &Shell, options: &str) -> Self {
        Self::run(shell.command(format!("s3 --json --listen 127.0.0.1:0 {options}").trim_end()))
    }

    pub fn run(mut command: std::process::Command) -> Self {
        let mut process = Process(command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
        let line = BufReader::new(process.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        let told: serde_json::Value = serde_json::from_str(&line).unwrap();
        let [host, id, secret] = ["AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"]
            .map(|name| told["environment"][name].as_str().unwrap().trim_start_matches("http://").to_owned());
        Self { _process: process, host, id, secret }
    }

    /// The first line and the signed headers of a request. Other headers and the empty line are still to follow.
    fn sign(&self, line: &str, headers: &[&str], body: &str) -> String {
        self.sign_payload(line, headers, hex::encode(Sha256::digest(body)))
    }

    fn sign_payload(&self, line: &str, headers: &[&str], payload: String) -> String {
        let sha256 = |text: &str| hex::encode(Sha256::digest(text));
        let now = humantime::format_rfc3339_seconds(SystemTime::now()).to_string().replace(['-', ':'], "");
        let (method, target) = line.split_once(' ').unwrap();
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let scope = format!("{}/keel/s3/aws4_request", &now[..8]);
        let mut all = Vec::from_iter(headers.iter().map(|header| header.split_once(':').unwrap()));
        all.extend([("host", &*self.host), ("x-amz-content-sha256", &payload), ("x-amz-date", &now)]);
        all.sort();
        let names = Vec::from_iter(all.iter().map(|(name, _)| *name)).join(";");
        let all = String::from_iter(all.iter().map(|(name, value)| format!("{name}:{value}\n")));
        let canonical = format!("{method}\n{path}\n{query}\n{all}\n{names}\n{payload}");
        let statement = format!("AWS4-HMAC-SHA256\n{now}\n{scope}\n{}", sha256(&canonical));
        let mut key = format!("AWS4{}", self.secret).into_bytes();
        for step in scope.split('/').chain([statement.as_str()]) {
            let mac = Hmac::<Sha256>::new_from_slice(&key).unwrap();
            key = mac.chain_update(step).finalize().into_bytes().to_vec();
        }
        let head = format!(
            "{line} HTTP/1.1\n{all}\
             authorization:AWS4-HMAC-SHA256 Credential={}/{scope}, SignedHeaders={names}, Signature={}\n",
            self.id,
            hex::encode(key)
        );
        head.replace('\n', "\r\n")
    }

    /// A new connection, on which this text has been sent.
    fn begin(&self, text: &str) -> TcpStream {
        let mut stream = TcpStream::connect(&self.host).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.write_all(text.as_bytes()).unwrap();
        stream
    }

    /// Opens more connections than the gateway takes, and then one for a user, which must be served.
    fn crowd(&self, mut meanwhile: impl FnMut()) {
        let mut strangers = Vec::new();
        for _ in 0..21 {
            strangers.extend((0..50).map(|_| self.begin("GET / HTTP/1.1\r\n")));
            meanwhile();
        }
        assert_eq!(self.status("HEAD /demo", &[], ""), 200);
    }

    /// Signs and sends a request such as `PUT /demo/a?tagging=`, whose parameters are in order. Returns the status
    /// and the body of the answer.
    pub fn ask(&self, line: &str, headers: &[&str], body: &str) -> (u16, String) {
        let (head, length) = (self.sign(line, headers, body), body.len());
        let request = format!("{head}connection:close\r\ncontent-length:{length}\r\n\r\n{body}");
        let (mut stream, mut answer) = (self.begin(&request), String::new());
        _ = stream.read_to_string(&mut answer);
        (answer[9..12].parse().unwrap(), answer.split_once("\r\n\r\n").unwrap().1.into())
    }

    pub fn status(&self, line: &str, headers: &[&str], body: &str) -> u16 {
        self.ask(line, headers, body).0
    }

    /// The status of the answer to a request that is sent just as it is.
    fn status_of(&self, request: &str) -> String {
        let mut start = [0; 12];
        self.begin(request).read_exact(&mut start).unwrap();
        String::from_utf8_lossy(&start[9..]).into_owned()
    }

    /// Copies an object as the one part of an upload that has these headers. Returns the status of its completion.
    fn copy_in_parts(&self, source: &str, to: &str, headers: &[&str]) -> u16 {
        let upload = element(&self.ask(&format!("POST /{to}?uploads="), headers, "").1, "UploadId").unwrap();
        let source = format!("x-amz-copy-source:{source}");
        let etag = element(
            &self.ask(&format!("PUT /{to}?partNumber=1&uploadId={upload}"), &[&source], "").1,
            "ETag",
        )
        .unwrap();
        let part = format!("<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>");
        self.status(
            &format!("POST /{to}?uploadId={upload}"),
            &[],
            &format!("<CompleteMultipartUpload>{part}</CompleteMultipartUpload>"),
        )
    }

    /// Sends one attempt of the only call that has this line.
    fn attempt(&self, line: &str, number: u32) -> u16 {
        self.status(line, &["amz-sdk-invocation-id:one", &format!("amz-sdk-request:attempt={number}")], "")
    }

    /// As [`Self::attempt`], from the SDK that repeats its ids after a fork.
    fn attempt_of_cpp(&self, line: &str, number: u32) -> u16 {
        let number = format!("amz-sdk-request:attempt={number}");
        self.status(line, &["amz-sdk-invocation-id:one", &number, "user-agent:aws-sdk-cpp/1.11"], "")
    }
}

#[test]
fn a_folders_marker_goes_only_with_an_object_that_is_deleted() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    shell.script("mkdir -p s/empty s/full v/d; echo 1 | tee s/full/a > v/d/a; keel cp -r s keel://demo/s");
    for (name, marker) in [("empty", 200), ("full", 404)] {
        assert_eq!(gateway.status(&format!("DELETE /demo/s/{name}/a"), &[], ""), 204);
        assert_eq!(gateway.status(&format!("HEAD /demo/s/{name}/"), &[], ""), marker, "{name}");
    }
    // A tool erases each version that it was shown, in any order, and then deletes the bucket.
    let enable = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    assert_eq!(
        [gateway.status("PUT /kept", &[], ""), gateway.status("PUT /kept?versioning=", &[], enable)],
        [200; 2]
    );
    shell.run("cp -r v/ keel://kept/");
    for target in ["/d/a?versionId=1", "/d/?versionId=1", ""] {
        assert_eq!(gateway.status(&format!("DELETE /kept{target}"), &[], ""), 204, "{target}");
    }
}

/// The body never comes, so the gateway ends the connection. A tool that is not told may send its next request there.
#[test]
fn a_refusal_that_leaves_a_body_unread_says_that_the_connection_ends() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let head = gateway.sign("PUT /demo?tagging=", &[], "late");
    let mut answer = String::new();
    gateway.begin(&format!("{head}content-length:4\r\n\r\n")).read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 501") && answer.contains("connection: close\r\n"), "{answer}");
}

#[test]
fn a_success_that_leaves_a_body_unread_says_that_the_connection_ends() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    // An upload's body is read, so its connection stays.
    let upload = gateway.sign("PUT /demo/a", &[], "new") + "content-length:3\r\n\r\nnew";
    let lines = BufReader::new(gateway.begin(&upload)).lines().map(Result::unwrap);
    let head = String::from_iter(lines.take_while(|line| !line.is_empty()));
    assert!(head.starts_with("HTTP/1.1 200") && !head.contains("connection: close"), "{head}");
    for (line, headers) in [
        ("GET /demo/a", &[][..]),
        ("PUT /demo/b", &["x-amz-copy-source:/demo/a"]),
        ("POST /demo/c?uploads=", &[]),
        ("DELETE /demo/a", &[]),
    ] {
        let (head, mut answer) = (gateway.sign(line, headers, "late"), String::new());
        gateway.begin(&format!("{head}content-length:4\r\n\r\n")).read_to_string(&mut answer).unwrap();
        assert!(
            answer.starts_with("HTTP/1.1 20") && answer.contains("connection: close\r\n"),
            "{line}: {answer}"
        );
    }
}

/// A connection that ended after every answer would cost each request a handshake.
#[test]
fn a_connection_serves_requests_until_one_leaves_a_body_unread() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let kept = [
        ("PUT /demo/a", "new"),
        ("GET /demo/a", ""),
        ("POST /demo?delete=", "<Delete><Object><Key>a</Key></Object></Delete>"),
        ("GET /demo/a", ""),
    ];
    let requests = String::from_iter(kept.map(|(line, body)| {
        format!("{}content-length:{}\r\n\r\n{body}", gateway.sign(line, &[], body), body.len())
    }));
    let trailer = ["x-amz-decoded-content-length:4", "x-amz-trailer:x-amz-checksum-crc32"];
    let last = gateway.sign_payload("GET /demo", &trailer, "STREAMING-UNSIGNED-PAYLOAD-TRAILER".into());
    let mut answers = String::new();
    let mut stream = gateway.begin(&format!("{requests}{last}transfer-encoding:chunked\r\n\r\n"));
    stream.read_to_string(&mut answers).unwrap();
    let each = answers.split("HTTP/1.1 ").skip(1);
    let seen = Vec::from_iter(each.map(|answer| (&answer[..3], answer.contains("connection: close\r\n"))));
    assert_eq!(seen, [("200", false), ("200", false), ("200", false), ("404", false), ("200", true)]);
}

#[test]
fn a_tool_can_finish_sending_a_body_that_was_refused() {
    finish_sending_after_a_refusal("", 501);
}

#[test]
fn a_tool_can_finish_sending_a_body_behind_too_many_headers() {
    finish_sending_after_a_refusal(&"x-other:a\r\n".repeat(300), 431);
}

fn finish_sending_after_a_refusal(headers: &str, status: u16) {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let (head, megabytes) = (gateway.sign_payload("PUT /demo?tagging=", &[], "UNSIGNED-PAYLOAD".into()), 64);
    let mut stream = gateway.begin(&format!("{head}{headers}content-length:{}\r\n\r\n", megabytes << 20));
    // The body follows the refusal, and is more than the sockets' buffers hold.
    stream.peek(&mut [0]).unwrap();
    let megabyte = vec![0; 1 << 20];
    (0..megabytes).try_for_each(|_| stream.write_all(&megabyte)).expect("the tool was cut off while it sent");
    let mut answer = String::new();
    stream.read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{answer}");
}

#[test]
fn an_operation_takes_only_the_parameters_and_headers_that_it_implements() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    shell.script("echo results | keel cp - keel://demo/a; keel project create empty");
    for (line, headers) in [
        ("PUT /demo/a?encryption=", &[][..]),
        ("PUT /demo/a?partNumber=1", &[]),
        ("PUT /demo/a?uploadId=1", &[]),
        ("PUT /demo/a?versionId=1", &[]),
        ("PUT /demo/a?x-id=RenameObject", &[]),
        ("PUT /demo/a", &["x-amz-rename-source:/demo/b"]),
        ("PUT /demo/a", &["x-amz-copy-source-range:bytes=0-1"]),
        ("PUT /demo/a", &["content-range:bytes 0-2/8"]),
        ("DELETE /demo/a?annotation=&versionId=1", &[]),
        ("DELETE /empty?metadataConfiguration=", &[]),
        ("DELETE /empty/?versionId=1", &[]),
        ("DELETE /empty/?x-id=DeleteObject", &[]),
        ("GET /demo/a?annotation=", &[]),
    ] {
        assert_eq!(gateway.status(line, headers, ""), 501, "{line} {headers:?}");
    }
    assert_eq!(shell.run("cat keel://demo/a"), "results\n");
    assert_eq!(gateway.status("HEAD /empty", &[], ""), 200);
    assert_eq!(gateway.status("PUT /demo/a?x-id=PutObject", &["x-amz-meta-a:b", "x-other:c"], "new"), 200);
}

#[test]
fn a_value_that_is_not_text_cannot_be_added_to_a_signed_header() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    let head =
        gateway.sign("DELETE /demo/a", &["amz-sdk-invocation-id:one"], "") + "connection:close\r\n\r\n";
    let (line, rest) = head.split_once("\r\n").unwrap();
    let send = |added: &[u8]| {
        let (mut stream, mut status) = (gateway.begin(&format!("{line}\r\n")), [0; 12]);
        stream.write_all(&[added, rest.as_bytes()].concat()).unwrap();
        stream.read_exact(&mut status).unwrap();
        String::from_utf8_lossy(&status[9..]).into_owned()
    };
    assert_eq!(send(b""), "204");
    shell.script("echo new | keel cp - keel://demo/a");
    // The first would hide the call's token, and the second a chunked body from its limit.
    let statuses = [&b"amz-sdk-invocation-id:\xff\r\n"[..], b"x-amz-content-sha256:\xff\r\n"].map(send);
    assert_eq!(shell.run("cat keel://demo/a"), "new\n");
    assert_eq!(statuses, ["400", "400"]);
}

#[test]
fn a_space_that_is_not_ascii_cannot_be_added_to_a_signed_header() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    let head = gateway.sign("DELETE /demo/a", &["amz-sdk-invocation-id:one"], "") + "\r\n";
    assert_eq!(gateway.status_of(&head), "204");
    shell.script("echo new | keel cp - keel://demo/a");
    let status = gateway.status_of(&head.replace("id:one", "id:one\u{a0}"));
    assert_eq!((&*shell.run("cat keel://demo/a"), &*status), ("new\n", "400"));
    assert_eq!(gateway.status("PUT /demo/b", &["x-amz-meta-town:São Paulo"], "b"), 200);
}

#[test]
fn a_body_cannot_be_swapped_for_one_of_another_length_than_was_signed() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    shell.script("echo old | keel cp - keel://demo/a");
    let hashed = gateway.sign("PUT /demo/a", &[], "new");
    let measured = gateway.sign_payload("PUT /demo/a", &["content-length:3"], "UNSIGNED-PAYLOAD".into());
    for request in [
        format!("{hashed}\r\n"),
        format!("{hashed}content-length:0\r\n\r\n"),
        format!("{hashed}transfer-encoding:chunked\r\n\r\n0\r\n\r\n"),
        format!("{hashed}content-length:3\r\ntransfer-encoding:chunked\r\n\r\n4\r\nnews\r\n0\r\n\r\n"),
        format!("{measured}transfer-encoding:chunked\r\n\r\n4\r\nnews\r\n0\r\n\r\n"),
    ] {
        let status = gateway.status_of(&request);
        assert!(status.starts_with('4'), "{status} for {request}");
    }
    assert_eq!(shell.run("cat keel://demo/a"), "old\n");
}

#[test]
fn strangers_displace_no_connection_that_has_signed_a_request() {
    raise_file_limit();
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    // A copy from a name that S3 does not allow takes a route of its own.
    let mut users = [("HEAD /demo", &[][..]), ("PUT /demo/a", &["x-amz-copy-source:/my_lab/a"])].map(
        |(line, headers)| {
            let head = gateway.sign(line, headers, "") + "content-length:0\r\n";
            let user = gateway.begin(&format!("{head}\r\n"));
            user.peek(&mut [0]).unwrap();
            (user, head)
        },
    );
    // Even a user's connection is closed if it idles, and a loaded machine may take long over this.
    gateway.crowd(|| users.iter_mut().for_each(|(user, head)| _ = write!(user, "{head}\r\n")));
    for (mut user, head) in users {
        let mut answers = String::new();
        _ = write!(user, "{head}connection:close\r\n\r\n");
        _ = user.read_to_string(&mut answers);
        assert_eq!(answers.matches("HTTP/1.1 ").count(), 23, "{head}");
    }
}

#[test]
fn strangers_cut_off_no_slow_upload_of_unknown_length() {
    raise_file_limit();
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let head =
        gateway.sign("PUT /demo/a", &[], "a") + "transfer-encoding:chunked\r\nconnection:close\r\n\r\n";
    let (mut user, mut answer) = (gateway.begin(&format!("{head}1\r\na\r\n")), String::new());
    gateway.crowd(|| ());
    _ = user.write_all(b"0\r\n\r\n");
    _ = user.read_to_string(&mut answer);
    assert!(answer.starts_with("HTTP/1.1 200"), "the upload was cut off: {answer:?}");
}

#[test]
fn a_gateway_may_open_more_files_than_a_shell_usually_allows() {
    let cluster = Cluster::start();
    for kind in ["s3", "web"] {
        let mut command = Command::new("sh");
        command.args(["-c", r#"ulimit -Sn 1024 && exec "$0" "$1" --json --listen 127.0.0.1:0"#, KEEL, kind]);
        command
            .env(HOME_VARIABLE, cluster.folder().join("home"))
            .stdout(Stdio::piped())
            .stderr(Stdio::null());
        let mut gateway = Process(command.spawn().unwrap());
        BufReader::new(gateway.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        let limits = std::fs::read_to_string(format!("/proc/{}/limits", gateway.0.id())).unwrap();
        let line = limits.lines().find_map(|line| line.strip_prefix("Max open files")).unwrap();
        let soft_and_hard = Vec::from_iter(line.split_whitespace());
        assert_eq!(soft_and_hard[0], soft_and_hard[1], "keel {kind}");
    }
}

#[test]
fn a_reply_keeps_a_names_carriage_return_and_an_objects_bytes() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    assert_eq!(gateway.status("PUT /demo/Icon%0D", &["content-type:application/xml"], "<a>\r</a>"), 200);
    assert_eq!(gateway.ask("GET /demo/Icon%0D", &[], ""), (200, "<a>\r</a>".into()));
    let delete = "<Delete><Object><Key>Icon&#13;</Key></Object></Delete>";
    for (line, body) in [("GET /demo", ""), ("GET /demo?versions=", ""), ("POST /demo?delete=", delete)] {
        let reply = gateway.ask(line, &[], body).1;
        assert!(reply.contains("<Key>Icon&#13;</Key>"), "{line}: {reply:?}");
    }

    let field = |(_, xml): (u16, String), name: &str| {
        xml.split(&format!("<{name}>")).nth(1).unwrap().split('<').next().unwrap().to_owned()
    };
    let id = field(gateway.ask("POST /demo/Icon%0D?uploads=", &[], ""), "UploadId");
    let copy = format!("PUT /demo/Icon%0D?partNumber=1&uploadId={id}");
    let etag = field(gateway.ask(&copy, &["x-amz-copy-source:demo/hello.txt"], ""), "ETag");
    let part = format!("<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>");
    let parts = format!("<CompleteMultipartUpload>{part}</CompleteMultipartUpload>");
    let completed = gateway.ask(&format!("POST /demo/Icon%0D?uploadId={id}"), &[], &parts);
    assert_eq!(field(completed, "Key"), "Icon&#13;");
}

#[test]
fn a_bulk_delete_with_a_cdata_section_deletes_nothing() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let delete = "<Delete><Object><Key>hello.txt<![CDATA[&notes]]></Key></Object></Delete>";
    assert_eq!(gateway.status("POST /demo?delete=", &[], delete), 400);
    assert_eq!(gateway.status("HEAD /demo/hello.txt", &[], ""), 200);
}

#[test]
fn a_bulk_delete_that_does_not_match_its_checksum_deletes_nothing() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let delete = |key| format!("<Delete><Object><Key>{key}</Key></Object></Delete>");
    for digest_for_a1 in ["content-md5:js39ho9dbf4V48e8UAlVjw==", "x-amz-checksum-crc32:t4xTOg=="] {
        for line in ["POST /demo?delete=", "POST /demo/?delete="] {
            let reply = gateway.ask(line, &[digest_for_a1], &delete("hello.txt")).1;
            assert!(reply.contains("BadDigest"), "{reply}");
            assert!(gateway.ask(line, &[digest_for_a1], &delete("a1")).1.contains("<Deleted>"));
        }
    }
    assert_eq!(gateway.status("HEAD /demo/hello.txt", &[], ""), 200);
}

#[test]
fn a_change_of_metadata_undoes_no_save_that_races_with_it() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let relabel = ["x-amz-copy-source:demo/a", "x-amz-metadata-directive:REPLACE"];
    assert_eq!(gateway.status("PUT /demo/a", &[], "first"), 200);
    for text in (0..40).map(|round| round.to_string()) {
        thread::scope(|scope| {
            scope.spawn(|| assert_eq!(gateway.status("PUT /demo/a", &relabel, ""), 200));
            assert_eq!(gateway.status("PUT /demo/a", &[], &text), 200);
        });
        assert_eq!(gateway.ask("GET /demo/a", &[], ""), (200, text));
    }
}

#[test]
fn an_upload_is_not_completed_from_a_part_that_another_gateway_has_replaced() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let [one, other] = [(); 2].map(|()| Gateway::start(&shell, ""));
    for length in [1, 100_000, 2_000_000] {
        let begun = one.ask("POST /demo/a?uploads=", &[], "").1;
        let id = elements(&begun, "UploadId")[0];
        let [old, new] = [(&one, "o"), (&other, "n")].map(|(gateway, letter)| {
            let line = format!("PUT /demo/a?partNumber=1&uploadId={id}");
            assert_eq!(gateway.status(&line, &[], &letter.repeat(length)), 200);
            let listed = gateway.ask(&format!("GET /demo/a?uploadId={id}"), &[], "").1;
            let part = format!(
                "<Part><PartNumber>1</PartNumber><ETag>{}</ETag></Part>",
                elements(&listed, "ETag")[0]
            );
            format!("<CompleteMultipartUpload>{part}</CompleteMultipartUpload>")
        });
        let complete = |parts: &String| one.status(&format!("POST /demo/a?uploadId={id}"), &[], parts);
        assert_eq!([&old, &new, &new, &old].map(complete), [400, 200, 200, 404]);
        assert!(other.ask("GET /demo/a", &[], "").1 == "n".repeat(length));
    }
}

#[test]
fn a_copy_onto_itself_in_parts_undoes_no_save() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let field = |(_, reply): (u16, String), name: &str| {
        reply.split_once(&format!("<{name}>")).unwrap().1.split_once('<').unwrap().0.to_owned()
    };
    assert_eq!(gateway.status("PUT /demo/a", &[], "old"), 200);
    for (is_raced, status, text) in [(false, 200, "old"), (true, 409, "new")] {
        let id = field(gateway.ask("POST /demo/a?uploads=", &[], ""), "UploadId");
        let copy = format!("PUT /demo/a?partNumber=1&uploadId={id}");
        let etag = field(gateway.ask(&copy, &["x-amz-copy-source:demo/a"], ""), "ETag");
        if is_raced {
            assert_eq!(gateway.status("PUT /demo/a", &[], "new"), 200);
        }
        let part = format!("<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>");
        let parts = format!("<CompleteMultipartUpload>{part}</CompleteMultipartUpload>");
        assert_eq!(gateway.status(&format!("POST /demo/a?uploadId={id}"), &[], &parts), status);
        assert_eq!(gateway.ask("GET /demo/a", &[], "").1, text);
    }
}

#[test]
fn a_copy_reads_its_source_fresh_even_if_reads_may_be_stale() {
    let cluster = Cluster::start();
    let (shell, other) = (Shell::new(&cluster), Shell::stranger(&cluster));
    shell.run(&format!("share demo {} --right write", other.profile.key().public()));
    let (writer, stale) = (Gateway::start(&shell, ""), Gateway::start(&other, "--max-stale 1h --site tokyo"));
    for text in (0..20).map(|round| round.to_string()) {
        assert_eq!(writer.status("PUT /demo/a", &[], &text), 200);
        assert_eq!(stale.status("PUT /demo/b", &["x-amz-copy-source:demo/a"], ""), 200);
        assert_eq!(writer.ask("GET /demo/b", &[], ""), (200, text.clone()));
        eventually("the site's secondary has it", || stale.ask("GET /demo/a", &[], "").1 == text);
    }
}

#[test]
fn a_retry_does_not_apply_again_in_a_new_bucket_of_the_same_name() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    let attempt = |line, number| gateway.attempt(line, number);
    assert_eq!(gateway.status("PUT /reef", &[], ""), 200);
    let calls = [("PUT /reef/a", 200), ("DELETE /reef/a", 204), ("DELETE /reef", 204)];
    calls.iter().for_each(|(line, status)| assert_eq!(attempt(line, 1), *status, "{line}"));
    assert_eq!(attempt("DELETE /reef", 2), 204);

    assert_eq!(gateway.status("PUT /reef", &[], ""), 200);
    shell.script("echo precious | keel cp - keel://reef/a");
    calls.iter().for_each(|(line, status)| assert_eq!(attempt(line, 3), *status, "{line}"));
    // The first attempt may be the one that comes late.
    calls.iter().for_each(|(line, status)| assert_eq!(attempt(line, 1), *status, "{line}"));
    assert_eq!(shell.run("cat keel://reef/a"), "precious\n");
    shell.run("rm keel://reef/a");
    assert_eq!(attempt("DELETE /reef", 1), 204);
    assert_eq!(shell.run("cat --version 1 keel://reef/a"), "precious\n");
}

#[test]
fn a_new_bucket_works_although_its_name_was_a_strangers() {
    let cluster = Cluster::start();
    let (shell, user) = (Shell::new(&cluster), Shell::stranger(&cluster));
    shell.script("keel project create reef; keel project rm reef; keel project create reef");
    shell.run(&format!("share reef {} --right write", user.profile.key().public()));
    assert_eq!(Gateway::start(&user, "").attempt("PUT /reef/a", 1), 200);
}

#[test]
fn a_late_attempt_does_not_create_a_deleted_bucket_again() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    assert_eq!(gateway.attempt("PUT /reef", 2), 200);
    shell.run("project rm reef");
    assert_eq!(gateway.attempt("PUT /reef", 1), 200);
    assert_eq!(gateway.status("HEAD /reef", &[], ""), 404);
}

#[test]
fn the_retry_of_a_creation_gets_its_success() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    assert_eq!([1, 2, 3].map(|number| gateway.attempt("PUT /reef", number)), [200; 3]);
    assert_eq!(gateway.status("PUT /reef", &["amz-sdk-invocation-id:two"], ""), 409);
    assert_eq!([1, 2, 3].map(|number| gateway.attempt("PUT /demo", number)), [409; 3]);
}

#[test]
fn a_creation_that_may_yet_apply_is_not_told_that_it_failed() {
    let cluster = Cluster::start();
    let (owner, guest) = (Shell::new(&cluster), Shell::stranger(&cluster));
    let gateway = Gateway::start(&guest, "");
    // Neither a stranger to the project nor a reader can have its ring cancel a call.
    assert_eq!([1, 2].map(|number| gateway.attempt("PUT /demo", number)), [409, 503]);
    owner.run(&format!("share demo {} --right read", guest.profile.key().public()));
    assert_eq!([1, 2].map(|number| gateway.attempt("PUT /demo", number)), [409, 503]);
    assert_eq!([1, 2].map(|number| gateway.attempt("PUT /xn--reef", number)), [400, 400]);
}

#[test]
fn a_cancelled_creation_never_succeeds() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    shell.run("project create reef");
    assert_eq!(gateway.attempt("PUT /reef", 2), 409);
    shell.run("project rm reef");
    assert_eq!(gateway.attempt("PUT /reef", 1), 409);
    assert_eq!(gateway.status("HEAD /reef", &[], ""), 404);
}

/// Takes the gateway's steps by hand, so as to stop between them.
#[test]
fn an_attempt_that_was_held_up_does_not_claim_a_name_that_was_freed_since() {
    let cluster = Cluster::start();
    let (shell, runtime) = (Shell::new(&cluster), tokio::runtime::Runtime::new().unwrap());
    let user = runtime.block_on(async { cluster.profile().connect().unwrap() });
    let demo = runtime.block_on(user.client().project("demo")).unwrap();
    let look = || {
        runtime.block_on(user.client().look_up_project("reef", keel_client::Recency::Fresh)).unwrap();
        user.client().while_still_free("reef")
    };
    let create = |condition| {
        runtime.block_on(user.create_project_once("reef", demo.home, demo.faults, false, None, condition))
    };
    for _ in 0..2 {
        let while_free = look();
        shell.run("project create reef");
        let while_taken = look();
        shell.run("project rm reef");
        for held_up in [while_free, while_taken] {
            assert!(matches!(create(held_up), Err(keel_client::Error::NameTaken(_))));
        }
    }
    create(look()).unwrap();
}

#[test]
fn every_attempt_of_a_call_that_finishes_anothers_creation_gets_one_answer() {
    let cluster = Cluster::start();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let user = cluster.profile().connect().unwrap();
        let demo = user.client().project("demo").await.unwrap();
        let reef = Project::new(demo.id.born_in(), "reef", demo.home, demo.faults, user.key(), 1);
        let record = Record::Project(reef);
        let (key, metadata) = (record.key(), record.to_claim(None));
        let claim = user.prepare_save(&key, Default::default(), Condition::Absent, metadata).await.unwrap();
        user.submit(&claim).await.unwrap();
    });
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    for attempt in ["amz-sdk-request:attempt=1", "amz-sdk-request:attempt=2"] {
        let head = gateway.sign("PUT /reef", &["amz-sdk-invocation-id:one", attempt], "");
        let request = format!("{head}connection:close\r\ncontent-length:0\r\n\r\n");
        let answer = std::io::read_to_string(gateway.begin(&request)).unwrap();
        assert!(answer.starts_with("HTTP/1.1 409") && answer.contains("BucketAlreadyOwnedByYou"), "{answer}");
        assert_eq!(gateway.status("PUT /reef/a", &[], "the bucket works"), 200);
    }
}

#[test]
fn a_bucket_stays_once_a_retry_is_told_that_it_was_not_deleted() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    let fill = || {
        assert_eq!(gateway.status("PUT /reef", &[], ""), 200);
        shell.script("echo precious | keel cp - keel://reef/a");
    };
    fill();
    assert_eq!(gateway.attempt("DELETE /reef", 2), 409);
    shell.run("rm keel://reef/a");
    assert_eq!(gateway.attempt("DELETE /reef", 1), 409);
    assert_eq!(shell.run("cat --version 1 keel://reef/a"), "precious\n");

    shell.run("project rm --erase-history reef");
    fill();
    shell.run("rm keel://reef/a");
    gateway.attempt("DELETE /reef", 1);
    assert_eq!(shell.run("cat --version 1 keel://reef/a"), "precious\n");
}

#[test]
fn a_retry_whose_body_is_damaged_is_not_told_that_its_call_failed() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let attempt = |number: u8, body| {
        let (attempt, md5) =
            (format!("amz-sdk-request:attempt={number}"), "content-md5:jXd/OF09/siBXSD3SWAm3A==");
        gateway.status("PUT /demo/a", &["amz-sdk-invocation-id:one", &attempt, md5], body)
    };
    assert_eq!([attempt(1, "dat?"), attempt(2, "dat?"), attempt(3, "data")], [400, 503, 200]);
}

#[test]
fn a_call_that_may_yet_apply_in_a_later_bucket_is_not_told_that_it_failed() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    for line in ["DELETE /reef/a", "PUT /reef/a", "POST /reef/a?uploads=", "DELETE /reef"] {
        assert_eq!([gateway.attempt(line, 1), gateway.attempt(line, 2)], [404, 503], "{line}");
    }
    assert_eq!(gateway.attempt("GET /reef/a", 2), 404);
    // The gateway still has this project's name when the retry comes.
    shell.run("project create reef");
    assert_eq!(gateway.status("HEAD /reef", &[], ""), 200);
    Shell::elsewhere(&cluster).run("project rm reef");
    assert_eq!(gateway.attempt("DELETE /reef/b", 2), 503);
}

#[test]
fn a_retry_that_lacks_the_right_to_cancel_its_call_is_not_told_that_it_failed() {
    let cluster = Cluster::start();
    let (owner, guest) = (Shell::new(&cluster), Shell::stranger(&cluster));
    let (gateway, share) =
        (Gateway::start(&guest, ""), format!("share demo {}", guest.profile.key().public()));
    owner.run(&format!("{share} --right read"));
    assert_eq!(gateway.attempt("DELETE /demo/a", 1), 403);
    let told = gateway.attempt("DELETE /demo/hello.txt", 2);
    let retry = ["amz-sdk-invocation-id:one", "amz-sdk-request:attempt=2"];
    let many = gateway.ask("POST /demo?delete=", &retry, "<Delete><Object><Key>a</Key></Object></Delete>");
    owner.run(&format!("{share} --right write"));
    assert_eq!(gateway.attempt("DELETE /demo/hello.txt", 1), 204);
    assert_eq!((told, many.0), (503, 503), "the late attempt applied");
}

#[test]
fn a_retry_whose_xml_is_damaged_is_not_told_that_its_call_failed() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let attempt = |number: u8, digest, body| {
        let number = format!("amz-sdk-request:attempt={number}");
        gateway.status("POST /demo?delete=", &["amz-sdk-invocation-id:one", &number, digest], body)
    };
    let (sound, other) = ("<Delete><Object><Key>a</Key></Object></Delete>", "x-other:none");
    for (digest, body) in [("content-md5:1B2M2Y8AsgTpgAmY7PhCfg==", sound), (other, "<Delete><Obj")] {
        assert_eq!([attempt(1, digest, body), attempt(2, digest, body)], [400, 503], "{body}");
    }
    assert_eq!(attempt(2, other, sound), 200);
}

#[test]
fn xml_that_does_not_match_its_sha256_is_refused_for_that_reason() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let xml = "<Delete><Object><Key>hello.txt</Key></Object></Delete>";
    let attempt = |number: u8, body: &str| {
        let number = format!("amz-sdk-request:attempt={number}");
        let head = gateway.sign("POST /demo?delete=", &["amz-sdk-invocation-id:one", &number], "other");
        let request = format!("{head}connection:close\r\ncontent-length:{}\r\n\r\n{body}", body.len());
        std::io::read_to_string(gateway.begin(&request)).unwrap()
    };
    for body in [xml, ""] {
        let (first, retry) = (attempt(1, body), attempt(2, body));
        assert!(first.starts_with("HTTP/1.1 400") && first.contains("XAmzContentSHA256Mismatch"), "{first}");
        assert!(retry.starts_with("HTTP/1.1 503"), "{retry}");
    }
    assert_eq!(gateway.status("HEAD /demo/hello.txt", &[], ""), 200);
}

#[test]
fn xml_may_be_sent_aws_chunked() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let xml = "<Delete><Object><Key>hello.txt</Key></Object></Delete>";
    let body = format!("{:x}\r\n{xml}\r\n0\r\nx-amz-checksum-crc32:cPkpYQ==\r\n\r\n", xml.len());
    let length = format!("x-amz-decoded-content-length:{}", xml.len());
    let (headers, payload) =
        ([&length, "x-amz-trailer:x-amz-checksum-crc32"], "STREAMING-UNSIGNED-PAYLOAD-TRAILER");
    let head = gateway.sign_payload("POST /demo?delete=", &headers, payload.into());
    let status = gateway.status_of(&format!("{head}content-length:{}\r\n\r\n{body}", body.len()));
    assert_eq!(gateway.status("HEAD /demo/hello.txt", &[], ""), if status == "200" { 404 } else { 200 });
    assert_eq!(status, "200", "the XML was refused");
}

/// The test locks all that a process could, and leaves a draft, as does one that is paused while it writes.
#[test]
fn a_paused_process_holds_up_no_gateway_or_command_of_its_profile() {
    let cluster = Cluster::start();
    let shell = Shell::elsewhere(&cluster);
    let gateway = Gateway::start(&shell, "");
    let pause = || {
        let (folder, seen) = (shell.profile.folder(), shell.profile.folder().join("seen"));
        std::fs::write(seen.join("draft-paused"), "keel floors").unwrap();
        let files = [folder, &seen].into_iter().flat_map(|it| std::fs::read_dir(it).unwrap());
        let files = files.filter_map(|file| std::fs::File::open(file.unwrap().path()).ok());
        Vec::from_iter(files.inspect(|file| _ = file.try_lock()))
    };
    let _paused = pause();
    assert_eq!(gateway.status("PUT /demo/a", &[], "new"), 200);
    let _paused = pause();
    assert_eq!(shell.run("cat keel://demo/a"), "new");
}

/// The timeout is longer than the default, so that a busy machine cannot fail this test.
#[test]
fn the_timeout_applies_to_the_lookup_of_a_name() {
    let cluster = Cluster::start();
    let shell = Shell::elsewhere(&cluster);
    let gateway = Gateway::start(&shell, "--timeout 20");
    cluster.kill_all();
    let waits = |who, ask: &dyn Fn()| {
        let began = std::time::Instant::now();
        ask();
        assert!(began.elapsed().as_secs() >= 20, "the {who} gave up after {:?}", began.elapsed());
    };
    thread::scope(|threads| {
        threads.spawn(|| waits("gateway", &|| assert_eq!(gateway.status("GET /reef/a", &[], ""), 503)));
        waits("command", &|| shell.fails("--timeout 20 cat keel://reef/a", 5, "no server"));
    });
}

const DELETE: &str = "<Delete><Object><Key>hello.txt</Key></Object></Delete>";

/// A request whose body is in signed chunks of 7 bytes, and is said to have `length` bytes.
fn in_signed_chunks(gateway: &Gateway, line: &str, attempt: u8, xml: &str, length: usize) -> String {
    let (length, attempt) =
        (format!("x-amz-decoded-content-length:{length}"), format!("amz-sdk-request:attempt={attempt}"));
    let headers = [&length, &attempt, "amz-sdk-invocation-id:one"];
    let head = gateway.sign_payload(line, &headers, "STREAMING-AWS4-HMAC-SHA256-PAYLOAD".into());
    let after = |name| head.split_once(name).unwrap().1.lines().next().unwrap().to_owned();
    let (now, mut signature, mut body) = (after("x-amz-date:"), after("Signature="), String::new());
    let scope = format!("{}/keel/s3/aws4_request", &now[..8]);
    for chunk in xml.as_bytes().chunks(7).chain([&[][..]]) {
        let [empty, sha256] = [&[][..], chunk].map(|bytes| hex::encode(Sha256::digest(bytes)));
        let statement = format!("AWS4-HMAC-SHA256-PAYLOAD\n{now}\n{scope}\n{signature}\n{empty}\n{sha256}");
        let mut key = format!("AWS4{}", gateway.secret).into_bytes();
        for step in scope.split('/').chain([statement.as_str()]) {
            let mac = Hmac::<Sha256>::new_from_slice(&key).unwrap();
            key = mac.chain_update(step).finalize().into_bytes().to_vec();
        }
        signature = hex::encode(key);
        let chunk = str::from_utf8(chunk).unwrap();
        body += &format!("{:x};chunk-signature={signature}\r\n{chunk}\r\n", chunk.len());
    }
    format!(
        "{head}connection:close\r\ntransfer-encoding:chunked\r\n\r\n{:x}\r\n{body}\r\n0\r\n\r\n",
        body.len()
    )
}

#[track_caller]
fn assert_refused(stream: TcpStream, status: u16, code: &str) {
    let answer = std::io::read_to_string(stream).unwrap();
    assert!(answer.starts_with(&format!("HTTP/1.1 {status}")) && answer.contains(code), "{answer}");
}

#[test]
fn xml_in_chunks_applies_only_if_all_of_it_is_signed() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let delete =
        |attempt, xml: &str, length| in_signed_chunks(&gateway, "POST /demo?delete=", attempt, xml, length);
    let cdata = "<Delete><Object><Key>hello.txt    <![CDATA[x]]></Key></Object></Delete>";
    for attempt in [1, 2] {
        let sound = delete(attempt, DELETE, DELETE.len());
        for (request, status, code) in [
            (sound.replace("hello.t", "other.t"), 403, "SignatureDoesNotMatch"),
            (delete(attempt, DELETE, DELETE.len() + 1), 400, "IncompleteBody"),
            // All of the XML is cut off, and this operation could do without any.
            (in_signed_chunks(&gateway, "PUT /reef", attempt, "", 99), 400, "IncompleteBody"),
            (delete(attempt, DELETE, 0), 400, "IncompleteBody"),
            (delete(attempt, DELETE, 9 << 20), 400, "MaxMessageLengthExceeded"),
            // A chunk ends within `<![`.
            (delete(attempt, cdata, cdata.len()), 400, "CDATA"),
        ] {
            let (status, code) = if attempt == 1 { (status, code) } else { (503, "may yet apply") };
            assert_refused(gateway.begin(&request), status, code);
        }
        assert_refused(gateway.begin(&sound.replace("one\r\n", "two\r\n")), 403, "SignatureDoesNotMatch");
    }
    assert_eq!(gateway.status("HEAD /demo/hello.txt", &[], ""), 200);
    assert_eq!(gateway.status_of(&delete(3, DELETE, DELETE.len())), "200");
    assert_eq!(gateway.status("HEAD /demo/hello.txt", &[], ""), 404);

    let versioning = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    for (line, xml) in [("PUT /reef", ""), ("PUT /reef?versioning=", versioning)] {
        assert_eq!(gateway.status_of(&in_signed_chunks(&gateway, line, 1, xml, xml.len())), "200", "{line}");
    }
}

#[test]
fn xml_in_chunks_must_match_its_trailer_and_stay_near_its_length() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let length = format!("x-amz-decoded-content-length:{}", DELETE.len());
    let (headers, payload) =
        ([&length, "x-amz-trailer:x-amz-checksum-crc32"], "STREAMING-UNSIGNED-PAYLOAD-TRAILER");
    let head = gateway.sign_payload("POST /demo?delete=", &headers, payload.into());
    for trailer in ["x-amz-checksum-crc32:AAAAAA==\r\n", ""] {
        let body = format!("{:x}\r\n{DELETE}\r\n0\r\n{trailer}\r\n", DELETE.len());
        let request = format!("{head}connection:close\r\ncontent-length:{}\r\n\r\n{body}", body.len());
        assert_refused(gateway.begin(&request), 400, "BadDigest");
    }
    // Such short XML has no share of the budget, so the gateway must not gather a chunk of 48 MiB for it.
    let start = format!("{head}content-length:60000000\r\n\r\n3000000\r\n{}", " ".repeat(64 << 10));
    assert_refused(gateway.begin(&start), 400, "far longer");
    assert_eq!(gateway.status("HEAD /demo/hello.txt", &[], ""), 200);
}

#[test]
fn xml_that_breaks_off_is_refused_for_that_reason() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let head = gateway.sign("POST /demo?delete=", &[], DELETE);
    let stream = gateway.begin(&format!("{head}content-length:{}\r\n\r\n<Delete>", DELETE.len()));
    stream.shutdown(std::net::Shutdown::Write).unwrap();
    assert_refused(stream, 400, "IncompleteBody");
}

#[test]
fn xml_that_is_too_long_is_refused_for_that_reason() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let xml = format!("<Delete><Object><Key>hello.txt</Key></Object></Delete>{}", " ".repeat(8 << 20));
    let status = gateway.status("POST /demo?delete=", &[], &xml);
    assert_eq!(gateway.status("HEAD /demo/hello.txt", &[], ""), 200);
    assert_ne!(status, 500, "the gateway blamed itself");
    assert_eq!(status, 400);
}

#[test]
fn the_certificate_of_a_file_that_was_joined_from_parts_matches_its_bytes() {
    check_the_certificate_of_a_joined_file("open", "");
}

#[test]
fn the_certificate_of_a_private_file_that_was_joined_from_parts_matches_its_bytes() {
    check_the_certificate_of_a_joined_file("secret", "--private --no-recovery-key");
}

fn check_the_certificate_of_a_joined_file(project: &str, options: &str) {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.run(format!("project create {project} {options}").trim_end());
    let (gateway, parts) = (Gateway::start(&shell, ""), ["a".repeat((5 << 20) + 1), "b".repeat(2 << 20)]);
    let begun = gateway.ask(&format!("POST /{project}/joined?uploads="), &[], "").1;
    let upload = begun.split_once("<UploadId>").unwrap().1.split_once('<').unwrap().0;
    let mut list = String::new();
    for (number, part) in (1..).zip(&parts) {
        assert_eq!(
            gateway.status(
                &format!("PUT /{project}/joined?partNumber={number}&uploadId={upload}"),
                &[],
                part
            ),
            200
        );
        shell.write("part", part);
        let etag = &shell.script("md5sum part")[..32];
        list += &format!("<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>");
    }
    let list = format!("<CompleteMultipartUpload>{list}</CompleteMultipartUpload>");
    assert_eq!(gateway.status(&format!("POST /{project}/joined?uploadId={upload}"), &[], &list), 200);
    shell.write("joined", parts.concat());
    shell.run(&format!("certificate export keel://{project}/joined proof"));
    shell.run("certificate check proof --local joined");
    shell.write("longer", parts.concat() + "b");
    shell.fails("certificate check proof --local longer", 7, "not shown to be of");
}

#[test]
fn a_name_close_to_a_private_projects_is_not_created() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    shell.run("project create --private --no-recovery-key trial");
    assert_eq!(["PUT /trail", "PUT /dome"].map(|line| gateway.status(line, &[], "")), [403, 200]);
}

/// The text of each element of this name.
fn elements<'a>(xml: &'a str, name: &str) -> Vec<&'a str> {
    xml.split(&format!("<{name}>")).skip(1).map(|rest| rest.split_once('<').unwrap().0).collect()
}

/// The page that follows `page`, which is of either kind of listing.
fn page_after(gateway: &Gateway, page: &str) -> (u16, String) {
    let line = match (elements(page, "NextMarker").first(), elements(page, "NextContinuationToken").first()) {
        (Some(marker), _) => {
            format!("GET /demo?marker={}", marker.replace('[', "%5B").replace(':', "%3A").replace(']', "%5D"))
        }
        (None, token) => format!("GET /demo?continuation-token={}&list-type=2", token.unwrap()),
    };
    gateway.ask(&line, &[], "")
}

#[test]
fn a_tools_pages_show_no_half_of_a_move() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let (gateway, other) = (Gateway::start(&shell, ""), Gateway::start(&shell, "--max-stale 30s"));
    shell.run("cp keel://demo/hello.txt keel://demo/z-moved");
    for first in ["GET /demo?max-keys=1", "GET /demo?list-type=2&max-keys=1"] {
        for (from, to) in [("z-moved", "a-moved"), ("a-moved", "z-moved")] {
            let first = gateway.ask(first, &[], "").1;
            shell.run(&format!("mv keel://demo/{from} keel://demo/{to}"));
            for gateway in [&gateway, &other] {
                let pages = first.clone() + &page_after(gateway, &first).1;
                let mut names = elements(&pages, "Key");
                names.retain(|name| *name != "hello.txt");
                assert_eq!(names, [from], "half of a move was seen");
            }
        }
    }
    // A name begins a new listing.
    shell.run("mv keel://demo/z-moved keel://demo/y-moved");
    assert_eq!(elements(&gateway.ask("GET /demo?marker=hello.txt", &[], "").1, "Key"), ["y-moved"]);
}

#[test]
fn a_tools_listing_fails_for_good_if_a_move_has_left_no_old_version() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    shell.script("keel project set demo --keep-versions 0; keel cp keel://demo/hello.txt keel://demo/z");
    let first = gateway.ask("GET /demo?max-keys=1", &[], "").1;
    shell.script("echo new | keel cp - keel://demo/z");
    let has_expired = |number| {
        !shell.command(&format!("cat --version {number} keel://demo/z")).output().unwrap().status.success()
    };
    eventually("the old version expires", || has_expired(1));
    assert_eq!(elements(&page_after(&gateway, &first).1, "Key"), ["z"], "a save alone fails no listing");
    let first = gateway.ask("GET /demo?max-keys=1", &[], "").1;
    shell.run("mv keel://demo/z keel://demo/a");
    eventually("the moved version expires", || has_expired(2));
    let (status, page) = page_after(&gateway, &first);
    assert!(status == 409 && page.contains("list again from the start"), "{page}");
}

#[test]
fn a_creation_whose_gateway_stopped_before_it_was_noted_applies_once() {
    let mut cluster = Cluster::start();
    // The first attempt claims the name, and its gateway is killed while the new project's ring has no quorum.
    let (stopping, down) = (Gateway::start(&Shell::new(&cluster), ""), ["bergen-primary", "lisbon-primary"]);
    cluster.kill(&down);
    let head = stopping.sign("PUT /reef", &["amz-sdk-invocation-id:one", "amz-sdk-request:attempt=1"], "");
    let _first = stopping.begin(&format!("{head}content-length:0\r\n\r\n"));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let user = runtime.block_on(async { cluster.profile().connect().unwrap() });
    eventually("the name is claimed", || {
        matches!(
            runtime.block_on(user.client().look_up_project("reef", keel_client::Recency::Fresh)),
            Ok(Some(_))
        )
    });
    drop(stopping);
    down.into_iter().for_each(|name| cluster.restart(name));
    let shell = Shell::new(&cluster);
    eventually("the ring saves", || {
        shell.command("cp keel://demo/hello.txt keel://demo/a").output().unwrap().status.success()
    });
    shell.script("keel project create reef; keel project rm reef");
    let gateway = Gateway::start(&shell, "");
    assert_eq!(gateway.attempt("PUT /reef", 2), 200);
    assert_eq!(gateway.status("HEAD /reef", &[], ""), 404, "the bucket was made twice");
}

#[test]
fn a_project_with_a_name_that_s3_does_not_allow_can_be_copied_from() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("keel project create my_lab; echo old | keel cp - 'keel://my_lab/a b+c'; echo new | keel cp - keel://my_lab/a");
    let (mut gateway, source) = (Gateway::start(&shell, ""), "x-amz-copy-source:my_lab/a");
    assert_eq!(gateway.status("PUT /my_lab/b", &["x-amz-copy-source:/my_lab%2Fa%20b%2Bc"], ""), 200);
    assert_eq!(gateway.status("PUT /demo/b", &[source], ""), 200);
    assert_eq!(shell.run("cat keel://my_lab/b") + &shell.run("cat keel://demo/b"), "old\nnew\n");
    let begun = gateway.ask("POST /demo/c?uploads=", &[], "").1;
    let upload = begun.split_once("<UploadId>").unwrap().1.split_once('<').unwrap().0;
    let part = gateway.ask(&format!("PUT /demo/c?partNumber=1&uploadId={upload}"), &[source], "");
    assert!(part.0 == 200 && part.1.contains("<CopyPartResult"), "{part:?}");

    assert_eq!(gateway.status("PUT /demo/d", &["x-amz-copy-source:my_lab/none"], ""), 404);
    assert_eq!(gateway.status("PUT /demo/d", &[source, "x-amz-copy-source-if-match:other"], ""), 412);
    assert_eq!(gateway.status("PUT /demo/d?tagging=", &[source], ""), 501);
    assert_eq!(gateway.status("PUT /demo/d?encryption=", &[source], ""), 501);
    gateway.secret.push('x');
    assert_eq!(gateway.status("PUT /demo/d", &[source], ""), 403);
    shell.fails("cat keel://demo/d", 3, "no such file");
}

#[test]
fn requests_with_much_xml_do_not_fill_the_gateways_memory() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let complete = |part: &str, count| {
        let body = format!("<CompleteMultipartUpload>{}</CompleteMultipartUpload>", part.repeat(count));
        gateway.ask("POST /no-such-bucket/a?uploadId=1", &[], &body)
    };
    let real = "<Part><PartNumber>1</PartNumber><ETag>a</ETag><ChecksumCRC32>a</ChecksumCRC32></Part>";
    assert_eq!(complete(real, 10_000).0, 404);
    assert!(complete("<Part/>", 125_000).1.contains("at most 10,000 parts"));
    thread::scope(|threads| {
        (0..64).for_each(|_| _ = threads.spawn(|| assert_eq!(complete("<Part/>", 120_000).0, 404)));
    });
    let status = std::fs::read_to_string(format!("/proc/{}/status", gateway._process.0.id())).unwrap();
    let kib: u64 = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap();
    assert!(kib < 600 << 10, "the gateway took {} MiB", kib >> 10);
}

#[test]
fn a_gateway_uses_no_huge_pages() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let status = std::fs::read_to_string(format!("/proc/{}/status", gateway._process.0.id())).unwrap();
    assert!(!status.contains("THP_enabled:\t1"), "the gateway may use huge pages");
}

#[test]
fn unfinished_chunks_of_many_uploads_do_not_fill_the_gateways_memory() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let (payload, trailer) = ("STREAMING-UNSIGNED-PAYLOAD-TRAILER", "x-amz-trailer:x-amz-checksum-crc32");
    let head = gateway.sign_payload("PUT /demo/a", &[trailer], payload.into());
    // Each upload sends all but the last byte of a chunk of 48 MiB.
    let (head, bytes) = (head + "content-length:60000000\r\n\r\n3000001\r\n", vec![0; 48 << 20]);
    let uploads = [(); 8].map(|()| gateway.begin(&head));
    uploads.iter().for_each(|mut upload| _ = upload.write_all(&bytes));
    let status = std::fs::read_to_string(format!("/proc/{}/status", gateway._process.0.id())).unwrap();
    let kib: u64 = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap();
    assert!(kib < 160 << 10, "the gateway took {} MiB", kib >> 10);
}

#[test]
fn xml_of_unknown_length_is_refused_before_it_takes_a_share_of_the_budget() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let (payload, trailer) = ("STREAMING-UNSIGNED-PAYLOAD-TRAILER", "x-amz-trailer:x-amz-checksum-crc32");
    let head = gateway.sign_payload("POST /demo?delete=", &[trailer], payload.into());
    let (mut stream, mut status) = (gateway.begin(&(head + "transfer-encoding:chunked\r\n\r\n")), [0; 12]);
    stream.read_exact(&mut status).expect("the gateway waited for the body without end");
    assert_eq!(&status, b"HTTP/1.1 411");
}

#[test]
fn a_key_that_is_too_long_is_refused_as_such() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let long = "a".repeat(1025);
    for line in ["PUT /demo/_", "GET /demo/_", "DELETE /demo/_", "POST /demo/_?uploads="] {
        assert_eq!(gateway.status(&line.replace('_', &long), &[], ""), 400, "{line}");
    }
    assert_eq!(gateway.status("PUT /demo/a", &[&format!("x-amz-copy-source:demo/{long}")], ""), 400);
    let deleted = gateway.ask(
        "POST /demo?delete=",
        &[],
        &format!("<Delete><Object><Key>{long}</Key></Object></Delete>"),
    );
    assert!(deleted.1.contains("<Code>InvalidArgument<"), "{deleted:?}");
    for (long, expected) in [(long, 200), ("a".repeat(5000), 400)] {
        for query in [
            "prefix=",
            "marker=",
            "delimiter=",
            "list-type=2&start-after=",
            "versions=&prefix=",
            "uploads=&prefix=",
            "uploads=&key-marker=",
            "versions=&version-id-marker=1&key-marker=",
        ] {
            let mut parameters = Vec::from_iter((query.to_owned() + &long).split('&').map(str::to_owned));
            parameters.sort();
            let status = gateway.status(&format!("GET /demo?{}", parameters.join("&")), &[], "");
            assert_eq!(status, expected, "{query}");
        }
    }
}

#[test]
fn a_gateway_follows_a_bucket_that_its_user_has_made_anew() {
    let cluster = Cluster::start();
    let (shell, other) = (Shell::new(&cluster), Shell::elsewhere(&cluster));
    let gateway = Gateway::start(&shell, "");
    let as_an_sdk = |line, body| (0..2).map(|_| gateway.ask(line, &[], body)).find(|reply| reply.0 != 503);
    other.run("project create reef");
    for maker in [&other, &other, &shell] {
        assert_eq!(as_an_sdk("PUT /reef/a", "").unwrap().0, 200);
        maker.script("keel rm keel://reef/a; keel project rm --erase-history reef; keel project create reef");
        maker.script("echo b | keel cp - keel://reef/b");
        let deleted = as_an_sdk("POST /reef?delete=", "<Delete><Object><Key>b</Key></Object></Delete>");
        assert!(deleted.as_ref().is_some_and(|reply| reply.1.contains("<Deleted>")), "{deleted:?}");
    }
    shell
        .script("keel project rm --erase-history reef; keel project create reef --private --no-recovery-key");
    assert_eq!(gateway.status("PUT /reef/a", &[], "secret"), 200);
}

#[test]
fn a_gateway_finds_a_project_that_its_profile_has_made_anew_as_private() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.run("project create reef");
    // Such a gateway confirms no name for a read, so only the profile can tell it of the change.
    let gateway = Gateway::start(&shell, "--max-stale 1h");
    assert_eq!(gateway.status("HEAD /reef", &[], ""), 200);
    shell
        .script("keel project rm reef; keel project create reef --private --no-recovery-key; echo a | keel cp - keel://reef/a");
    assert_eq!(gateway.ask("GET /reef/a", &[], ""), (200, "a\n".into()));
}

// Known issue KH21.
#[test]
#[should_panic(expected = "the old project's ring has stopped the write")]
fn a_bucket_whose_name_was_used_before_takes_writes_while_the_old_ring_has_no_quorum() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("keel project create reef --home bergen --faults 1; keel project rm --erase-history reef");
    shell.run("project create reef --home tokyo --faults 1");
    let gateway = Gateway::start(&shell, "");
    assert_eq!(gateway.attempt("PUT /reef/a", 1), 200);
    cluster.kill(&["bergen-primary", "lisbon-primary"]);
    // The new project's own ring still saves.
    shell.script("echo b | keel cp - keel://reef/b");
    assert_eq!(gateway.attempt("PUT /reef/c", 1), 200, "the old project's ring has stopped the write");
}

#[test]
fn a_bucket_whose_name_was_used_before_takes_writes_while_the_catalog_has_no_quorum() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("keel rm -r keel://demo/; keel project rm --erase-history demo; keel project create demo");
    let gateway = Gateway::start(&shell, "");
    assert_eq!(gateway.attempt("PUT /demo/a", 1), 200);
    cluster.kill(&["tokyo-primary", "miami-primary", "seattle-primary"]);
    assert_eq!(gateway.attempt("PUT /demo/b", 1), 200);
}

#[test]
fn a_bulk_delete_whose_outcome_is_unknown_is_a_503() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "--timeout 2s");
    eventually("the gateway knows the bucket", || gateway.status("HEAD /demo", &[], "") == 200);
    cluster.kill_all();
    assert_eq!(gateway.status("POST /demo?delete=", &[], DELETE), 503);
}

/// Parts that are sent together are often saved at the very same time.
#[test]
fn the_retry_of_a_copied_part_never_gets_the_etag_of_another() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let upload = element(&gateway.ask("POST /demo/big?uploads=", &[], "").1, "UploadId").unwrap();
    let copy = |source: &str, round: u8, number: u8| {
        let headers = [
            &format!("amz-sdk-invocation-id:{round}"),
            &format!("amz-sdk-request:attempt={number}"),
            &format!("x-amz-copy-source:demo/{source}"),
            "user-agent:aws-sdk-cpp/1.11",
        ];
        element(
            &gateway.ask(&format!("PUT /demo/big?partNumber=1&uploadId={upload}"), &headers, "").1,
            "ETag",
        )
    };
    let sources = ["a", "b", "c", "d", "e", "f", "g", "h"];
    assert_eq!(sources.map(|name| gateway.status(&format!("PUT /demo/{name}"), &[], name)), [200; 8]);
    for round in 0..5 {
        let first = thread::scope(|scope| {
            sources.map(|name| scope.spawn(move || copy(name, round, 1))).map(|it| it.join().unwrap())
        });
        let again = sources.map(|name| copy(name, round, 2));
        assert_eq!(again.iter().flatten().count(), 1, "{again:?}");
        assert!(first.iter().zip(&again).all(|(first, again)| again.is_none() || first == again));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_with_its_own_permissions_or_labels_outlasts_its_last_object() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    shell.script(
        "mkdir -m 700 own; touch own/a; keel cp -r own keel://demo/own; keel cp own/a keel://demo/labelled/a",
    );
    let user = cluster.profile().connect().unwrap();
    let marker = keel_proof::Key::new(
        user.project("demo", keel_client::Recency::Fresh).await.unwrap().id,
        "labelled/",
    );
    let labels = [("kept".into(), Vec::new().into())].into();
    let save = user.prepare_save(&marker, Default::default(), Condition::Absent, labels).await.unwrap();
    user.submit(&save).await.unwrap().saved().unwrap();
    for name in ["own", "labelled"] {
        assert_eq!(gateway.status(&format!("DELETE /demo/{name}/a"), &[], ""), 204);
        assert_eq!(gateway.status(&format!("HEAD /demo/{name}/"), &[], ""), 200, "{name}");
    }
}

#[test]
fn a_delete_that_removes_no_object_removes_no_folder() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    assert_eq!(
        [gateway.status("PUT /demo/d/a", &[], ""), gateway.attempt("DELETE /demo/d/a", 1)],
        [200, 204]
    );
    shell.script("mkdir -m 755 d; keel cp -r d keel://demo/d");
    assert_eq!(
        [gateway.attempt("DELETE /demo/d/a", 2), gateway.status("HEAD /demo/d/", &[], "")],
        [204, 200]
    );
    shell.run("rm --erase-version 1 keel://demo/d/a");
    let enable = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    assert_eq!(gateway.status("PUT /demo?versioning=", &[], enable), 200);
    for name in ["a", "never", "never"] {
        assert_eq!(gateway.status(&format!("DELETE /demo/d/{name}"), &[], ""), 204);
        assert_eq!(gateway.status("HEAD /demo/d/", &[], ""), 200, "{name}");
    }
}

#[test]
fn a_file_is_copied_back_from_a_snapshot_in_parts() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    shell.script("echo old | keel cp - keel://demo/a; keel snapshot create keel://demo s1; echo new | keel cp - keel://demo/a");
    assert_eq!(Gateway::start(&shell, "").copy_in_parts("demo.AT.s1/a", "demo/a", &[]), 200);
    assert_eq!(shell.run("cat keel://demo/a"), "old\n");
}

#[test]
fn a_link_that_is_copied_in_parts_stays_its_authors() {
    let cluster = Cluster::start();
    let (owner, guest) = (Shell::new(&cluster), Shell::stranger(&cluster));
    owner.run(&format!("share demo {} --right write", guest.profile.key().public()));
    guest.script("mkdir theirs; ln -s ../../outside theirs/link; keel cp -r theirs keel://demo/theirs");
    let gateway = Gateway::start(&owner, "--keep-links");
    assert_eq!(
        gateway.copy_in_parts("demo/theirs/link", "demo/copy/link", &["x-amz-meta-mode:0120777"]),
        200
    );
    owner.fails("cp -r keel://demo/copy here", 1, "link");
    assert!(!owner.path("here/link").is_symlink());
}

#[test]
fn a_listing_goes_on_after_a_key_that_looks_like_a_marker() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    assert_eq!(gateway.status("PUT /demo/a", &[], ""), 200);
    let name = element(&gateway.ask("GET /demo?max-keys=1", &[], "").1, "NextMarker").unwrap();
    shell.script(&format!("keel mv keel://demo/a 'keel://demo/{name}'; keel snapshot create keel://demo s1"));
    let first = gateway.ask("GET /demo.AT.s1?list-type=2&max-keys=1", &[], "").1;
    let token = element(&first, "NextContinuationToken").unwrap();
    let second = gateway.ask(&format!("GET /demo.AT.s1?continuation-token={token}&list-type=2"), &[], "").1;
    assert_eq!([first, second].map(|page| element(&page, "Key").unwrap()), [&name, "hello.txt"]);
}

#[test]
fn a_listing_goes_on_after_a_key_that_looks_like_a_marker_and_is_sent_as_one() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    assert_eq!(gateway.status("PUT /demo/a", &[], ""), 200);
    let name = element(&gateway.ask("GET /demo?max-keys=1", &[], "").1, "NextMarker").unwrap();
    shell.script(&format!("keel mv keel://demo/a 'keel://demo/{name}'; keel snapshot create keel://demo s1"));
    let marker = String::from_iter(name.bytes().map(|byte| {
        match byte.is_ascii_alphanumeric() || b"-._~".contains(&byte) {
            true => char::from(byte).to_string(),
            false => format!("%{byte:02X}"),
        }
    }));
    let page = gateway.ask(&format!("GET /demo.AT.s1?marker={marker}"), &[], "").1;
    assert_eq!(element(&page, "Key").unwrap(), "hello.txt", "the listing went back");
    shell.script("echo | keel cp - keel://demo/b");
    assert_eq!(
        elements(&gateway.ask(&format!("GET /demo?marker={marker}"), &[], "").1, "Key"),
        ["b", "hello.txt"]
    );
}

#[test]
fn an_element_that_is_not_implemented_is_refused_and_changes_nothing() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let tags = "<CreateBucketConfiguration> <LocationConstraint>a&amp;b</LocationConstraint><Tags/></CreateBucketConfiguration>";
    assert_eq!([gateway.status("PUT /reef", &[], tags), gateway.status("HEAD /reef", &[], "")], [501, 404]);
    assert_eq!(
        gateway.status(
            "POST /demo?delete=",
            &[],
            &DELETE.replace("</Object>", "</Object><IfOlder>1</IfOlder>")
        ),
        501
    );
    assert_eq!(gateway.status("HEAD /demo/hello.txt", &[], ""), 200);
}
