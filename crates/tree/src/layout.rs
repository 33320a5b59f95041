//! Keeps the directory up to date with the catalog's layout records.

use keel_machine::Snapshot;
use keel_proof::catalog::{LAYOUT, Record};
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::map::MissingNode;
use keel_proof::{Directory, Found, Hash, Key, Listed, ProjectId, Query};

#[derive(Default)]
pub struct Layout {
    /// The catalog's root when we last looked, and the records that it held.
    root: Hash,
    records: Vec<Record>,
}

impl Layout {
    /// The amended directory, if this state of the catalog changes it.
    pub fn read(
        &mut self,
        catalog: &Snapshot,
        directory: &Directory,
    ) -> Result<Option<Directory>, MissingNode> {
        let root = catalog.certificate.head.root;
        if root == self.root {
            return Ok(None);
        }
        let records = records(catalog)?;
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

fn records(catalog: &Snapshot) -> Result<Vec<Record>, MissingNode> {
    let (mut records, mut page) = (Vec::new(), Some(String::new()));
    while let Some(from) = page.take() {
        let prefix = Key::new(ProjectId::CATALOG, LAYOUT);
        let query = Query::List { prefix, from, delimiter: None, limit: PAGE_ITEMS };
        if let (Found::Page { items, next }, _) =
            catalog.state.prove(&catalog.certificate.head.range, &query)?
        {
            records.extend(items.iter().filter_map(|item| match item {
                Listed::File { version, .. } => Record::from_metadata(&version.metadata),
                Listed::Folder { .. } => None,
            }));
            page = next;
        }
    }
    Ok(records)
}
