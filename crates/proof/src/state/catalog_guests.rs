//! Who may read the catalog, and what any other key may learn from it (rule Q13).

use super::State;
use crate::catalog::{self, DEVICES, GROUPS, PEOPLE, PROJECTS, REMOVALS, Record, USERS};
use crate::map::MissingNode;
use crate::{Directory, Found, Key, ProjectId, PublicKey, Query};

type Lookup<T> = Result<T, MissingNode>;

impl Directory {
    /// Whether the key is an administrator's or a server's.
    pub fn runs_the_cluster(&self, key: &PublicKey) -> bool {
        self.administrators.keys.contains(key) || self.servers.values().any(|server| server.identity == *key)
    }
}

impl State {
    /// In the catalog's state: whether this key may read all of it.
    pub fn may_read_catalog(&self, directory: &Directory, key: &PublicKey) -> Lookup<bool> {
        Ok(directory.runs_the_cluster(key) || self.is_writer(ProjectId::CATALOG, key)?)
    }

    /// In the catalog's state: whether any key may be told this result. ⚠ She must name the record, and gets no list.
    pub fn may_catalog_guest_learn(&self, guest: &PublicKey, query: &Query, found: &Found) -> Lookup<bool> {
        let key = match query {
            Query::Latest(key) => key,
            // A member finds a project that was removed by the name that it had.
            Query::History { key, .. } => return Ok(key.path.starts_with(PROJECTS)),
            _ => return Ok(false),
        };
        let is_under = |folders: &[&str]| folders.iter().any(|folder| key.path.starts_with(folder));
        Ok(*key == catalog::private_by_default_key()
            || is_under(&[PROJECTS, USERS, DEVICES, REMOVALS])
            || is_under(&[GROUPS, PEOPLE]) && *found == Found::Version(None)
            || self.lists_of_own_devices(guest)?.contains(key))
    }

    /// The records that tell whether this key has ended: her person's list of devices, and that of her site.
    fn lists_of_own_devices(&self, guest: &PublicKey) -> Lookup<Vec<Key>> {
        let person = match self.record(&catalog::device_key(guest))? {
            Some(Record::Device(device)) => device.person(),
            _ => *guest,
        };
        let mut lists = vec![catalog::devices_key(&person)];
        if let Some(Record::Devices(devices)) = self.record(&lists[0])? {
            lists.extend(devices.sites.values().map(catalog::devices_key));
        }
        Ok(lists)
    }
}
