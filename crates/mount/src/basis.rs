//! Which version of a file an overwrite is based on. No call says so: a program reads a file, closes it, and later writes
//! it anew.
//!
//! It is the version that the overwrite's *author* last had. An author that never had the file may have its bytes from any
//! program that did. So it gets the oldest version that was read here since the last overwrite, or else that overwrite. If
//! the file was never read here, it has none. Of several authors, the one that is furthest behind counts.

use std::collections::BTreeMap;
use std::time::Duration;

use keel::Kind;
use keel::exact::Content;

use crate::process::{Process, has_ended};
use crate::tree::{Node, is_within};

/// By path. It outlasts the nodes, which go when the kernel forgets them or another's save comes.
#[derive(Default)]
pub struct Bases(BTreeMap<String, Known>);

/// What programs here have had of one file.
#[derive(Clone, Default)]
pub struct Known {
    /// `None` while the file awaits its first save.
    content: Option<Content>,
    users: Vec<User>,
    /// The basis of an author that has none of its own.
    others: Option<Basis>,
    /// Those whose bytes the next overwrite may have.
    pub authors: Vec<Option<Process>>,
    /// Those who rename its file, or hold a lock for it. An old basis of theirs counts, and a current one proves nothing.
    helpers: Vec<Option<Process>>,
}

/// It is *old* once another's save has come. A read only ever raises a process's basis.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Basis {
    OldWrite,
    OldRead,
    Write,
    Read,
}

#[derive(Clone, Default)]
struct User {
    /// All that the kernel does not name count as one.
    process: Option<Process>,
    basis: Option<Basis>,
    /// What it gains if the file, which is open, is then read.
    on_read: Option<Basis>,
    last_overwrite: Option<Duration>,
}

impl Bases {
    /// Takes note if the node is another's save.
    pub fn of(&mut self, node: &Node) -> Option<&mut Known> {
        if !node.is_named() || node.attributes.kind != Kind::File {
            return None;
        }
        let known = self.0.entry(node.path.clone()).or_default();
        if std::mem::replace(&mut known.content, content_of(node)) != known.content {
            known.age();
        }
        Some(known)
    }

    /// This mount has saved these bytes in place of the node's.
    pub fn follow_save(&mut self, node: &Node, content: Content) {
        self.of(node).into_iter().for_each(|known| known.content = Some(content));
    }

    /// Follows the rename of a file, or of a folder with all that was ever below it.
    pub fn follow_rename(&mut self, from: &str, to: &str, now: Duration) {
        for path in self.within(from) {
            let (Some(mut moved), new) = (self.0.remove(&path), format!("{to}{}", &path[from.len()..]))
            else {
                continue;
            };
            if let Some(mut replaced) = self.0.remove(&new) {
                replaced.note_overwrite(now);
                moved.take_in(replaced);
            }
            self.0.insert(new, moved);
        }
    }

    /// Follows a rename that may have applied to any of its files, or may yet.
    pub fn follow_part_of_rename(&mut self, from: &str, to: &str) {
        for path in self.within(from) {
            let known = self.0[&path].clone();
            self.0.entry(format!("{to}{}", &path[from.len()..])).or_insert(known);
        }
    }

    /// A file that is made here holds nobody else's bytes.
    pub fn follow_creation(&mut self, node: &Node) {
        if node.attributes.kind == Kind::File {
            let known = self.0.entry(node.path.clone()).or_default();
            known.content = content_of(node);
            known.change_all(|basis| match basis {
                Basis::OldRead => Some(Basis::Read),
                Basis::OldWrite => Some(Basis::Write),
                basis => Some(basis),
            });
        }
    }

    /// An editor may still have a file that was read.
    pub fn follow_removal(&mut self, path: &str) {
        if self.0.get(path).is_some_and(|known| known.others.is_none()) {
            self.0.remove(path);
        }
    }

    fn within(&self, top: &str) -> Vec<String> {
        let later = self.0.range(top.to_owned()..).map(|(path, _)| path);
        Vec::from_iter(later.take_while(|path| is_within(path, top)).cloned())
    }
}

impl Known {
    /// Whether an overwrite could be based on an old version. If not, it does not matter who makes it.
    pub fn is_contested(&self) -> bool {
        is_old(self.others) || self.users.iter().any(|user| is_old(user.basis))
    }

    /// Whether the next overwrite would replace bytes of another's that it is not based on.
    pub fn is_behind(&self) -> bool {
        let own = |process: &Option<Process>| self.users.iter().find(|user| user.process == *process)?.basis;
        let of_authors = self.authors().iter().map(|author| own(author).or(self.others));
        of_authors.chain(self.helpers.iter().map(own)).any(is_old) && !self.is_empty()
    }

    /// Returns whether that counts only once the file is read. `rsync` opens what it replaces, and reads none of it.
    ///
    /// It counts for none of the reader's ancestors: a shell's `n=$(cat f)` makes the same calls as an editor's `grep`.
    pub fn note_reader(&mut self, process: Option<Process>) -> bool {
        let may_matter = self.is_contested() && !self.is_empty();
        let user = self.user(process);
        user.on_read = Some(Basis::Read);
        let must_read = may_matter && user.basis < Some(Basis::Write);
        if !must_read {
            self.note_read();
        }
        must_read
    }

