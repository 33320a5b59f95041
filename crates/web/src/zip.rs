//! A folder as one download. The archive is written as it is sent, and is not compressed.

mod writer;

use std::io;

use axum::body::{Body, Bytes};
use axum::http::StatusCode;
use axum::response::Response;
use futures_util::{StreamExt, TryStreamExt, stream};
use keel::raw::{is_named_like_a_lease, is_plain_path};
use keel::{Attributes, ErrorKind, Kind, Pages, Project, Reader, Scan, Version, printable};
use keel_http::Budget;
use keel_proof::{Listed, Time};
use tokio_util::io::ReaderStream;

use crate::bounds::Turns;
use crate::content::attachment;
use crate::failure::{Failure, Result};
use crate::pages::name_of;
use writer::{Entry, Writer};

const MOST_FILES: usize = 100_000;

/// What the archive's index holds for a file until the end, beside its name.
const INDEX_BYTES: usize = 300;

/// So one person's two zips, with those of all links, leave some of the budget to others.
const MOST_INDEX_BYTES: usize = 40_000_000;

/// Files up to this size are read whole, several at once.
const SMALL_BYTES: u64 = 64 * 1024;
const SMALL_AT_ONCE: usize = 16;
const PAGE_NAMES: usize = 500;
const PIPE_BYTES: usize = 64 * 1024;

/// A file, as far as it has been read.
enum Content {
    Whole(Bytes),
    Large(Box<Reader>),
    LeftOut(String),
}

struct Archive {
    zip: Writer,
    folder: String,
    /// The one folder at the archive's top.
    top: String,
    left_out: String,
}

/// `folder` is empty, or ends in a slash.
pub async fn of_folder(project: Project, folder: String, turns: &Turns, budget: &Budget) -> Result<Response> {
    let turn = turns.zip()?;
    let index_bytes = index_bytes(&project, &folder).await?;
    let share = budget.bodies.reserve(index_bytes + SMALL_AT_ONCE * SMALL_BYTES as usize).await;
    let mut pages = project.scan(&folder, Scan::Below);
    pages.fix_every_moment().await?;
    let name = if folder.is_empty() { project.name() } else { name_of(&folder) };
    let top = if is_portable(name) { name.to_owned() } else { "folder".into() };
    let file_name = format!("{top}.zip");

    let (sink, source) = tokio::io::duplex(PIPE_BYTES);
    let writer = tokio::spawn(async move {
        let _held = (turn, share);
        Archive { zip: Writer::new(sink), folder, top, left_out: String::new() }.write(&project, pages).await
    });
    // If the writer fails, the body ends in an error, and the browser sees a broken transfer.
    let end = stream::once(async { writer.await?.map(|()| Bytes::new()) });
    let bytes = ReaderStream::with_capacity(source, PIPE_BYTES).chain(end);
    Ok(attachment(&file_name, "application/zip", Body::from_stream(bytes)))
}

/// Counts the folder first, since no error can be shown once the download has begun.
async fn index_bytes(project: &Project, folder: &str) -> Result<usize> {
    let mut pages = project.scan(folder, Scan::Below);
    let mut files = 0;
    let mut bytes = 0;
    while let Some(items) = pages.next_of(PAGE_NAMES).await? {
        files += items.len();
        bytes += items
            .iter()
            .map(|(Listed::File { path, .. } | Listed::Folder { path })| INDEX_BYTES + path.len())
            .sum::<usize>();
        if files > MOST_FILES || bytes > MOST_INDEX_BYTES {
            let why = format!(
                "a zip takes at most {MOST_FILES} files, and fewer if their names are long; download the subfolders"
            );
            return Err(Failure::malformed(why));
        }
    }
    if files == 0 && !folder.is_empty() {
        return Err(Failure::new(StatusCode::NOT_FOUND, "there is no such folder"));
    }
    Ok(bytes)
}

