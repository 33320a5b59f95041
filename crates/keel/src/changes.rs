//! The saves and deletes of a file or in a folder, as they happen. No server can hide one.

use keel_client::{Changed, Feed};
use keel_proof::Key;

use crate::raw::Handle;
use crate::{Project, Result};

/// Where [`Project::changes`] begins.
#[derive(Clone, Copy, Debug)]
pub enum Since<'a> {
    /// With the saves that begin after the call.
    Now,
    /// With the latest version of every file.
    Start,
    /// Where an earlier [`Changes::cursor`] was taken.
    Cursor(&'a str),
}

/// It comes in rounds, each of which goes up to the present. A call that fails or is dropped loses no change.
pub struct Changes {
    keel: Handle,
    feed: Feed,
    top: String,
    /// A page that has been read, and not yet stored in the profile.
    held: Option<Changed>,
}

impl Project {
    /// The changes of the file or the folder at this path, which need not exist yet. A move is a save and a delete.
    pub async fn changes(&self, path: &str, since: Since<'_>) -> Result<Changes> {
        self.keel.recall()?;
        let user = &self.keel.user;
        let prefix = Key::new(self.id(), path);
        let mut feed = match since {
            Since::Now => Feed::from_now(user, prefix).await?,
            Since::Start => Feed::from_start(user, prefix),
            Since::Cursor(cursor) => Feed::resume(user, prefix, cursor)?,
        };
        feed.gives_every_version = true;
        Ok(Changes { keel: self.keel.clone(), feed, top: path.into(), held: None })
    }
}

impl Changes {
    /// The round's next changes, or `None` at its end.
    pub async fn next(&mut self) -> Result<Option<Changed>> {
        while self.held.is_none() {
            let Some(mut page) = self.feed.next().await? else { return Ok(None) };
            page.versions.retain(|(path, _)| is_at_or_below(path, &self.top));
            if page.reset.is_some() || !page.versions.is_empty() {
                self.held = Some(page);
            }
        }
        self.keel.remember().await?;
        Ok(self.held.take())
    }

    /// Pauses, and then begins the next round if the last has ended.
    pub async fn pause(&mut self) {
        self.feed.pause().await;
    }

    /// Changes that go on from this miss nothing that [`Self::next`] has not given, if its last call succeeded. They may
    /// give some versions again.
    pub fn cursor(&self) -> String {
        self.feed.cursor()
    }

    /// The cursor as of the last [`Changed::reset`], before any of the versions that came with it.
    pub fn cursor_at_reset(&self, paths: &(String, Option<String>)) -> String {
        self.feed.cursor_at_reset(paths)
    }
}

fn is_at_or_below(path: &str, top: &str) -> bool {
    let is_folder = top.is_empty() || top.ends_with('/');
    path.strip_prefix(top).is_some_and(|rest| is_folder || rest.is_empty() || rest.starts_with('/'))
}