    pub fn note_read(&mut self) {
        for user in &mut self.users {
            let Some(gained) = user.on_read.take() else { continue };
            user.basis = user.basis.max(Some(gained));
            self.others = read_by_any(self.others);
        }
    }

    pub fn note_last_close(&mut self) {
        self.users.iter_mut().for_each(|user| user.on_read = None);
    }

    pub fn note_writer(&mut self, process: Option<Process>, is_alone: bool) {
        self.authors.retain(|it| !is_alone && !it.is_some_and(has_ended));
        self.helpers.retain(|it| !is_alone && !it.is_some_and(has_ended));
        add_once(&mut self.authors, process);
    }

    /// That writer only renames a file onto this one, whose bytes are those of these authors.
    pub fn note_renamer(&mut self, renamer: Option<Process>, authors: Vec<Option<Process>>) {
        if !authors.is_empty() {
            self.authors.retain(|it| *it != renamer);
            add_once(&mut self.helpers, renamer);
            authors.into_iter().for_each(|author| add_once(&mut self.authors, author));
        }
    }

    /// A process has had a lock across sites since this time, and it or one that it started is about to write. It takes
    /// turns with other sites, so it does not go on from what it wrote in its last turn.
    pub fn note_turn(&mut self, holder: Process, since: Duration) {
        add_once(&mut self.helpers, Some(holder));
        let user = self.user(Some(holder));
        user.basis.take_if(|basis| *basis == Basis::OldWrite && user.last_overwrite < Some(since));
    }

    /// A lock of this process has brought the file up to date for all who have it open.
    pub fn note_update_by_lock(&mut self, locker: Option<Process>) {
        for process in [self.authors(), &[locker]].concat() {
            self.user(process).basis = Some(Basis::Read);
        }
    }

    /// This writer is known to take no bytes from other programs. Only a basis of its own can be old.
    pub fn note_fresh_start(&mut self, writer: Option<Process>) {
        self.user(writer).basis.get_or_insert(Basis::Write);
    }

    pub fn note_overwrite(&mut self, now: Duration) {
        for author in [self.authors(), &self.helpers].concat() {
            let user = self.user(author);
            let has_read = matches!(user.basis, Some(Basis::Read | Basis::OldRead));
            user.basis = Some(if has_read { Basis::Read } else { Basis::Write });
            user.last_overwrite = Some(now);
        }
        self.others = self.others.and(Some(Basis::Write));
    }

    /// Another's save has come.
    fn age(&mut self) {
        self.forget_ended(0);
        self.change_all(|basis| match basis {
            Basis::Read | Basis::OldRead => Some(Basis::OldRead),
            Basis::Write | Basis::OldWrite => Some(Basis::OldWrite),
        });
        self.note_last_close();
    }

    /// Adds those who had the file whose name this one takes.
    fn take_in(&mut self, replaced: Self) {
        let both = |own, other: Option<Basis>| if is_old(own) { own } else { other.or(own) };
        self.others = both(self.others, replaced.others);
        for other in replaced.users {
            let user = self.user(other.process);
            *user = User { basis: both(user.basis, other.basis), ..other };
        }
    }

    fn user(&mut self, process: Option<Process>) -> &mut User {
        let index = self.users.iter().position(|user| user.process == process).unwrap_or_else(|| {
            if self.users.len().is_power_of_two() {
                // The author of a file that is then renamed onto this one may have ended.
                self.forget_ended(if self.is_contested() { 64 } else { 0 });
            }
            self.users.reserve_exact(1);
            self.users.push(User { process, ..User::default() });
            self.users.len() - 1
        });
        &mut self.users[index]
    }

    fn forget_ended(&mut self, but_the_last: usize) {
        let earlier = ..self.users.len().saturating_sub(but_the_last);
        self.users.extract_if(earlier, |user| user.process.is_some_and(has_ended)).for_each(drop);
    }

    fn change_all(&mut self, change: impl Fn(Basis) -> Option<Basis>) {
        for basis in self.users.iter_mut().map(|user| &mut user.basis).chain([&mut self.others]) {
            *basis = basis.and_then(&change);
        }
    }

    fn authors(&self) -> &[Option<Process>] {
        if self.authors.is_empty() { &[None] } else { &self.authors }
    }

    fn is_empty(&self) -> bool {
        self.content.is_none_or(|content| content.size == 0)
    }
}

fn add_once(processes: &mut Vec<Option<Process>>, process: Option<Process>) {
    if !processes.contains(&process) {
        processes.push(process);
    }
}

fn is_old(basis: Option<Basis>) -> bool {
    matches!(basis, Some(Basis::OldRead | Basis::OldWrite))
}

/// A later read does not undo an earlier one, whose bytes may yet come back.
fn read_by_any(others: Option<Basis>) -> Option<Basis> {
    others.filter(|basis| *basis == Basis::OldRead).or(Some(Basis::Read))
}

fn content_of(node: &Node) -> Option<Content> {
    node.stored.map(|stored| stored.content)
}
