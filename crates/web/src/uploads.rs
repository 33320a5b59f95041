//! Uploads: what each would replace, a large file by itself, and small ones many at a time.
//!
//! A browser makes six requests at once, and each waits for a round trip between sites. So the script asks about many
//! files in one request, and sends the small ones in one more.

use std::io;

use axum::Json;
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::Query;
use axum::http::{HeaderMap, header};
use futures_util::StreamExt;
use futures_util::future::{join_all, try_join_all};
use keel::{ErrorKind, Keel, Saved, Shown, Version};
use keel_http::{Budget, Share};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio_util::io::StreamReader;

use crate::account::Target;
use crate::bounds::{Turn, Turns, unless_stalled};
use crate::failure::{Failure, Result};
use crate::forms::Seen;
use crate::pages;

const BATCH_FILES: usize = 256;

/// The script sends at most 2 MiB of content in a batch. The rest is for names.
const BATCH_BYTES: u64 = 3 << 20;

#[derive(Deserialize)]
struct Asked {
    /// What follows the target's path.
    name: String,
    /// When the page was shown, in this file's ring.
    shown: Option<String>,
}

/// The version that an upload would replace. Numbers are text, since a script's have only 53 bits.
#[derive(Serialize)]
pub struct Latest {
    latest: String,
    live: bool,
    author: String,
    /// Whether it was made after the page was shown.
    newer: bool,
}

/// A batch is a line of JSON that lists these, and then the bytes of each.
#[derive(Deserialize)]
struct Sent {
    name: String,
    latest: Option<String>,
    size: usize,
}

pub struct SmallFile {
    pub name: String,
    seen: Seen,
    pub bytes: Bytes,
}

/// What an upload holds of its user's turns, and of the site's memory.
pub type Room = (Turn, Share);

/// What became of one file.
#[derive(Serialize)]
pub struct Receipt {
    status: u16,
    pub words: String,
    version: Option<String>,
}

pub async fn latest(target: Target, body: Body) -> Result<Json<Vec<Latest>>> {
    let (bytes, _room) = read_batch(body, &target.account.turns, &target.account.budget).await?;
    let asked: Vec<Asked> = parse(&bytes)?;
    Ok(Json(try_join_all(asked.iter().map(|it| latest_of(&target, it))).await?))
}

async fn latest_of(target: &Target, asked: &Asked) -> Result<Latest> {
    let path = format!("{}{}", target.path(), asked.name);
    let shown = asked.shown.as_deref().map(str::parse::<Shown>).transpose().map_err(Failure::malformed)?;
    let found = match look_up(target, &path).await {
        // The save says what is wrong with the name.
        Err(error) if error.kind() == ErrorKind::Invalid => None,
        found => found?,
    };
    Ok(Latest {
        latest: found.as_ref().map_or(0, |version| version.number.0).to_string(),
        live: found.as_ref().is_some_and(|version| version.content.is_some()),
        author: found.as_ref().map(|version| version.author.to_string()).unwrap_or_default(),
        newer: found.is_some_and(|it| shown.is_none_or(|shown| shown.is_before(&path, &it))),
    })
}

/// The ring checks the number. Only a question to the user needs a fresh answer.
async fn look_up(target: &Target, path: &str) -> keel::Result<Option<Version>> {
    match target.project.nearby().look_up(path, None).await?.value {
        Some(_) => Ok(target.project.fresh().look_up(path, None).await?.value),
        None => Ok(None),
    }
}

