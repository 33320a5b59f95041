//! Following links. A link is read as the file that it leads to. Any other read of a link, or through one, fails.
//!
//! So no reader takes a link's text for data, or a path behind a link for a file that was never written.

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Attributes, Error, Kind, Lister, Pick, Recency, User, WHOLE, printable};
use keel_proof::limits::{PAGE_ITEMS, PATH_BYTES};
use keel_proof::state::Moment;
use keel_proof::{Key, KeyRange, Listed, Time, Version};
use tokio::sync::Mutex;

use crate::entry::{Entry, Target, first_in};

/// The most links in a row, and the longest target. Both are Linux's.
const MOST_LINKS: usize = 40;
const TARGET_BYTES: u64 = 4095;

const LINKS_AT_ONCE: usize = 128;

/// How many of a path's folders are looked up before one of them must be shown to exist.
const FOLDERS_AT_ONCE: usize = 8;

/// Follows the links of one read or one listing. It sees each ring at one moment, as a listing does (rule Q5).
pub struct Links {
    user: User,
    /// ⚠ Nothing outside this folder is looked up.
    top: Key,
    recency: Recency,
    /// A key that the caller has just read. Its ring needs no second fresh read.
    read: Option<Key>,
    moments: Mutex<Vec<(Moment, KeyRange)>>,
}

impl Links {
    /// `top` is the folder that no link may leave. A whole project's has the empty path.
    pub fn new(user: &User, top: Key, recency: Recency) -> Self {
        Self { user: user.clone(), top, recency, read: None, moments: Mutex::default() }
    }

    /// For a caller who has just read this path with that recency.
    pub fn after_reading(self, path: &str) -> Self {
        Self { read: Some(self.key(path)), ..self }
    }

    /// For a caller who follows links in the pages of this listing.
    pub fn at_moments_of(self, lister: &Lister<'_>) -> Self {
        Self { moments: Vec::from_iter(lister.fixed.iter().chain(&lister.chosen).cloned()).into(), ..self }
    }

    /// Takes on the moment of the page that a listing has just read.
    pub fn note(&mut self, lister: &Lister<'_>) {
        let Some(page) = &lister.evidence else { return };
        let header = &page.certificate.header;
        let moment = lister.fixed.as_ref().map_or_else(|| Moment::of(header, &page.proof), |fixed| fixed.0);
        let moments = self.moments.get_mut();
        moments.retain(|(_, range)| *range != header.range);
        moments.insert(0, (moment, header.range.clone()));
    }

    /// Whether this version of a path is a link.
    pub fn is_link(path: &str, version: &Version) -> bool {
        Attributes::of_version(path, version).kind == Kind::Link
    }

    /// The entry of a link that was just found, with its target. The link is read again, so that both are of one moment.
    pub(crate) async fn with_target(&self, found: Entry) -> Result<Entry, Error> {
        let Some(mut entry) = self.entry_at(&found.path).await? else { return Ok(found) };
        if let Some(version) = entry.version.clone().filter(|_| entry.attributes.kind == Kind::Link) {
            entry.target = self.target_of(entry.path.clone(), version).await?.map(Box::new);
        }
        Ok(entry)
    }

    /// The file that a read of this link gets. Here too the link is read again.
    pub async fn file_behind(&self, path: &str) -> Result<Target, Error> {
        let link = self.entry_at(path).await?.ok_or_else(|| broken(path, "that has just been deleted"))?;
        let target = self.follow(link).await?;
        if target.entry.attributes.kind == Kind::Folder {
            let folder = printable(&target.entry.path);
            return Err(broken(path, &format!("to the folder \"{folder}\"; name that folder instead")));
        }
        Ok(target)
    }

    /// The error for a read of a link by its version's number. Nothing says which state of its target is meant.
    pub fn refuse_version(path: &str) -> Error {
        broken(path, "in that version, and only the latest is followed; read it at a time, or in a snapshot")
    }

    /// What each of these listed links leads to. `None` if it cannot be followed.
    pub async fn targets(&self, links: Vec<(String, Version)>) -> Result<Vec<Option<Target>>, Error> {
        let each = links.into_iter().map(|(path, version)| self.target_of(path, version));
        stream::iter(Vec::from_iter(each)).buffered(LINKS_AT_ONCE).try_collect().await
    }

    /// Call it before a path is reported as missing. It fails if the path goes through a link that leads to no file.
    pub async fn require_none_above(&self, path: &str) -> Result<(), Error> {
        let folders = self.folders_above(path);
        for (round, some) in folders.chunks(FOLDERS_AT_ONCE).enumerate() {
            if round > 0 && !self.is_folder(folders[round * FOLDERS_AT_ONCE - 1]).await? {
                break;
            }
            try_join_all(some.iter().map(|folder| self.require_no_way_through(folder))).await?;
        }
        Ok(())
    }

