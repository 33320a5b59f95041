//! The names that a command leaves alone, on both sides. The rules are those of a `.gitignore` in the top folder.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use ignore::Match;
use ignore::gitignore::{Gitignore, GitignoreBuilder};

use crate::listing::folders_above;

#[derive(Clone)]
pub struct Excludes {
    rules: Gitignore,
    /// The lines that leave something out, as the rules name them.
    patterns: Vec<String>,
}

/// What a listing left out.
#[derive(Clone, Default)]
pub struct Exclusions {
    /// A folder stands for all that it holds.
    pub names: BTreeSet<String>,
    /// The local profiles and keys, which need no pattern.
    pub secrets: BTreeSet<String>,
    patterns: BTreeSet<String>,
}

impl Default for Excludes {
    fn default() -> Self {
        Self { rules: Gitignore::empty(), patterns: Vec::new() }
    }
}

impl Excludes {
    /// Each text is one line of a `.gitignore`, or several.
    pub fn new(texts: &[impl AsRef<str>]) -> Result<Self> {
        let (mut builder, mut patterns) = (GitignoreBuilder::new("."), Vec::new());
        builder.allow_unclosed_class(false);
        let texts = texts.iter().map(|text| text.as_ref().trim_start_matches('\u{feff}'));
        for (line, is_alone) in
            texts.flat_map(|text| text.split('\n').map(|line| (line, !text.contains('\n'))))
        {
            let add = |builder: &mut GitignoreBuilder| {
                let glob = as_glob(line)?;
                // The crate takes a bare `!` or `/` for every name, and Git for none.
                if !matches!(glob.trim_start_matches('!').trim_matches('/'), "") {
                    builder.add_line(None, &glob)?;
                }
                anyhow::Ok(glob)
            };
            let glob = add(&mut builder).with_context(|| format!("cannot use the pattern {line:?}"))?;
            // A comment that is all of its text was probably meant as a pattern.
            let is_remark = !is_alone && (glob.is_empty() || glob.starts_with('#'));
            if !is_remark && !glob.starts_with('!') {
                patterns.push(glob);
            }
        }
        Ok(Self { rules: builder.build()?, patterns })
    }

    /// Whether `name`, a name in a [`Listing`](crate::Listing), is excluded. The top itself never is.
    pub fn cover(&self, name: &str) -> bool {
        self.leave_out(name, &mut Exclusions::default())
    }

    /// As [`Self::cover`], and notes what was left out. As in Git, nothing in an excluded folder can be taken back in.
    pub(crate) fn leave_out(&self, name: &str, exclusions: &mut Exclusions) -> bool {
        !self.rules.is_empty()
            && folders_above(name).chain([name]).any(|name| self.leave_out_in_folder(name, exclusions))
    }

    /// As [`Self::leave_out`], for a name whose folder is not excluded.
    pub(crate) fn leave_out_in_folder(&self, name: &str, exclusions: &mut Exclusions) -> bool {
        let path = name.strip_suffix('/').unwrap_or(name);
        let Match::Ignore(glob) = self.rules.matched(path, path != name) else { return false };
        if !path.is_empty() && exclusions.names.insert(name.into()) {
            exclusions.patterns.insert(glob.original().into());
        }
        !path.is_empty()
    }

    /// The patterns that left out nothing, which may be mistyped.
    pub fn unused<'a>(&'a self, exclusions: &'a Exclusions) -> impl Iterator<Item = &'a String> {
        self.patterns.iter().filter(|pattern| !exclusions.patterns.contains(*pattern))
    }
}

impl Exclusions {
    pub fn extend(&mut self, other: &Self) {
        self.names.extend(other.names.iter().cloned());
        self.secrets.extend(other.secrets.iter().cloned());
        self.patterns.extend(other.patterns.iter().cloned());
    }
}

