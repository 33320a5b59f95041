//! A listing of many pages, which shows each ring's files at one moment (rule Q5). So it never shows half of a move.

use keel_proof::state::Moment;
use keel_proof::{Hash, Key, KeyRange, Listed, Refusal};

use super::{Page, Paging, User};
use crate::core::Floor;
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
    /// The moment of the items that were returned last, and the range that is listed at that moment. Set it to go on
    /// with a listing that another `Lister` began.
    pub fixed: Option<(Moment, KeyRange)>,
    /// The moments that [`Self::fix_every_moment`] has chosen.
    pub chosen: Vec<(Moment, KeyRange)>,
    /// The header of the `fixed` moment, if this `Lister` fixed it.
    pub shown: Option<Floor>,
    /// The provenance of the page that was read last.
    pub evidence: Option<Certified<()>>,
    restarts: u8,
}

impl<'a> Lister<'a> {
    /// How many items a caller wants at a time, if it keeps none of them. A shorter listing can start again if it is torn.
    pub const PART_ITEMS: usize = 10_000;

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
            chosen: Vec::new(),
            shown: None,
            evidence: None,
            restarts: 0,
        }
    }

    /// The path at which the listing goes on, unless it has ended.
    pub fn rest(&self) -> Option<&str> {
        self.next.as_ref().map(|(from, _)| from.as_str())
    }

    /// For a caller that works between pages. If the listing spans several rings, this chooses the moment of each now.
    /// Otherwise they would be as far apart as that work takes, and a file that moved to an earlier ring would be in none.
    pub async fn fix_every_moment(&mut self) -> Result<(), Error> {
        let mut chosen = Vec::new();
        let mut next = self.rest().map(|from| self.key_of(from));
        while let Some(key) = next {
            let mut first = Self { next: Some((key.path, self.asked)), fixed: None, ..self.clone() };
            first.next_of(1).await?;
            // An earlier state is one moment already, and a ring that is passed over has none.
            let Some((moment, range)) = first.fixed else { return Ok(()) };
            let is_listed =
                |key: &Key| key.project == self.prefix.project && key.path.starts_with(&self.prefix.path);
            next = Some(range.end.clone()).filter(is_listed);
            chosen.push((moment, range));
        }
        // A single ring's first page fixes its moment, and can start again if it is torn.
        if chosen.len() > 1 {
            self.chosen = chosen;
        }
        Ok(())
    }

    /// The next ring's items, which may be none, or `None` at the end. It is for a caller that keeps them all.
    pub async fn next(&mut self) -> Result<Option<Vec<Listed>>, Error> {
        self.next_of(usize::MAX).await
    }

    /// Like [`Self::next`], for a caller that may take only `wanted` more items. If it then asks for more and a page is
    /// torn, the listing cannot start again, and fails.
    pub async fn next_of(&mut self, wanted: usize) -> Result<Option<Vec<Listed>>, Error> {
        let Some((start, _)) = self.next.clone() else { return self.require_project().await.map(|()| None) };
        if !self.goes_on_at_its_moment() {
            let key = self.key_of(&start);
            self.fixed = self.chosen.iter().find(|(_, range)| range.contains(&key)).cloned();
        }
        // A ring's pages are held back until they are all that is needed, since a later one may be torn.
        let (mut held, may_restart) = (Vec::new(), self.fixed.is_none());
        loop {
            let items = match self.read(wanted.saturating_sub(held.len())).await {
                Err(Error::KeepsMoving) if may_restart && self.restarts < RESTARTS => {
                    (self.restarts, self.fixed) = (self.restarts + 1, None);
                    self.next = Some((start, self.asked));
                    return Ok(Some(Vec::new()));
                }
                Err(Error::Denied) if self.skips_denied && held.is_empty() => {
                    self.skip_ring().await?;
                    return Ok(Some(Vec::new()));
                }
                items => items?,
            };
            held.extend(items);
            if held.len() >= wanted || !self.goes_on_at_its_moment() {
                return Ok(Some(held));
            }
        }
    }

    async fn read(&mut self, wanted: usize) -> Result<Vec<Listed>, Error> {
        let Some((from, recency)) = &self.next else { return Ok(Vec::new()) };
        let limit = u32::try_from(wanted).unwrap_or(u32::MAX);
        let paging = Paging { from, delimiter: self.delimiter, deleted: self.deleted, limit };
        let moment = self.fixed.as_ref().filter(|_| self.user.earlier().is_none()).map(|(moment, _)| *moment);
        let is_too_old = |page: &Certified<Page>| {
            moment.is_some_and(|moment| !moment.is_reached_by(&page.certificate.header))
        };
        if *recency == Recency::Newest {
            Box::pin(self.user.search_ahead(&self.key_of(from), &self.prefix.path)).await;
        }
        let mut page = self.user.list_at(&self.prefix, paging, moment, *recency).await?;
        if is_too_old(&page) {
            // The moment may be one that another client has seen, even since this user's start.
            page = self.user.since_now().list_at(&self.prefix, paging, moment, Recency::Fresh).await?;
        }
        if is_too_old(&page) {
            return Err(Error::KeepsMoving);
        }
        let header = &page.certificate.header;
        // An earlier state is one moment already.
        if self.user.earlier().is_none() && self.fixed.is_none() {
            self.fixed = Some((Moment::of(header, &page.proof), header.range.clone()));
            self.shown = Some(Floor::at(header));
        }
        self.has_read = true;
        self.in_doubt.take_if(|_| !page.items.is_empty());
        self.next = page.next.clone().map(|from| (from, page.next_recency(&self.prefix, self.asked)));
        let (page, evidence) = page.split();
        self.evidence = Some(evidence);
        Ok(page.items)
    }

    /// ⚠ Fails if the listing is empty because the project is gone. A liar can prove that a ring has no files of a
    /// project that it has erased or never had, and a sync would then delete every copy.
    async fn require_project(&mut self) -> Result<(), Error> {
        let Some(key) = self.in_doubt.clone() else { return Ok(()) };
        if Box::pin(self.user.standing(&key, Recency::NEVER_BACKWARD)).await?.is_none() {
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
        match Box::pin(self.user.in_the_present().use_up(self.key_of(&from), Hash::default())).await {
            Err(Error::Refused(Refusal::NoProject)) => {}
            Ok(()) | Err(Error::Refused(_)) => return Err(Error::Denied),
            Err(error) => return Err(error),
        }
        let next = self.user.client.next_ring(&self.key_of(&from))?;
        self.next =
            next.filter(|key| key.path.starts_with(&self.prefix.path)).map(|key| (key.path, Recency::Fresh));
        if self.next.is_none() && !self.has_read { Err(Error::Denied) } else { Ok(()) }
    }

    fn goes_on_at_its_moment(&self) -> bool {
        let both = self.fixed.as_ref().zip(self.next.as_ref());
        both.is_some_and(|((_, range), (from, _))| range.contains(&self.key_of(from)))
    }

    fn key_of(&self, from: &str) -> Key {
        Key::new(self.prefix.project, from.max(&self.prefix.path))
    }
}
