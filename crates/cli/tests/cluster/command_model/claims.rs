//! The model: what each command's output and exit code claim, by `docs/reference/cli.md`.

use serde_json::{Value, json};

use super::record::{Ask, BUNDLE_FOLDERS, Condition, Event, paths_in, url};

pub enum Claim {
    /// The command may have made one version of this file.
    Update(Update),
    /// At some moment of the command, the file's latest version was like this.
    Latest(String, Seen),
    /// The file's version of this number has this size, or is a delete.
    Version(String, u64, Option<u64>),
    /// No version of the file has this size.
    NeverSaved(String, u64),
    /// These files had this many bytes together.
    Total(Vec<String>, u64),
    /// A setting or a right was given a value. The flag tells whether that is certain.
    Assigned(&'static str, Value, bool),
    /// A setting or a right had one of these values.
    Had(&'static str, Vec<Value>),
    Takeovers(usize),
    /// Whether the project is gone. If not, it must stay whole for good.
    Gone(String, bool),
    /// The output is wrong whatever else happened.
    Wrong(&'static str),
}

pub struct Update {
    pub path: String,
    pub content: Content,
    pub condition: Condition,
    /// Whether the command said that the update applied.
    pub is_confirmed: bool,
    pub number: Option<u64>,
}

#[derive(Debug)]
pub enum Content {
    Text(u64),
    /// The text of a version of this file: the one with this number, if that is known.
    CopyOf(String, Option<u64>),
    Delete,
    /// A delete of a text that was given this name.
    MovedTo(String),
}

#[derive(Debug)]
pub enum Seen {
    Number(u64),
    /// `None` if the file does not exist.
    Size(Option<u64>),
    Fails(Condition),
    /// The version of this number is a delete, or is yet to come.
    Lacks(u64),
}

const RIGHTS: [Option<&str>; 4] = [None, Some("read"), Some("write"), Some("own")];

pub fn of(event: &Event) -> Vec<Claim> {
    let mut claims = Claims { event, list: Vec::new() };
    if event.lines.iter().any(|line| line["damaged"] == true) {
        claims.list.push(Claim::Wrong("bytes arrived that nobody saved"));
    }
    claims.add(&event.ask);
    claims.list
}

struct Claims<'a> {
    event: &'a Event,
    list: Vec<Claim>,
}

impl Claims<'_> {
    fn add(&mut self, ask: &Ask) {
        let event = self.event;
        if !event.is_unknown() && !expected_codes(ask).contains(&event.code.unwrap()) {
            return self.list.push(Claim::Wrong("the command has no reason to exit with this code"));
        }
        match ask {
            Ask::Nothing => {}
            Ask::Save(files) => self.save(files),
            Ask::Delete(paths, condition) => self.delete(paths, condition),
            Ask::Move(pairs, condition) => {
                pairs.iter().for_each(|(from, to)| self.move_one(from, to, condition))
            }
            Ask::Copy(from, to) => self.update(to, Content::CopyOf(from.clone(), None), Condition::Always),
            Ask::Restore(paths, number) => paths.iter().for_each(|path| self.restore(path, *number)),
            Ask::Set(name, value) => {
                self.list.push(Claim::Assigned(name, value.clone(), !event.is_unknown()))
            }
            Ask::SetOwner => self.list.push(Claim::Assigned("right", json!("own"), !event.is_unknown())),
            Ask::AsGuest(rights, ask) => self.as_guest(rights, ask),
            _ if event.is_unknown() => {}
            Ask::Read(paths) => paths.iter().for_each(|path| self.read(path)),
            Ask::ReadBundle => self.read_bundle(),
            Ask::ReadVersion(path, number) => self.list.push(match event.line_of(path) {
                Some(line) => Claim::Version(path.clone(), *number, line["size"].as_u64()),
                None => Claim::Latest(path.clone(), Seen::Lacks(*number)),
            }),
            Ask::Log(path) => self.log(path),
            Ask::Total(paths) => {
                self.list.push(Claim::Total(paths.clone(), self.number("bytes").unwrap_or(0)))
            }
            Ask::Verify(path, size) => {
                self.list.push(Claim::Latest(path.clone(), Seen::Size(self.number("bytes"))));
                self.require(
                    (self.number("bytes") == Some(*size)) == (event.code == Some(0)),
                    "a wrong verdict",
                );
            }
            Ask::Outcome(path, size) => self.list.push(match self.number("version") {
                Some(number) => Claim::Version(path.clone(), number, Some(*size)),
                None => Claim::NeverSaved(path.clone(), *size),
            }),
            Ask::ShowSettings => {
                let shown = &event.lines[0];
                let had = |name| Claim::Had(name, vec![shown[name].clone()]);
                self.list.extend(["keep_versions", "keep_seconds", "quota"].map(had));
                self.list.push(Claim::Takeovers(shown["takeovers"].as_array().unwrap().len()));
            }
            Ask::ShowMembers(guest) => {
                let line = event.lines.iter().find(|line| line["user"] == *guest);
                self.list.push(Claim::Had("right", vec![line.map_or(Value::Null, |it| it["right"].clone())]));
            }
            // A removal that is refused claims nothing, since it may have lost to a save whose outcome is unknown.
            Ask::RemoveProject(_) if event.code == Some(4) => {}
            Ask::RemoveProject(name) => self.list.push(Claim::Gone(name.clone(), true)),
            Ask::UseProject(name) => self.list.push(Claim::Gone(name.clone(), event.code == Some(3))),
        }
    }

    fn require(&mut self, holds: bool, otherwise: &'static str) {
        self.list.extend((!holds).then_some(Claim::Wrong(otherwise)));
    }

    /// A field of the first line.
    fn number(&self, field: &str) -> Option<u64> {
        self.event.lines.first()?[field].as_u64()
    }

    /// A command that has run to its end has named every file that it changed.
    fn update(&mut self, path: &str, content: Content, condition: Condition) {
        let number = self.event.line_of(path).and_then(|line| line["version"].as_u64());
        if number.is_some() || self.event.is_unknown() {
            let is_confirmed = number.is_some();
            self.list.push(Claim::Update(Update {
                path: path.into(),
                content,
                condition,
                is_confirmed,
                number,
            }));
        }
    }

    fn save(&mut self, files: &[(String, u64, Condition)]) {
        for (path, size, condition) in files {
            self.update(path, Content::Text(*size), condition.clone());
            let is_left_out = !self.event.is_unknown() && self.event.line_of(path).is_none();
            match condition {
                _ if !is_left_out => {}
                // A sync that reports no conflict leaves out only what Keel has already.
                Condition::AbsentOrOneOf(_) if self.event.code == Some(0) => {
                    self.list.push(Claim::Latest(path.clone(), Seen::Size(Some(*size))))
                }
                Condition::AbsentOrOneOf(_) => {}
                _ => {
                    self.require(self.event.code == Some(4), "a file was not saved, with no conflict");
                    self.list.push(Claim::Latest(path.clone(), Seen::Fails(condition.clone())));
                }
            }
        }
    }

    fn delete(&mut self, paths: &[String], condition: &Condition) {
        for path in paths {
            self.update(path, Content::Delete, condition.clone());
            match self.event.code {
                _ if self.event.line_of(path).is_some() => {}
                Some(0 | 3) => self.list.push(Claim::Latest(path.clone(), Seen::Size(None))),
                Some(4) if paths.len() == 1 => {
                    self.list.push(Claim::Latest(path.clone(), Seen::Fails(condition.clone())))
                }
                _ => {}
            }
        }
    }

    fn move_one(&mut self, from: &str, to: &str, condition: &Condition) {
        let (event, line) = (self.event, self.event.line_of(to));
        let number = line.and_then(|line| line["version"].as_u64());
        // Across rings, a copy can succeed and its delete fail. The error must say so.
        let is_copied = event.errors.contains(&format!("{} was copied to {}", url(from), url(to)));
        let copy = Update {
            path: to.into(),
            content: Content::CopyOf(from.into(), None),
            condition: condition.clone(),
            is_confirmed: line.is_some() || is_copied,
            number,
        };
        let delete = Update {
            path: from.into(),
            content: Content::MovedTo(to.into()),
            condition: Condition::Live,
            is_confirmed: line.is_some(),
            number: None,
        };
        let possible = [copy, delete].into_iter().filter(|it| it.is_confirmed || event.is_unknown());
        self.list.extend(possible.map(Claim::Update));
        if line.is_none() && matches!(event.code, Some(0 | 3)) {
            self.list.push(Claim::Latest(from.into(), Seen::Size(None)));
        }
        let is_in_one_ring = BUNDLE_FOLDERS.iter().any(|folder| from.starts_with(folder));
        self.require(
            !is_in_one_ring || line.is_none_or(|it| it["atomic"] == true),
            "a move in a ring is not atomic",
        );
    }

    fn restore(&mut self, path: &str, asked: Option<u64>) {
        let number = asked.or(self.event.line_of(path).and_then(|line| line["restored"].as_u64()));
        let condition = if asked.is_some() { Condition::Always } else { Condition::Absent };
        self.update(path, Content::CopyOf(path.into(), number), condition);
    }

    fn read(&mut self, path: &str) {
        let field = |name| self.event.line_of(path).and_then(|line| line[name].as_u64());
        let (number, size) = (field("version"), field("size"));
        self.list.push(Claim::Latest(path.into(), number.map_or(Seen::Size(size), Seen::Number)));
        if let (Some(number), Some(_)) = (number, size) {
            self.list.push(Claim::Version(path.into(), number, size));
        }
    }

    fn read_bundle(&mut self) {
        let folders = BUNDLE_FOLDERS.map(paths_in);
        folders.iter().flatten().for_each(|path| self.read(path));
        let listed =
            Vec::from_iter(folders.iter().flatten().filter(|it| self.event.line_of(it).is_some()).cloned());
        self.require(folders.contains(&listed), "a reader saw part of a move");
    }

    fn log(&mut self, path: &str) {
        let latest = self.number("version").unwrap_or(0);
        self.list.push(Claim::Latest(path.into(), Seen::Number(latest)));
        for (line, number) in self.event.lines.iter().zip((1..=latest).rev()) {
            self.require(line["version"] == number, "the versions' numbers have a gap");
            self.list.push(Claim::Version(path.into(), number, line["size"].as_u64()));
        }
    }

    fn as_guest(&mut self, enough: &[&str], ask: &Ask) {
        let is_allowed = self.event.code != Some(6);
        if !self.event.is_unknown() {
            let rights =
                RIGHTS.iter().filter(|right| right.is_some_and(|it| enough.contains(&it)) == is_allowed);
            self.list.push(Claim::Had("right", rights.map(|right| json!(right)).collect()));
        }
        if is_allowed {
            self.add(ask);
        }
    }
}

/// The exit codes that the command may give, apart from 5, which any command may give.
fn expected_codes(ask: &Ask) -> &'static [i32] {
    match ask {
        Ask::Nothing => &[0, 1, 2, 3, 4],
        Ask::Set(..) | Ask::SetOwner | Ask::ShowSettings | Ask::ShowMembers(_) | Ask::ReadBundle => &[0],
        Ask::Save(_) => &[0, 4],
        Ask::Read(_) | Ask::ReadVersion(..) | Ask::Log(_) | Ask::Total(_) | Ask::Copy(..) => &[0, 3],
        Ask::Outcome(..) | Ask::UseProject(_) => &[0, 3],
        Ask::Delete(..) | Ask::Move(..) | Ask::RemoveProject(_) => &[0, 3, 4],
        Ask::Restore(..) => &[0, 2, 3, 4],
        Ask::Verify(..) => &[0, 3, 7],
        Ask::AsGuest(..) => &[0, 3, 6],
    }
}