    /// Call it once a listing has shown so many names. Some may have been saved behind a link, and would pass for all.
    ///
    /// Any age will do for that, so a folder's listing does not need the quorum of a ring that has none of it.
    pub async fn require_none_above_listing(&self, prefix: &str, names: usize) -> Result<(), Error> {
        if names == 0 {
            return self.require_none_above(prefix).await;
        }
        Self::new(&self.user, self.top.clone(), Recency::NEVER_BACKWARD).require_none_above(prefix).await
    }

    /// Call it before a folder's history is shown. It fails if a name on the way has been a link in a version that is kept,
    /// since what the folder held then has other names.
    pub async fn require_never_one_above(&self, prefix: &str) -> Result<(), Error> {
        for some in self.folders_above(prefix).chunks(FOLDERS_AT_ONCE) {
            try_join_all(some.iter().map(|folder| self.require_never_one(folder))).await?;
        }
        Ok(())
    }

    async fn require_never_one(&self, path: &str) -> Result<(), Error> {
        let key = self.key(path);
        let mut before = None;
        loop {
            let versions = self.user.history(&key, before, PAGE_ITEMS, Recency::NEVER_BACKWARD).await?.value;
            if let Some(link) = versions.iter().find(|it| it.content.is_some() && Self::is_link(path, it)) {
                let what = format!("in version {}, so its history is not that of a folder", link.number);
                return Err(broken(path, &what));
            }
            before = versions.last().map(|oldest| oldest.number).filter(|number| number.count() > 1);
            if before.is_none() {
                return Ok(());
            }
        }
    }

    /// The names on the way to a path, below the top, each without its slash.
    fn folders_above<'p>(&self, path: &'p str) -> Vec<&'p str> {
        let slashes = path.match_indices('/').map(|(at, _)| at).filter(|at| *at > self.top.path.len());
        Vec::from_iter(slashes.map(|at| &path[..at]))
    }

    /// Call it before a link is moved or copied within its project. It may replace a file only if it leads elsewhere.
    pub async fn require_spares_its_file(&self, link: &str, to: &str) -> Result<(), Error> {
        if self.entry_at(to).await?.is_none_or(|old| old.attributes.kind != Kind::File) {
            return Ok(());
        }
        // The link may come from an earlier state, and have gone since.
        let present = self.entry_at(link).await?.filter(|link| link.attributes.kind == Kind::Link);
        let Some(version) = present.and_then(|link| link.version) else { return Ok(()) };
        let leads = match self.target_of(link.into(), version).await? {
            Some(target) if target.entry.path != to => return Ok(()),
            Some(_) => "to",
            None => "that cannot be followed, and may lead to",
        };
        Err(broken(link, &format!("{leads} \"{}\", so it may not replace that file", printable(to))))
    }

    async fn require_no_way_through(&self, path: &str) -> Result<(), Error> {
        let key = self.key(path);
        let latest = self.user.stat(&key, Pick::Latest, self.recency_at(&key).await).await?.value;
        if latest.is_some_and(|version| Self::is_link(path, &version)) {
            Box::pin(self.file_behind(path)).await?;
        }
        Ok(())
    }

    /// A failure that lasts is left to the link's read, so that the rest of its folder can be listed.
    async fn target_of(&self, path: String, version: Version) -> Result<Option<Target>, Error> {
        let Some(link) = Entry::of_version(path, version) else { return Ok(None) };
        match Box::pin(self.follow(link)).await {
            Ok(target) => Ok(Some(target)),
            Err(Error::Link(_) | Error::NotKept(_) | Error::BytesLost(_) | Error::Privacy(_)) => Ok(None),
            // It leads out of a guest's folder.
            Err(Error::Denied) => Ok(None),
            Err(error) => Err(error),
        }
    }

    async fn follow(&self, mut entry: Entry) -> Result<Target, Error> {
        let first = entry.path.clone();
        let mut since = Time(0);
        for _ in 0..=MOST_LINKS {
            let Some(version) = &entry.version else { return Ok(Target { entry, since }) };
            since = since.max(version.original_time());
            if entry.attributes.kind != Kind::Link {
                return Ok(Target { entry, since });
            }
            entry = self.step(&entry.path, version).await?;
        }
        Err(broken(&first, "in a loop of links"))
    }

    /// The file, link or folder that a link names.
    async fn step(&self, path: &str, link: &Version) -> Result<Entry, Error> {
        let content = link.content.filter(|content| content.size <= TARGET_BYTES);
        let content = content.ok_or_else(|| broken(path, "whose target is too long"))?;
        let bytes = self.user.fetch(&self.key(path), content, WHOLE).await?;
        let text = str::from_utf8(&bytes).map_err(|_| broken(path, "whose target is not UTF-8"))?;
        let failure = |why| broken(path, &format!("to \"{}\", which {why}", printable(text)));
        let target = place_of(path, text, &self.top.path).map_err(failure)?;
        let may_be_a_file = !target.is_empty() && !target.ends_with('/');
        if may_be_a_file && let Some(entry) = self.entry_at(&target).await? {
            return Ok(entry);
        }
        let folder = target.trim_end_matches('/');
        if folder.is_empty() {
            Ok(Entry::folder(String::new()))
        } else if self.is_folder(folder).await? {
            Ok(Entry::folder(format!("{folder}/")))
        } else {
            Err(failure("is no file of this project, or lies behind another link"))
        }
    }

    /// The file or link that a path had at its ring's moment. The first read of a ring fixes that.
    async fn entry_at(&self, path: &str) -> Result<Option<Entry>, Error> {
        let key = self.key(path);
        let mut moments = self.moments.lock().await;
        let version = if let Some(fixed) = moments.iter().find(|(_, range)| range.contains(&key)).cloned() {
            drop(moments);
            self.version_at(key, fixed).await?
        } else {
            let found = self.user.stat(&key, Pick::Latest, self.first_recency_at(&key)).await?;
            let header = &found.certificate.header;
            moments.push((Moment::of(header, &found.proof), header.range.clone()));
            found.value
        };
        Ok(version.and_then(|version| Entry::of_version(path.into(), version)))
    }

    async fn version_at(&self, key: Key, fixed: (Moment, KeyRange)) -> Result<Option<Version>, Error> {
        let latest = self.user.stat(&key, Pick::Latest, Recency::NEVER_BACKWARD).await?.value;
        if latest.as_ref().is_none_or(|latest| latest.time < fixed.0.time) {
            return Ok(latest);
        }
        let mut lister = Lister::new(&self.user, key.clone(), "", Recency::NEVER_BACKWARD);
        lister.fixed = Some(fixed);
        match Box::pin(lister.next_of(1)).await?.into_iter().flatten().next() {
            Some(Listed::File { path, version }) if path == key.path => Ok(Some(version)),
            _ => Ok(None),
        }
    }

    async fn is_folder(&self, path: &str) -> Result<bool, Error> {
        let prefix = self.key(&format!("{path}/"));
        let recency = self.recency_at(&prefix).await;
        Ok(Box::pin(first_in(&self.user, prefix, recency)).await?.is_some())
    }

    /// A ring that has been read has raised the user's floor, so any age will do there.
    async fn recency_at(&self, key: &Key) -> Recency {
        if self.moments.lock().await.iter().any(|(_, range)| range.contains(key)) {
            Recency::NEVER_BACKWARD
        } else {
            self.first_recency_at(key)
        }
    }

    fn first_recency_at(&self, key: &Key) -> Recency {
        let client = self.user.client();
        let ring_read = self.read.as_ref().and_then(|read| client.ring_of(read).ok());
        if ring_read.is_some() && ring_read == client.ring_of(key).ok() {
            Recency::NEVER_BACKWARD
        } else {
            self.recency
        }
    }

    fn key(&self, path: &str) -> Key {
        Key::new(self.top.project, path)
    }
}

