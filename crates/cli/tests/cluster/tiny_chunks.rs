//! A copy of a part through the S3 gateway takes bounded memory, however many chunks its source has.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use keel_client::WHOLE;
use keel_proof::content::{Content, Indexer};
use keel_proof::{Condition, Hash, Key, Metadata, encode};

use crate::harness::{Cluster, PATIENCE, Process};

/// The source has 260 GB, in chunks of one byte.
#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_a_file_of_tiny_chunks_does_not_fill_the_gateways_memory() {
    let cluster = Cluster::start();
    let user = cluster.profile().connect().unwrap().with_patience(PATIENCE);
    let key = Key::new(user.client().project("demo").await.unwrap().id, "source");

    // Each chunk is put on the ring as a small file. An index lists the chunk below it many times.
    let mut content = Content::of_chunk(&[7]);
    user.save(&key, vec![7].into(), Condition::Always).await.unwrap().saved().unwrap();
    for _ in 0..5 {
        let index = encode(&vec![(content.root, content.size); 192]);
        content =
            Content { size: content.size * 192, root: Hash::of_bytes(&index), depth: content.depth + 1 };
        user.save(&key, index.into(), Condition::Always).await.unwrap().saved().unwrap();
    }
    let staged = user.stage_copy(&key, content, &key).await.unwrap();
    let save = user.prepare_staged(&key, staged, Condition::Always, Metadata::new()).await.unwrap();
    user.submit(&save).await.unwrap().saved().unwrap();

    let mut command = cluster.keel(&["--json", "s3", "--listen", "127.0.0.1:0"]);
    let mut gateway = Process(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(gateway.0.stdout.take().unwrap()).lines();
    let said: serde_json::Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
    let aws: BTreeMap<String, String> = serde_json::from_value(said["environment"].clone()).unwrap();
    let curl = |method: &str, query: &str| {
        let user = format!("{}:{}", aws["AWS_ACCESS_KEY_ID"], aws["AWS_SECRET_ACCESS_KEY"]);
        let mut curl = Command::new("curl");
        curl.args(["-s", "--noproxy", "*", "--aws-sigv4", "aws:amz:keel:s3", "-u", &user, "-X", method]);
        curl.args(["-H", "x-amz-content-sha256:UNSIGNED-PAYLOAD"]);
        curl.arg(format!("{}/demo/copy?{query}", aws["AWS_ENDPOINT_URL"]));
        curl
    };
    let reply =
        String::from_utf8(curl("POST", "uploads=").output().expect("this needs curl").stdout).unwrap();
    let mut copy = curl("PUT", &format!("partNumber=1&uploadId={}", between(&reply, "<UploadId>", "<")));
    let mut copy = Process(copy.args(["-H", "x-amz-copy-source:demo/source"]).spawn().unwrap());

    let began = Instant::now();
    while copy.0.try_wait().unwrap().is_none() && began.elapsed() < Duration::from_secs(900) {
        let status = std::fs::read_to_string(format!("/proc/{}/status", gateway.0.id())).unwrap();
        let mib = between(&status, "VmHWM:", "kB").trim().parse::<u64>().unwrap() / 1024;
        // A copy of 9 GiB in ordinary chunks takes about 150 MiB.
        assert!(mib < 256, "one request took {mib} MiB, and goes on");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

/// The source has 2 TB, and no server has the index of its second half, so the join can never list all its chunks.
#[tokio::test(flavor = "multi_thread")]
async fn a_join_sends_its_indexes_as_it_goes() {
    let cluster = Cluster::start();
    let user = cluster.profile().connect().unwrap().with_patience(PATIENCE);
    let key = Key::new(user.client().project("demo").await.unwrap().id, "source");
    let save = async |bytes: Vec<u8>| {
        user.save(&key, bytes.into(), Condition::Always).await.unwrap().saved().unwrap()
    };
    let leaf = Content::of_chunk(&[7; 1 << 20]);
    save(vec![7; 1 << 20]).await;
    let mut content = leaf;
    for _ in 0..3 {
        let index = encode(&vec![(content.root, content.size); 100]);
        content =
            Content { size: content.size * 100, root: Hash::of_bytes(&index), depth: content.depth + 1 };
        save(index).await;
    }
    let top = encode(&vec![(content.root, content.size), (Hash([1; 32]), content.size)]);
    let content = Content { size: content.size * 2, root: Hash::of_bytes(&top), depth: content.depth + 1 };
    save(top).await;
    let (mut indexer, mut indexes) = (Indexer::default(), Vec::new());
    (0..1000).for_each(|_| indexer.push(leaf, &mut indexes));
    let first = Content::of_chunk(&indexes[0].bytes);

    let arrives = async {
        let hasty = user.with_patience(Duration::from_secs(1));
        while hasty.fetch(&key, first, WHOLE).await.is_err() {}
    };
    let ranges = [(content, WHOLE)];
    tokio::select! {
        ended = user.stage_joined(&key, &ranges, &key) => panic!("{:?}", ended.err()),
        arrived = tokio::time::timeout(PATIENCE, arrives) => arrived.expect("no index was sent"),
    }
}

fn between<'a>(text: &'a str, start: &str, end: &str) -> &'a str {
    text.split_once(start).and_then(|(_, rest)| rest.split_once(end)).expect(text).0
}