/// A line of Git's, as the crate must get it to read it alike. What it cannot read alike is refused.
fn as_glob(line: &str) -> Result<String> {
    let line = line.strip_suffix('\r').unwrap_or(line);
    let bare = line.trim_end_matches(' ');
    let is_space_escaped = bare != line && (bare.len() - bare.trim_end_matches('\\').len()) % 2 == 1;
    let line = &line[..bare.len() + usize::from(is_space_escaped)];
    if line.starts_with('#') {
        return Ok(line.into());
    }
    let (mut glob, mut letters) = (String::new(), line.chars());
    let (mut is_in_braces, mut class_begins) = (false, None);
    while let Some(letter) = letters.next() {
        match (letter, class_begins) {
            (':', Some(_)) => {
                ensure!(!glob.ends_with('['), "classes such as [:digit:] are not known; write [0-9]")
            }
            (']', Some(at)) if !matches!(&glob[at..], "[" | "[!" | "[^") => class_begins = None,
            ('\\', Some(_)) => {
                bail!("a backslash within brackets is not known; put ] first there, and - last")
            }
            (_, Some(_)) => {}
            ('*', None) if letters.as_str().starts_with('*') => {
                let (before, after) =
                    (glob.strip_prefix('!').unwrap_or(&glob), letters.as_str().trim_start_matches('*'));
                let begins_part = before.is_empty() || before.ends_with('/');
                let ends_part = after.is_empty() || after.starts_with('/');
                ensure!(
                    begins_part || !after.starts_with('/') || after == "/",
                    "a**/b can be read in two ways; write a*/b, or a*/**/b"
                );
                glob += if begins_part && ends_part { "**" } else { "*" };
                letters = after.chars();
                continue;
            }
            ('[', None) => class_begins = Some(glob.len()),
            ('\\', None) => {
                let escaped = letters.next().context("it ends in a backslash")?;
                glob.extend(['\\'].into_iter().filter(|_| !escaped.is_whitespace()).chain([escaped]));
                continue;
            }
            ('{' | '}', None) => {
                is_in_braces = letter == '{';
                glob.push('\\');
            }
            (',', None) => ensure!(!is_in_braces, "Git does not expand {{a,b}}; give one pattern for each"),
            _ => {}
        }
        glob.push(letter);
    }
    // The crate would trim any white space at the end.
    if let Some(last) = glob.chars().next_back().filter(|last| last.is_whitespace()) {
        glob.insert(glob.len() - last.len_utf8(), '{');
        glob.push('}');
    }
    Ok(glob)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::process::Command;

    use super::*;

    const FILES: [&str; 23] = [
        "Icon\r",
        "Icon/logo",
        "tab\t",
        "tab",
        "hard\u{a0}",
        "end\\",
        "a.tmp",
        "a.csv",
        "keep.log",
        "run.log",
        "secret.key",
        "#notes#",
        "!loud",
        "{x}",
        "end ",
        ".env",
        "x/a.tmp",
        "x/b.csv",
        "x/build",
        "x/y/b",
        "y/b",
        "build/out",
        "build/keep.log",
    ];

    /// Git itself says which files it keeps.
    #[test]
    fn patterns_read_as_in_git() {
        let top = tempfile::tempdir().unwrap();
        for file in FILES.map(|name| top.path().join(name)) {
            fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(file, "")).unwrap();
        }
        let git = |words: &[&str]| {
            let mut git = Command::new("git");
            String::from_utf8(git.args(words).current_dir(&top).output().unwrap().stdout).unwrap()
        };
        git(&["init", "-q"]);
        let sets = "|/|!|*|* !*/ !*.csv|* !*.csv|*.log !keep.log|!keep.log *.log|build/|build|build/ !build/keep.log|\
                    build/* !build/keep.log|*.tmp|y/|/y|x/*.tmp|x/**|**/b|x/**/b|./.env|.*|#notes#|\\#notes#|\\!loud|{x}|\
                    [!a]*.log|[]a].tmp|?.csv|a**p|*.log !|/*/|secret.key\r";
        let mut sets = Vec::from_iter(sets.split('|').map(|set| Vec::from_iter(set.split(' '))));
        sets.extend([
            vec!["secret.key "],
            vec!["end\\ "],
            vec!["end\\  "],
            vec!["end\\\\ "],
            vec!["Icon\r\r"],
            vec!["tab\t"],
            vec!["hard\u{a0}"],
            vec!["***/b"],
            vec!["x/***/b"],
            vec!["**.log", "bui**"],
            vec!["\u{feff}*.log\r\n# a, {b,c}\r\n\r\n!keep.log\r\n"],
        ]);
        for set in sets {
            fs::write(top.path().join(".git/patterns"), set.join("\n") + "\n").unwrap();
            let listed = git(&["ls-files", "-z", "--others", "--exclude-from=.git/patterns"]);
            let excludes = Excludes::new(&set).unwrap();
            let kept = BTreeSet::from_iter(FILES.into_iter().filter(|name| !excludes.cover(name)));
            assert_eq!(kept, BTreeSet::from_iter(listed.split_terminator('\0')), "{set:?}");
        }
    }

    #[test]
    fn a_pattern_that_cannot_be_read_as_in_git_is_refused() {
        for pattern in ["*.{key,pem}", "[[:digit:]]*", "[a", "a\\", "run[_\\-z]1", "a[\\]]b", "foo**/baz"] {
            assert!(Excludes::new(&[pattern]).is_err(), "{pattern}");
        }
    }

    #[test]
    fn a_pattern_that_leaves_out_nothing_is_named() {
        let excludes = Excludes::new(&["*.tmp ", "./.env", "", "#notes#", "!a.csv", "# a\n\ny/"]).unwrap();
        let mut exclusions = Exclusions::default();
        FILES.iter().for_each(|name| _ = excludes.leave_out(name, &mut exclusions));
        assert_eq!(Vec::from_iter(excludes.unused(&exclusions)), ["./.env", "", "#notes#"]);
        assert_eq!(Vec::from_iter(&exclusions.names), ["a.tmp", "x/a.tmp", "x/y/", "y/"]);
    }
}