fn broken(path: &str, what: &str) -> Error {
    Error::Link(format!("\"{}\" is a link {what}", printable(path)))
}

/// The path that a link with this target names, or why it is not followed. It ends in a slash if only a folder will do.
fn place_of(link: &str, target: &str, top: &str) -> Result<String, &'static str> {
    let outside = if top.is_empty() { "is outside the project" } else { "is outside the public folder" };
    if target.starts_with('/') {
        return Err(outside);
    }
    let mut parts = Vec::from_iter(link.split('/'));
    parts.pop();
    let mut has_gone_down = false;
    for part in target.split('/') {
        match part {
            "" | "." => {}
            // That name may be a link's, and `..` would then mean another folder.
            ".." if has_gone_down => return Err("has .. after a name"),
            ".." => _ = parts.pop().ok_or(outside)?,
            name => {
                has_gone_down = true;
                parts.push(name);
            }
        }
    }
    if matches!(target.rsplit('/').next(), Some("" | "." | "..")) {
        parts.push("");
    }
    let path = parts.join("/");
    if !path.starts_with(top) {
        Err(outside)
    } else if path.len() > PATH_BYTES {
        Err("is too long a path")
    } else {
        Ok(path)
    }
}

#[cfg(test)]
mod tests {
    use super::place_of;

    #[test]
    fn a_target_is_read_from_its_links_folder_and_stays_below_the_top() {
        for (target, place) in [("x", "a/b/x"), ("./x//y", "a/b/x/y"), ("../x", "a/x"), ("x/", "a/b/x/")] {
            assert_eq!(place_of("a/b/link", target, "a/").as_deref(), Ok(place));
        }
        for (target, place) in [("..", "a/"), (".", "a/b/"), ("../../a/x", "a/x")] {
            assert_eq!(place_of("a/b/link", target, "a/").as_deref(), Ok(place));
        }
        for target in ["/a/x", "../../x", "../..", "../../a-2/x", "../../../a/x", "x/../y", "../../a"] {
            assert!(place_of("a/b/link", target, "a/").is_err(), "{target}");
        }
        assert_eq!(place_of("a/link", "..", "").as_deref(), Ok(""));
        assert!(place_of("link", "../demo/x", "").is_err());
    }
}