/// Whether no program that unpacks this path would put it outside the archive's folder.
fn is_portable(path: &str) -> bool {
    !path.is_empty()
        && is_plain_path(&path.replace('\\', "/"))
        && !path.contains('\0')
        && path.get(1..2) != Some(":")
}

impl Archive {
    async fn write(mut self, project: &Project, mut pages: Pages) -> io::Result<()> {
        let mut files = 0;
        while let Some(items) = pages.next_of(PAGE_NAMES).await.map_err(io::Error::other)? {
            files += items.len();
            if files > 2 * MOST_FILES {
                return Err(io::Error::other("the folder has grown too large"));
            }
            let mut reads = Vec::new();
            for item in items {
                if let Listed::File { path, version } = item
                    && !is_named_like_a_lease(&path)
                {
                    reads.push(read(project, &pages, path, version));
                }
            }
            let mut reads = stream::iter(reads).buffered(SMALL_AT_ONCE);
            while let Some((path, version, content)) = reads.try_next().await.map_err(io::Error::other)? {
                self.add(&path, &version, content).await?;
            }
        }
        if !self.left_out.is_empty() {
            let name = format!("{} - left out.txt", self.top);
            let note = Entry { name: &name, permissions: 0o644, seconds: seconds_of(keel_net::now()) };
            let text = Bytes::from(self.left_out);
            self.zip.add_file(note, text.len() as u64, stream::iter([Ok(text)])).await?;
        }
        self.zip.finish().await
    }

    async fn add(&mut self, path: &str, version: &Version, content: Content) -> io::Result<()> {
        let name = format!("{}/{}", self.top, &path[self.folder.len()..]);
        let content = if is_portable(&name) {
            content
        } else {
            Content::LeftOut("its name has a part that is empty, . or ..".into())
        };
        let entry = entry_for(&name, Attributes::of_version(path, version), version);
        match content {
            Content::Whole(_) if path.ends_with('/') => self.zip.add_folder(entry).await,
            Content::Whole(bytes) => {
                self.zip.add_file(entry, bytes.len() as u64, stream::iter([Ok(bytes)])).await
            }
            Content::Large(file) => {
                let size = file.entry().size;
                self.zip.add_file(entry, size, file.stream(0..size)).await
            }
            Content::LeftOut(why) => {
                self.left_out += &format!("{}: {}\n", printable(path), printable(&why));
                Ok(())
            }
        }
    }
}

/// A symbolic link gives the file that it leads to.
async fn read(
    project: &Project,
    pages: &Pages,
    path: String,
    version: Version,
) -> keel::Result<(String, Version, Content)> {
    let is_link = Attributes::of_version(&path, &version).kind == Kind::Link;
    let content = match project.open_listed(pages, &path, version.clone()).await {
        Err(error)
            if is_link
                && matches!(error.kind(), ErrorKind::Invalid | ErrorKind::NotFound | ErrorKind::Denied) =>
        {
            Content::LeftOut(error.to_string())
        }
        Err(error) => return Err(error),
        Ok(_) if path.ends_with('/') && version.size() > 0 => {
            Content::LeftOut("it is a file, and ends in a slash".into())
        }
        Ok(file) if file.entry().size > SMALL_BYTES => Content::Large(file.into()),
        Ok(file) => Content::Whole(file.read_at(0, SMALL_BYTES as usize).await?),
    };
    Ok((path, version, content))
}

fn entry_for<'a>(name: &'a str, attributes: Attributes, version: &Version) -> Entry<'a> {
    let permissions = match (attributes.kind, attributes.mode) {
        (Kind::Folder, mode) => 0o700 | mode.unwrap_or(0o755) & 0o777,
        (Kind::File, Some(mode)) => mode & 0o777,
        _ => 0o644,
    };
    let seconds = attributes.modified.map_or(seconds_of(version.time), |time| time.seconds);
    Entry { name, permissions, seconds }
}

fn seconds_of(time: Time) -> i64 {
    (time.0 / 1_000_000) as i64
}
