//! Listings as the rings have them, with folders' markers and deletes, for a program that shows or counts names.

use keel_client::{Certified, Error as Cause, Lister};
use keel_proof::state::Moment;
use keel_proof::{KeyRange, Listed};

use crate::Result;
use crate::raw::Handle;

/// Which of the paths with a prefix are listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scan {
    /// The live ones up to their next slash, as `ls` shows them.
    Level,
    /// All the live ones.
    Below,
    /// All, and the deleted ones too.
    BelowWithDeleted,
}

/// A listing, a page at a time. Each ring's part shows one moment.
pub struct Pages {
    pub(crate) keel: Handle,
    pub(crate) lister: Lister<'static>,
}

/// A part of a long listing.
#[non_exhaustive]
pub struct Window {
    /// The names, in order.
    pub items: Vec<Listed>,
    /// The path at which the next window starts.
    pub next: Option<String>,
    /// The first of the answers that it came in. The others are no older.
    pub evidence: Certified<()>,
    /// The moment at which each ring was listed, and that ring's range.
    pub(crate) moments: Vec<(Moment, KeyRange)>,
}

impl Pages {
    /// Call it first if you work between pages. The rings' moments are then close together, however long that takes.
    pub async fn fix_every_moment(&mut self) -> Result<()> {
        Ok(self.keel.remembering(Box::pin(self.lister.fix_every_moment())).await?)
    }

    /// The next items, which may be none, or `None` at the end. There are some thousands at most.
    pub async fn next(&mut self) -> Result<Option<Vec<Listed>>> {
        self.next_of(Lister::PART_ITEMS).await
    }

    /// As [`Self::next`], with about this many at most.
    pub async fn next_of(&mut self, wanted: usize) -> Result<Option<Vec<Listed>>> {
        // A page that is dropped, or not remembered, must be read again.
        let mut lister = self.lister.clone();
        let items = self.keel.remembering(lister.next_of(wanted)).await?;
        self.lister = lister;
        Ok(items)
    }

    /// Reads up to `most` items. If files keep moving in a project that keeps no history, a listing of several answers is
    /// torn, so it then reads only `least`.
    pub async fn window(self, least: usize, most: usize) -> Result<Window> {
        let read = async {
            match window_of(self.lister.clone(), most).await {
                Err(Cause::KeepsMoving) => window_of(self.lister.clone(), least).await,
                window => window,
            }
        };
        Ok(self.keel.remembering(read).await?)
    }
}

async fn window_of(mut lister: Lister<'static>, names: usize) -> std::result::Result<Window, Cause> {
    let mut items = Vec::new();
    let mut moments = Vec::new();
    let mut first = None;
    while items.len() < names.max(1)
        && let Some(more) = lister.next_of(names - items.len()).await?
    {
        if items.is_empty() {
            first = lister.evidence.take().or(first);
        }
        items.extend(more);
        moments.extend(lister.fixed.clone());
    }
    let evidence = first.expect("a listing reads a page");
    Ok(Window { items, next: lister.rest().map(str::to_owned), evidence, moments })
}
