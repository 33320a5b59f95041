//! The part of a folder that a sync looks at.

use std::collections::{BTreeMap, BTreeSet};

use crate::database::companions;
use crate::listing::{folders_above, split};

/// A set of names, each of which stands for a file, or for a folder with all that it holds.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Subtrees(BTreeSet<String>);

/// Some subtrees, and the folders on the way to them. Of such a folder only its own entry is in the scope.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Scope {
    is_whole: bool,
    trees: Subtrees,
    /// Each folder that is on the way, with the parts in it that are on the way or are subtrees.
    ways: BTreeMap<String, BTreeSet<String>>,
}

impl Subtrees {
    pub fn insert(&mut self, name: &str) {
        self.0.insert(name.trim_end_matches('/').into());
    }

    pub fn hold(&self, name: &str) -> bool {
        !self.0.is_empty()
            && folders_above(name).chain([name]).any(|name| self.0.contains(name.trim_end_matches('/')))
    }
}

impl Scope {
    pub fn whole() -> Self {
        Self { is_whole: true, ..Self::default() }
    }

    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    /// A folder's name, with its slash, adds only the folder itself. Any other adds a subtree.
    pub fn add(&mut self, name: &str) {
        for (folder, part) in
            folders_above(name).chain([name]).map(split).filter(|(_, part)| !part.is_empty())
        {
            self.ways.entry(folder.into()).or_default().insert(part.into());
        }
        if !name.is_empty() && !name.ends_with('/') {
            self.trees.insert(name);
        }
    }

    /// As [`Self::add`], with the names that must be judged together with this one.
    pub fn add_with_companions(&mut self, name: &str) {
        self.add(name);
        if !name.is_empty() && !name.ends_with('/') {
            companions(name).for_each(|companion| self.add(&companion));
        }
    }

    /// Whether [`Self::select`] takes this name.
    pub fn has(&self, name: &str) -> bool {
        let (folder, part) = split(name);
        self.is_whole
            || name.is_empty()
            || self.ways.get(folder).is_some_and(|it| it.contains(part))
            || self.has_tree(name)
    }

    /// Whether it has all that is at and below this name.
    pub fn has_tree(&self, name: &str) -> bool {
        self.trees.hold(name)
    }

    /// The parts to look at in a folder. `None` stands for all.
    pub fn parts_in(&self, folder: &str) -> Option<impl Iterator<Item = &String>> {
        (!self.is_whole && !self.trees.hold(folder)).then(|| self.ways.get(folder).into_iter().flatten())
    }

    /// The names on the way, and those of the subtrees, without their slashes.
    pub fn stems(&self) -> impl Iterator<Item = String> {
        let open = self.ways.iter().filter(|(folder, _)| !self.trees.hold(folder));
        open.flat_map(|(folder, parts)| parts.iter().map(move |part| format!("{folder}{part}")))
    }

    /// The folders on the way, without the top.
    pub fn folders(&self) -> impl Iterator<Item = String> {
        self.stems().filter(|stem| !self.trees.hold(stem)).map(|stem| stem + "/")
    }

    /// The items of `all` that are in the scope. Its cost follows their number.
    pub fn select<'a, T>(&self, all: &'a BTreeMap<String, T>) -> Vec<(&'a String, &'a T)> {
        if self.is_whole {
            return all.iter().collect();
        }
        let mut items = Vec::from_iter(all.get_key_value(""));
        for stem in self.stems() {
            // "0" is the character after the slash, so that range is all that the folder holds.
            let end = if self.trees.hold(&stem) { "0" } else { "/\0" };
            items.extend(all.get_key_value(&stem));
            items.extend(all.range(format!("{stem}/")..format!("{stem}{end}")));
        }
        items
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scope_has_its_subtrees_and_only_the_entries_of_the_folders_above() {
        let names = ["", "a", "a-b", "a/", "a/b/", "a/b/c", "a/b/d/e", "a/b0", "a/c", "f/", "f/g", "h"];
        let all = BTreeMap::from(names.map(|name| (name.to_owned(), ())));
        let mut scope = Scope::default();
        ["a/b", "a/b/c", "f/"].iter().for_each(|name| scope.add(name));
        let mut selected = Vec::from_iter(scope.select(&all).into_iter().map(|(name, _)| name));
        selected.sort();
        assert_eq!(selected, ["", "a", "a/", "a/b/", "a/b/c", "a/b/d/e", "f/"]);
        assert_eq!(Vec::from_iter(scope.folders()), ["a/", "f/"]);
    }
}
