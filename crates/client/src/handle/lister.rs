//! A listing of many pages, which shows each ring's files at one moment (rule Q5). So it never shows half of a move.

use keel_proof::{Found, Hash, Header, Key, Listed, PublicKey, Query, Refusal};

use super::{Page, Paging, User};
use crate::{Certified, Error, Recency};

/// How often a listing may start again because a page was torn.
const RESTARTS: u8 = 5;

/// Reads a listing from its first page to its last.
#[derive(Clone)]
pub struct Lister<'a> {
    user: User,
    prefix: Key,
    /// See [`Paging`].
    pub delimiter: Option<&'a str>,
    pub deleted: bool,
    /// Whether to pass over each ring that has erased the project, unless all have.
    pub skips_denied: bool,
    has_read: bool,
    /// The key at which the listing began, while nothing has shown that the project exists.
    in_doubt: Option<Key>,
    asked: Recency,
    /// The `from` of the next page, and the recency that it needs.
    next: Option<(String, Recency)>,
    /// The header at whose time the rest of its range is listed.
    fixed: Option<Header>,
    restarts: u8,
}

impl<'a> Lister<'a> {
    /// Lists the live files whose path starts with `prefix.path`, from the path `from` on.
    pub fn new(user: &User, prefix: Key, from: &str, recency: Recency) -> Self {
        let next = Some((from.to_owned(), recency));
        let (deleted, skips_denied, has_read) = (false, false, false);
        // A fresh read by name comes after a confirmation, and no command takes an empty folder by id for a real one.
        let is_in_doubt = prefix.path.is_empty() || recency != Recency::Fresh || user.start.is_some();
        let in_doubt = is_in_doubt.then(|| Key::new(prefix.project, from.max(&prefix.path)));
        Self {
            user: user.clone(),
            prefix,
            delimiter: None,
            deleted,
            skips_denied,
            has_read,
            in_doubt,
            asked: recency,
            next,
            fixed: None,
            restarts: 0,
        }
    }

    /// The next items, which may be none, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<Vec<Listed>>, Error> {
        self.next_of(usize::MAX).await
    }

    /// Like [`Self::next`], for a caller that will take only `wanted` more items. Any beyond those may be of a later
    /// moment.
    pub async fn next_of(&mut self, wanted: usize) -> Result<Option<Vec<Listed>>, Error> {
        // Several headers may have one time. So the pages of a ring's first header are held back until they are all
        // that is needed, or a header with a later time shows that the first's time names one state. The pages of
        // that time are held back too, since a later one may be torn.
        let (mut held, mut first) = (Vec::new(), None::<Header>);
        let Some((start, _)) = self.next.clone() else { return self.require_project().await.map(|()| None) };
        loop {
            let page = match self.read(wanted.saturating_sub(held.len())).await {
                Err(Error::KeepsMoving) if self.restarts < RESTARTS => {
                    (self.restarts, self.fixed) = (self.restarts + 1, None);
                    self.next = Some((start, self.asked));
                    return Ok(Some(Vec::new()));
                }
                Err(Error::Denied) if self.skips_denied && held.is_empty() => {
                    self.skip_ring().await?;
                    return Ok(Some(Vec::new()));
                }
                page => page?,
            };
            let Some(page) = page else { break };
            let (header, Page { items, .. }) = (page.certificate.header.clone(), page.value);
            if let Some(first) = first.take_if(|first| *first != header) {
                self.fixed = Some(first).filter(|first| first.time < header.time);
                // After a split, the start may be in a ring that this user has not read yet.
                let is_here = header.range.contains(&self.key_of(&start));
                let recency = if is_here { Recency::NEVER_BACKWARD } else { Recency::Fresh };
                self.next = Some((start, recency));
                return Ok(Some(Vec::new()));
            }
            held.extend(items);
            if held.len() >= wanted || !self.goes_on_in(self.fixed.as_ref().unwrap_or(&header)) {
                break;
            }
            first = self.fixed.is_none().then_some(header);
        }
        Ok(Some(held))
    }

    async fn read(&mut self, wanted: usize) -> Result<Option<Certified<Page>>, Error> {
        self.fixed = self.fixed.take().filter(|fixed| self.goes_on_in(fixed));
        let Some((from, recency)) = &self.next else { return Ok(None) };
        let limit = u32::try_from(wanted).unwrap_or(u32::MAX);
        let paging = Paging { from, delimiter: self.delimiter, deleted: self.deleted, limit };
        let moment = self.fixed.as_ref().map(|fixed| fixed.time);
        let page = self.user.list_at(&self.prefix, paging, moment, *recency).await?;
        self.has_read = true;
        self.in_doubt.take_if(|_| !page.items.is_empty());
        self.next = page.next.clone().map(|from| (from, page.next_recency(&self.prefix, self.asked)));
        Ok(Some(page))
    }

    /// ⚠ Fails if the listing is empty because the project is gone. A liar can prove that a ring has no files of a
    /// project that it has erased or never had, and a sync would then delete every copy.
    async fn require_project(&mut self) -> Result<(), Error> {
        let Some(key) = self.in_doubt.clone() else { return Ok(()) };
        let query = Query::Members { key: key.clone(), from: PublicKey([0; 32]) };
        let (reading, _) = Box::pin(self.user.ask(&key, query, None, Recency::NEVER_BACKWARD)).await?;
        if matches!(reading.found, Found::Members { members, .. } if members.is_empty()) {
            Box::pin(self.user.client.check_not_removed(key.project)).await?;
            return Err(Error::Denied);
        }
        self.in_doubt = None;
        Ok(())
    }

    /// Passes over the ring that has denied the user, if it has erased the project.
    async fn skip_ring(&mut self) -> Result<(), Error> {
        let Some((from, _)) = self.next.clone() else { return Ok(()) };
        // A ring that only lacks her right denies a read in the same way, and may have files. It refuses an update for
        // another reason, though. This one changes no file.
        match Box::pin(self.user.use_up(self.key_of(&from), Hash::default())).await {
            Err(Error::Refused(Refusal::NoProject)) => {}
            Ok(()) | Err(Error::Refused(_)) => return Err(Error::Denied),
            Err(error) => return Err(error),
        }
        let next = self.user.client.next_ring(&self.key_of(&from))?;
        self.next =
            next.filter(|key| key.path.starts_with(&self.prefix.path)).map(|key| (key.path, Recency::Fresh));
        if self.next.is_none() && !self.has_read { Err(Error::Denied) } else { Ok(()) }
    }

    fn goes_on_in(&self, header: &Header) -> bool {
        self.next.as_ref().is_some_and(|(from, _)| header.range.contains(&self.key_of(from)))
    }

    fn key_of(&self, from: &str) -> Key {
        Key::new(self.prefix.project, from.max(&self.prefix.path))
    }
}
