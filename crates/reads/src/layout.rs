//! Keeps the directory up to date with the catalog's layout records.

use keel_machine::Snapshot;
use keel_proof::catalog::Record;
use keel_proof::map::MissingNode;
use keel_proof::{Directory, Hash, ProjectId};

#[derive(Default)]
pub struct Layout {
    /// The catalog's root when it was last read, and the layout records that it held.
    root: Hash,
    records: Vec<Record>,
    /// The end of the catalog's log at that root.
    pub end_of_news: u64,
}

impl Layout {
    /// The amended directory, if this state of the catalog changes it.
    pub fn read(
        &mut self,
        catalog: &Snapshot,
        directory: &Directory,
    ) -> Result<Option<Directory>, MissingNode> {
        let root = catalog.certificate.header.root;
        if root == self.root {
            return Ok(None);
        }
        let records = catalog.state.layout()?;
        self.end_of_news = catalog.state.watermarks(ProjectId::CATALOG)?.news;
        self.root = root;
        if records == self.records {
            return Ok(None);
        }
        let mut directory = directory.clone();
        records.iter().for_each(|record| directory.amend(record.clone()));
        self.records = records;
        Ok(Some(directory))
    }
}
