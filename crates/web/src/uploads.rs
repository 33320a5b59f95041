//! Uploads: what each would replace, a large file by itself, and small ones many at a time.
//!
//! A browser makes six requests at once, and each waits for a round trip between sites. So the script asks about many
//! files in one request, and sends the small ones in one more.

use axum::Json;
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::Query;
use futures_util::future::{join_all, try_join_all};
use keel::{Condition, ErrorKind, Saved, Shown, Version, VersionNumber};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncReadExt;
use tokio_util::io::StreamReader;

use crate::account::Target;
use crate::bounds::unless_stalled;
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
    latest: String,
    size: usize,
}

/// What became of one file.
#[derive(Serialize)]
pub struct Receipt {
    status: u16,
    words: String,
    version: Option<String>,
}

pub async fn latest(target: Target, body: Body) -> Result<Json<Vec<Latest>>> {
    let (bytes, _share) = read_batch(&target, body).await?;
    let asked: Vec<Asked> = parse(&bytes)?;
    Ok(Json(try_join_all(asked.iter().map(|it| latest_of(&target, it))).await?))
}

async fn latest_of(target: &Target, asked: &Asked) -> Result<Latest> {
    let path = format!("{}{}", target.path(), asked.name);
    let shown = asked.shown.as_deref().map(str::parse::<Shown>).transpose().map_err(Failure::malformed)?;
    let found = match look_up(target, &path).await {
        // The save says what is wrong with the name, or that its user may only add.
        Err(error) if matches!(error.kind(), ErrorKind::Invalid | ErrorKind::Denied) => None,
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
pub async fn upload(target: Target, Query(seen): Query<Seen>, body: Body) -> Result<Json<Receipt>> {
    let _turn = target.account.turns.upload().await;
    let _share = target.account.budget.for_upload(body.size_hint().upper()).await;
    let bytes = StreamReader::new(unless_stalled(body));
    match target.project.write_from(target.path(), bytes, seen.condition()).await {
        Ok(saved) => Ok(Json(Receipt::of(&target, &saved))),
        Err(error) => Err(target.explain(target.path(), error).await),
    }
}

/// Saves each file of a batch by itself. A batch that is cut short saves none.
pub async fn upload_many(target: Target, body: Body) -> Result<Json<Vec<Receipt>>> {
    let (mut bytes, _share) = read_batch(&target, body).await?;
    let line = bytes.iter().position(|byte| *byte == b'\n').map_or(0, |end| end + 1);
    let files: Vec<Sent> = parse(&bytes.split_to(line))?;
    if files.iter().try_fold(0, |sum: usize, file| sum.checked_add(file.size)) != Some(bytes.len()) {
        return Err(Failure::malformed("the files' sizes do not add up to what was sent"));
    }
    let mut saves = Vec::new();
    for file in &files {
        let condition = Condition::Version(VersionNumber(file.latest.parse().map_err(Failure::malformed)?));
        saves.push(save(
            &target,
            format!("{}{}", target.path(), file.name),
            bytes.split_to(file.size),
            condition,
        ));
    }
    Ok(Json(join_all(saves).await))
}

async fn save(target: &Target, path: String, bytes: Bytes, condition: Condition) -> Receipt {
    match Box::pin(target.project.write_from(&path, &bytes[..], condition)).await {
        Ok(saved) => Receipt::of(target, &saved),
        Err(error) => {
            let Failure { status, detail, .. } = Box::pin(target.explain(&path, error)).await;
            Receipt { status: status.as_u16(), words: keel::printable(&detail), version: None }
        }
    }
}

/// Also returns what the batch holds of its user's turns and of the site's memory.
async fn read_batch(target: &Target, body: Body) -> Result<(Bytes, impl Send + use<>)> {
    let length = body.size_hint().exact().filter(|length| *length <= BATCH_BYTES);
    let length = length.ok_or_else(|| Failure::malformed("a batch may have at most 3 MiB"))?;
    let turn = target.account.turns.upload().await;
    // Each file holds far more while it is saved than its name takes here.
    let share = target.account.budget.for_upload(Some(length * 64)).await;
    let mut bytes = Vec::with_capacity(length as usize);
    StreamReader::new(unless_stalled(body)).read_to_end(&mut bytes).await.map_err(Failure::malformed)?;
    Ok((bytes.into(), (turn, share)))
}

fn parse<'a, T: Deserialize<'a>>(json: &'a [u8]) -> Result<Vec<T>> {
    let items: Vec<T> = serde_json::from_slice(json).map_err(Failure::malformed)?;
    if items.len() > BATCH_FILES {
        return Err(Failure::malformed(format!("a batch may have at most {BATCH_FILES} files")));
    }
    Ok(items)
}

impl Receipt {
    fn of(target: &Target, saved: &Saved) -> Self {
        let signers = pages::signers(target.keel(), &saved.certificate).join(", ");
        let words = format!("Saved as version {}. Signed by {signers}.", saved.version);
        Self { status: 200, words, version: Some(saved.version.0.to_string()) }
    }
}
