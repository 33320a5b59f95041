//! The compact form of a record, since millions are held in memory: names are numbers, and rare fields are boxed.

use super::{Name, Op, Outcome, Phase, Record, ShortHash};

/// Stands for a name within one [`History`](super::History).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NameId(pub(super) u32);

/// One operation of a history. [`Record`] describes the fields.
#[derive(Debug)]
pub struct Operation {
    /// The file that the operation was read from.
    pub source: NameId,
    pub line: u32,
    pub phase: Phase,
    pub op: Op,
    pub stream: Option<u32>,
    pub user: NameId,
    pub site: NameId,
    pub project: NameId,
    pub home: NameId,
    pub f: u8,
    pub path: NameId,
    pub due_us: i64,
    pub start_us: i64,
    pub end_us: i64,
    pub outcome: Outcome,
    pub version: Option<u64>,
    pub size: Option<u64>,
    pub hash: Option<ShortHash>,
    pub request: Option<NameId>,
    details: Option<Box<Details>>,
}

#[derive(Debug, PartialEq)]
pub struct Details {
    pub if_version: Option<u64>,
    pub offset: Option<u64>,
    pub asked: Option<u64>,
    pub listed: Option<Vec<(NameId, u64)>>,
    pub last_page: bool,
    pub wrong: Option<String>,
    pub error: Option<String>,
}

static NO_DETAILS: Details = Details {
    if_version: None,
    offset: None,
    asked: None,
    listed: None,
    last_page: false,
    wrong: None,
    error: None,
};

impl Operation {
    pub(super) fn new<'a>(
        record: Record<'a>,
        source: NameId,
        line: u32,
        id: &mut impl FnMut(Name<'a>) -> NameId,
    ) -> Self {
        let Record { phase, op, f, due_us, start_us, end_us, outcome, version, size, hash, .. } = record;
        let details = Details {
            if_version: record.if_version,
            offset: record.offset,
            asked: record.asked,
            listed: record
                .listed
                .map(|page| page.into_iter().map(|(path, version)| (id(path), version)).collect()),
            last_page: record.last_page.unwrap_or_default(),
            wrong: record.wrong,
            error: record.error,
        };
        Self {
            source,
            line,
            phase,
            op,
            stream: record.stream.and_then(|stream| stream.try_into().ok()),
            user: id(record.user),
            site: id(record.site),
            project: id(record.project),
            home: id(record.home),
            f,
            path: id(record.path),
            due_us,
            start_us,
            end_us,
            outcome,
            version,
            size,
            hash,
            request: record.request.filter(|request| *request != Name::default()).map(id),
            details: (details != NO_DETAILS).then(|| Box::new(details)),
        }
    }

    pub fn details(&self) -> &Details {
        self.details.as_deref().unwrap_or(&NO_DETAILS)
    }

    /// Whether the update may have applied, though its client was not told so. An error that begins with "not saved"
    /// promises that it never will.
    pub fn is_in_doubt(&self) -> bool {
        let is_ruled_out = self.details().error.as_ref().is_some_and(|error| error.starts_with("not saved"));
        self.outcome == Outcome::Unknown && !is_ruled_out
    }

    pub(super) fn rename(&mut self, new: impl Fn(NameId) -> NameId) {
        let listed = self.details.iter_mut().flat_map(|details| details.listed.iter_mut().flatten());
        let own = [&mut self.user, &mut self.site, &mut self.project, &mut self.home, &mut self.path];
        for name in own.into_iter().chain(&mut self.request).chain(listed.map(|(path, _)| path)) {
            *name = new(*name);
        }
    }
}
