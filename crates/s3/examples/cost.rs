//! Measures what a gateway costs: the wait that it adds to a small request, and how many small GETs it carries.
//!
//! It compares the gateway that the `AWS_` variables name with the library, using the profile in `KEEL_HOME`. If
//! the gateway has a `--max-stale`, give that in seconds as the argument.

use std::env::var;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use hmac::{Hmac, KeyInit, Mac};
use keel_client::{Pick, Profile, Recency, WHOLE};
use keel_proof::{Condition, Key};
use sha2::{Digest, Sha256};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

static BODY: [u8; 4096] = [7; 4096];
const OBJECTS: usize = 900;
const FLOOD: Duration = Duration::from_secs(10);

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let stale = std::env::args().nth(1).map(|seconds| seconds.parse()).transpose()?;
    let recency = stale.map_or(Recency::Fresh, |seconds| Recency::Within(Duration::from_secs(seconds)));
    let user = Profile::open(Profile::usual_place()?)?.connect()?;
    let key = Key::new(user.client().project("demo").await?.id, "cost/0");
    user.client().warm(&[key.project]).await;

    let put = request("PUT", 0, &BODY)?;
    let save = async || Ok(user.save(&key, BODY[..].into(), Condition::Always).await?.saved().map(drop)?);
    compare("PUT", 100, &put, save).await?;
    try_join_all((0..OBJECTS).map(async |n| Connection::open().await?.ask(&request("PUT", n, &BODY)?).await))
        .await?;
    let read = async || Ok(user.read(&key, Pick::Latest, WHOLE, recency).await.map(drop)?);
    compare("GET", 200, &request("GET", 0, &[])?, read).await?;

    let began = Instant::now();
    let gets: usize = try_join_all((0..OBJECTS).map(|n| flood(n, began + FLOOD))).await?.into_iter().sum();
    println!(
        "{gets} GETs on {OBJECTS} connections: {:.0} a second",
        gets as f64 / began.elapsed().as_secs_f64()
    );
    Ok(())
}

/// Alternates between the library and the gateway, so that both meet the same load.
async fn compare(
    name: &str,
    rounds: usize,
    request: &[u8],
    directly: impl AsyncFn() -> Result<()>,
) -> Result<()> {
    let (mut connection, mut library, mut gateway) = (Connection::open().await?, Vec::new(), Vec::new());
    for _ in 0..rounds {
        library.push(time(directly()).await?);
        gateway.push(time(connection.ask(request)).await?);
    }
    let [library, gateway] = [library, gateway].map(|mut waits| *waits.select_nth_unstable(rounds / 2).1);
    println!("{name} of 4 KiB, median: {library:.2?} with the library, {gateway:.2?} through the gateway");
    Ok(())
}

/// Times the work after a random pause, so that requests do not fall into step with the servers' batches.
async fn time<T>(work: impl Future<Output = Result<T>>) -> Result<Duration> {
    tokio::time::sleep(Duration::from_micros(40 * u64::from(keel_net::entropy().0[0]))).await;
    let began = Instant::now();
    work.await.map(|_| began.elapsed())
}

async fn flood(object: usize, until: Instant) -> Result<usize> {
    let (mut connection, request, mut gets) = (Connection::open().await?, request("GET", object, &[])?, 0);
    while Instant::now() < until {
        ensure!(connection.ask(&request).await? == BODY, "wrong bytes");
        gets += 1;
    }
    Ok(gets)
}

struct Connection(BufReader<TcpStream>);

impl Connection {
    async fn open() -> Result<Self> {
        let stream = TcpStream::connect(host()?).await?;
        stream.set_nodelay(true)?;
        Ok(Self(BufReader::new(stream)))
    }

    async fn ask(&mut self, request: &[u8]) -> Result<Vec<u8>> {
        self.0.write_all(request).await?;
        let mut head = String::new();
        while self.0.read_line(&mut head).await? > "\r\n".len() {}
        let length =
            head.lines().find_map(|line| line.strip_prefix("content-length: ")).context("no length")?;
        let mut body = vec![0; length.parse()?];
        self.0.read_exact(&mut body).await?;
        ensure!(head.starts_with("HTTP/1.1 200"), "{head}{}", String::from_utf8_lossy(&body));
        Ok(body)
    }
}

fn host() -> Result<String> {
    Ok(var("AWS_ENDPOINT_URL")?.strip_prefix("http://").context("this measures plain HTTP")?.to_owned())
}

/// Builds a request with Signature Version 4. The gateway checks the signature anew each time that the request is
/// sent.
fn request(method: &str, object: usize, body: &[u8]) -> Result<Vec<u8>> {
    const SIGNED: &str = "host;x-amz-content-sha256;x-amz-date";
    let sha256 = |bytes: &[u8]| hex::encode(Sha256::digest(bytes));
    let now = humantime::format_rfc3339_seconds(SystemTime::now()).to_string().replace(['-', ':'], "");
    let (path, scope) = (format!("/demo/cost/{object}"), format!("{}/keel/s3/aws4_request", &now[..8]));
    let headers = format!("host:{}\nx-amz-content-sha256:{}\nx-amz-date:{now}\n", host()?, sha256(body));
    let canonical = format!("{method}\n{path}\n\n{headers}\n{SIGNED}\n{}", sha256(body));
    let statement = format!("AWS4-HMAC-SHA256\n{now}\n{scope}\n{}", sha256(canonical.as_bytes()));
    let mut key = format!("AWS4{}", var("AWS_SECRET_ACCESS_KEY")?).into_bytes();
    for step in scope.split('/').chain([statement.as_str()]) {
        key = Hmac::<Sha256>::new_from_slice(&key)?.chain_update(step).finalize().into_bytes().to_vec();
    }
    let head = format!(
        "{method} {path} HTTP/1.1\n{headers}content-length:{}\n\
         authorization:AWS4-HMAC-SHA256 Credential={}/{scope}, SignedHeaders={SIGNED}, Signature={}\n\n",
        body.len(),
        var("AWS_ACCESS_KEY_ID")?,
        hex::encode(key)
    );
    Ok([head.replace('\n', "\r\n").as_bytes(), body].concat())
}
