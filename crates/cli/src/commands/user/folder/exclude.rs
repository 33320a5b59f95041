//! The names that a command leaves alone, on both sides.

use globset::{GlobBuilder, GlobMatcher};

use crate::commands::user::exit::usage;

#[derive(clap::Args)]
pub struct Excludes {
    /// Leave out what matches, as in a .gitignore, on both sides. May be repeated.
    #[arg(long = "exclude", value_name = "PATTERN")]
    patterns: Vec<Pattern>,
}

impl Excludes {
    pub fn check(&self, recursive: bool) -> anyhow::Result<()> {
        if recursive || self.is_empty() {
            Ok(())
        } else {
            usage("--exclude picks among the files of a folder, so it needs -r")
        }
    }

    pub fn is_empty(&self) -> bool {
        self.patterns.is_empty()
    }

    /// Whether `name`, a path from the top of the folder, is excluded. The top itself never is.
    pub fn cover(&self, name: &str) -> bool {
        !name.is_empty() && self.patterns.iter().any(|pattern| pattern.covers(name.trim_end_matches('/')))
    }
}

/// A pattern as in Git. With a slash it matches a path from the top of the folder, and without one, any component.
#[derive(Clone)]
struct Pattern(GlobMatcher);

impl std::str::FromStr for Pattern {
    type Err = globset::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim_end_matches('/');
        let glob =
            if text.contains('/') { text.trim_start_matches('/').into() } else { format!("**/{text}") };
        Ok(Self(GlobBuilder::new(&glob).literal_separator(true).build()?.compile_matcher()))
    }
}

impl Pattern {
    /// Whether it matches the file, or a folder that the file is in.
    fn covers(&self, name: &str) -> bool {
        let folders = name.match_indices('/').map(|(at, _)| &name[..at]);
        folders.chain([name]).any(|path| self.0.is_match(path))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_read_as_in_git() {
        let names = ["a.tmp", "x/a.tmp", "x/y/b", "y/b"];
        let covered = |pattern: &str| names.map(|name| pattern.parse::<Pattern>().unwrap().covers(name));
        assert_eq!(covered("*.tmp"), [true, true, false, false]);
        assert_eq!(covered("y/"), [false, false, true, true]);
        assert_eq!(covered("/y"), [false, false, false, true]);
        assert_eq!(covered("x/*.tmp"), [false, true, false, false]);
    }
}