/// Saves the request's body. A body that is cut short is an error, and saves nothing.
pub async fn upload(
    target: Target,
    Query(seen): Query<Seen>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Receipt>> {
    require_a_whole_file(&headers)?;
    let _room = room_for(body.size_hint().upper(), &target.account.turns, &target.account.budget).await;
    match target.project.write_from(target.path(), at_most(body, u64::MAX), seen.condition()).await {
        Ok(saved) => Ok(Json(Receipt::of(target.keel(), &saved))),
        Err(error) => Err(target.explain(target.path(), error).await),
    }
}

/// Saves each file of a batch by itself. A batch that is cut short saves none.
pub async fn upload_many(target: Target, body: Body) -> Result<Json<Vec<Receipt>>> {
    let (files, _room) = read_files(body, &target.account.turns, &target.account.budget).await?;
    Ok(Json(join_all(files.iter().map(|file| save(&target, file))).await))
}

async fn save(target: &Target, file: &SmallFile) -> Receipt {
    let path = format!("{}{}", target.path(), file.name);
    match Box::pin(target.project.write_from(&path, &file.bytes[..], file.seen.condition())).await {
        Ok(saved) => Receipt::of(target.keel(), &saved),
        Err(error) => Box::pin(target.explain(&path, error)).await.into(),
    }
}

/// `curl -C` resumes an upload by sending only its rest.
pub fn require_a_whole_file(headers: &HeaderMap) -> Result<()> {
    if headers.contains_key(header::CONTENT_RANGE) {
        return Err(Failure::malformed("an upload cannot be resumed; send the whole file"));
    }
    Ok(())
}

pub async fn room_for(length: Option<u64>, turns: &Turns, budget: &Budget) -> Room {
    (turns.upload().await, budget.for_upload(length).await)
}

/// A body's bytes, which end in an error if there are more than `most`.
pub fn at_most(body: Body, most: u64) -> impl AsyncRead + Unpin {
    let mut left = most;
    StreamReader::new(unless_stalled(body).map(move |bytes| {
        let bytes = bytes?;
        left = left.checked_sub(bytes.len() as u64).ok_or(io::ErrorKind::FileTooLarge)?;
        Ok::<_, io::Error>(bytes)
    }))
}

pub async fn read_files(body: Body, turns: &Turns, budget: &Budget) -> Result<(Vec<SmallFile>, Room)> {
    let (mut bytes, room) = read_batch(body, turns, budget).await?;
    let line = bytes.iter().position(|byte| *byte == b'\n').map_or(0, |end| end + 1);
    let sent: Vec<Sent> = parse(&bytes.split_to(line))?;
    if sent.iter().try_fold(0, |sum: usize, file| sum.checked_add(file.size)) != Some(bytes.len()) {
        return Err(Failure::malformed("the files' sizes do not add up to what was sent"));
    }
    let mut files = Vec::new();
    for Sent { name, latest, size } in sent {
        let seen = Seen { latest: latest.map(|it| it.parse()).transpose().map_err(Failure::malformed)? };
        files.push(SmallFile { name, seen, bytes: bytes.split_to(size) });
    }
    Ok((files, room))
}

async fn read_batch(body: Body, turns: &Turns, budget: &Budget) -> Result<(Bytes, Room)> {
    let length = body.size_hint().exact().filter(|length| *length <= BATCH_BYTES);
    let length = length.ok_or_else(|| Failure::malformed("a batch may have at most 3 MiB"))?;
    // Each file holds far more while it is saved than its name takes here.
    let room = room_for(Some(length * 64), turns, budget).await;
    let mut bytes = Vec::with_capacity(length as usize);
    at_most(body, length).read_to_end(&mut bytes).await.map_err(Failure::malformed)?;
    Ok((bytes.into(), room))
}

fn parse<'a, T: Deserialize<'a>>(json: &'a [u8]) -> Result<Vec<T>> {
    let items: Vec<T> = serde_json::from_slice(json).map_err(Failure::malformed)?;
    if items.len() > BATCH_FILES {
        return Err(Failure::malformed(format!("a batch may have at most {BATCH_FILES} files")));
    }
    Ok(items)
}

impl Receipt {
    pub fn of(keel: &Keel, saved: &Saved) -> Self {
        let signers = pages::signers(keel, &saved.certificate).join(", ");
        let words = format!("Saved as version {}. Signed by {signers}.", saved.version);
        Self { status: 200, words, version: Some(saved.version.0.to_string()) }
    }

    /// It has no number, which would tell whether the name had a file before (rule W29).
    pub fn for_a_drop_box(keel: &Keel, saved: &Saved) -> Self {
        let signers = pages::signers(keel, &saved.certificate).join(", ");
        Self { status: 200, words: format!("Saved. Signed by {signers}."), version: None }
    }
}

impl From<Failure> for Receipt {
    fn from(Failure { status, detail, .. }: Failure) -> Self {
        Self { status: status.as_u16(), words: keel::printable(&detail), version: None }
    }
}
