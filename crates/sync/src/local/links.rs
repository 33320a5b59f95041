//! Which links stay in their folder.
//!
//! ⚠ A download makes another author's link only if its target has the *inward form*: it is relative, has all of its
//! `..` first, and those stay within the top. A link's parents are real folders, so those `..` end inside. Every later
//! part goes down, or through another link. So no part of the target may be named like a link on the disk that leads
//! out. Then no program that follows the new link leaves the folder.
//!
//! The rule looks at no path that a later download could change. It is not enough that the target is inside once it is
//! normalised: `x -> d/..` and `y -> x/..` escape. Nor that it resolves inside when the link is made: `x -> y/out` does
//! until `y -> d` follows it, if `d/out` is the user's own link.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, OnceLock};

use super::spelling::fold;
use crate::LocalPath;

/// A link on this machine that leads out of its top.
#[derive(Clone)]
pub struct OutwardLink {
    pub path: LocalPath,
    pub target: PathBuf,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the link was not made, since another user saved it, and its target {} may be outside the folder; --trust-links \
     makes it",
    LocalPath::top(.0)
)]
pub struct UntrustedLink(pub PathBuf);

/// Judges other authors' links for one download into one top. It looks at the links on the disk when it is first
/// needed, so the user's own must be made before any other.
#[derive(Clone)]
pub struct LinkRule(Option<Arc<OnceLock<OutwardNames>>>);

/// The last parts of the names of the links that lead out of a top.
struct OutwardNames(BTreeSet<String>);

impl LinkRule {
    /// With `trusts`, it lets every link through.
    pub fn new(trusts: bool) -> Self {
        Self((!trusts).then(Arc::default))
    }

    pub(crate) fn check(&self, link: &LocalPath, target: &OsStr) -> Result<(), UntrustedLink> {
        let Some(outward) = &self.0 else { return Ok(()) };
        let (name, target) = (link.name(), Path::new(target));
        let find = || OutwardNames::of(&links_in(link.top_path()));
        let stays_inside = has_inward_form(name, target) && !outward.get_or_init(find).are_in(target);
        if stays_inside { Ok(()) } else { Err(UntrustedLink(target.into())) }
    }
}

impl OutwardNames {
    /// `links` has each link's path from the top, and its target.
    fn of(links: &[(PathBuf, PathBuf)]) -> Self {
        let mut names = Self(BTreeSet::new());
        loop {
            let known = names.0.len();
            for (name, target) in links {
                if !has_inward_form(name, target) || names.are_in(target) {
                    names.0.extend(name.file_name().map(|part| fold(&part.to_string_lossy())));
                }
            }
            if names.0.len() == known {
                return names;
            }
        }
    }

    fn are_in(&self, target: &Path) -> bool {
        target.iter().any(|part| self.0.contains(&fold(&part.to_string_lossy())))
    }
}

/// Whether the link at `name`, a path from the top, would have the inward form with this target.
pub(super) fn has_inward_form(name: &Path, target: &Path) -> bool {
    let parts = Vec::from_iter(target.components().filter(|part| *part != Component::CurDir));
    let ups = parts.iter().take_while(|part| **part == Component::ParentDir).count();
    ups < name.iter().count() && parts[ups..].iter().all(|part| matches!(part, Component::Normal(_)))
}

/// Every link in a folder and below it, even one that is excluded, with its target.
fn links_in(top: &Path) -> Vec<(PathBuf, PathBuf)> {
    let (top, mut folders, mut links) = (Path::new(".").join(top), vec![PathBuf::new()], Vec::new());
    while let Some(folder) = folders.pop() {
        for item in fs::read_dir(top.join(&folder)).into_iter().flatten().flatten() {
            let name = || folder.join(item.file_name());
            match item.file_type() {
                Ok(kind) if kind.is_dir() => folders.push(name()),
                Ok(kind) if kind.is_symlink() => {
                    links.extend(fs::read_link(item.path()).map(|to| (name(), to)))
                }
                _ => {}
            }
        }
    }
    links
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Resolves a path from the top as the kernel does, and tells whether it ever leaves the top.
    fn escapes(links: &[(PathBuf, PathBuf)], path: &Path) -> bool {
        let (mut reached, mut rest, mut fuel) = (PathBuf::new(), Vec::from_iter(path.iter().rev()), 8);
        while let Some(part) = rest.pop().filter(|_| fuel > 0) {
            if part == "/" || part == ".." && !reached.pop() {
                return true;
            } else if let Some((_, target)) = links.iter().find(|(name, _)| *name == reached.join(part)) {
                rest.extend(target.iter().rev());
                fuel -= 1;
            } else if part != ".." {
                reached.push(part);
            }
        }
        false
    }

    /// Every pair of links with targets of up to three parts. The user's own `d/o` leads out, and so does `p` through it.
    #[test]
    fn no_two_links_that_are_let_through_lead_out() {
        let own = [("p", "d/o"), ("d/o", "/elsewhere")].map(|(name, target)| (name.into(), target.into()));
        let outward = OutwardNames::of(&own);
        let parts = ["..", "d", "x", "y", "o", "p"].map(PathBuf::from);
        let longer = |short: &[PathBuf]| {
            Vec::from_iter(short.iter().flat_map(|it| parts.iter().map(|part| it.join(part))))
        };
        let targets = [parts.to_vec(), longer(&parts), longer(&longer(&parts)), vec!["/d".into()]].concat();
        let places = ["x", "y", "d/x", "d/y"].map(PathBuf::from);
        let links =
            places.iter().flat_map(|place| targets.iter().map(|target| (place.clone(), target.clone())));
        let made = Vec::from_iter(
            links.filter(|(name, target)| has_inward_form(name, target) && !outward.are_in(target)),
        );
        assert!(made.len() > 150, "{}", made.len());
        for (first, second) in made.iter().flat_map(|first| made.iter().map(move |second| (first, second))) {
            let links = [&own[..], &[first.clone(), second.clone()]].concat();
            assert!(!places.iter().any(|place| escapes(&links, place)), "{links:?}");
        }
    }

    #[test]
    fn ordinary_links_have_the_inward_form() {
        for (name, target) in [("a", "b"), ("a", "."), ("d/a", "../e/b"), ("d/a", "./../b/"), ("d/a", "..")] {
            assert!(has_inward_form(Path::new(name), Path::new(target)), "{name} -> {target}");
        }
    }
}
