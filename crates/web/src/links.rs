//! The addresses of one user's pages.
//!
//! A file's path goes in the query, because a path in Keel may hold `..` or `//`, which a browser would resolve.

use keel::Shown;
use keel_proof::{ProjectId, RingId, ServerId, VersionNumber};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

const ESCAPED_IN_NAMES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'.').remove(b'-').remove(b'_');
const ESCAPED_IN_QUERIES: &AsciiSet = &ESCAPED_IN_NAMES.remove(b'/');

#[derive(Clone, Copy)]
pub struct Links<'a> {
    prefix: &'a str,
}

#[derive(Clone, Copy)]
pub struct ProjectLinks<'a> {
    prefix: &'a str,
    project: &'a str,
    /// The project that the page shows. Each address that changes anything has it, since the name may pass to another.
    shown: Option<ProjectId>,
}

pub fn escape_name(name: &str) -> String {
    utf8_percent_encode(name, ESCAPED_IN_NAMES).to_string()
}

pub fn escape_path(path: &str) -> String {
    utf8_percent_encode(path, ESCAPED_IN_QUERIES).to_string()
}

/// Adds a parameter to an address that has a query already.
pub fn with(address: &str, name: &str, value: impl ToString) -> String {
    format!("{address}&{name}={}", utf8_percent_encode(&value.to_string(), ESCAPED_IN_QUERIES))
}

impl<'a> Links<'a> {
    pub fn under(prefix: &'a str) -> Self {
        Self { prefix }
    }

    pub fn projects(self) -> String {
        format!("{}/projects", self.prefix)
    }

    pub fn project(self, project: &'a str) -> ProjectLinks<'a> {
        ProjectLinks { prefix: self.prefix, project, shown: None }
    }

    pub fn devices(self) -> String {
        format!("{}/devices", self.prefix)
    }

    pub fn end_device(self) -> String {
        format!("{}/end", self.devices())
    }

    pub fn accept_loss(self) -> String {
        format!("{}/accept-loss", self.prefix)
    }

    pub fn forget(self, project: &str) -> String {
        format!("{}/{}/forget", self.projects(), escape_name(project))
    }

    pub fn cluster(self) -> String {
        format!("{}/cluster", self.prefix)
    }

    pub fn ring(self, ring: RingId) -> String {
        format!("{}?ring={ring}", self.cluster())
    }

    pub fn evidence(self, ring: RingId, culprit: ServerId) -> String {
        format!("{}/evidence?ring={ring}&server={culprit}", self.cluster())
    }

    pub fn sign_out(self) -> String {
        format!("{}/sign-out", self.prefix)
    }
}

impl ProjectLinks<'_> {
    pub fn showing(self, project: ProjectId) -> Self {
        Self { shown: Some(project), ..self }
    }

    fn to(self, route: &str, path: &str) -> String {
        let path = utf8_percent_encode(path, ESCAPED_IN_QUERIES);
        format!("{}/projects/{}{route}?path={path}", self.prefix, escape_name(self.project))
    }

    fn to_change(self, route: &str, path: &str) -> String {
        let shown = self.shown.map(|id| format!("id={id}&")).unwrap_or_default();
        self.to(route, path).replacen('?', &format!("?{shown}"), 1)
    }

    pub fn create_in(self, folder: &str) -> String {
        self.to_change("", folder)
    }

    pub fn share(self) -> String {
        self.share_folder("")
    }

    pub fn share_folder(self, folder: &str) -> String {
        self.to_change("/people", folder)
    }

    /// The page that has this form is at the same address.
    pub fn create_link(self, path: &str) -> String {
        self.to_change("/share", path)
    }

    pub fn end_link(self) -> String {
        self.to_change("/end-link", "")
    }

    pub fn folder(self, path: &str) -> String {
        self.to("", path)
    }

    pub fn file(self, path: &str) -> String {
        self.to("/file", path)
    }

    /// A folder's path ends in a slash.
    pub fn page_of(self, path: &str) -> String {
        if path.ends_with('/') { self.folder(path) } else { self.file(path) }
    }

    pub fn version(self, path: &str, version: VersionNumber) -> String {
        with(&self.file(path), "version", version)
    }

    pub fn content(self, path: &str, version: VersionNumber) -> String {
        with(&self.to("/content", path), "version", version)
    }

    pub fn certificate(self, path: &str, version: VersionNumber) -> String {
        with(&self.to("/certificate", path), "version", version)
    }

    pub fn zip(self, folder: &str) -> String {
        self.to("/zip", folder)
    }

    pub fn activity(self, folder: &str) -> String {
        self.to("/activity", folder)
    }

    pub fn accept(self) -> String {
        self.to("/accept", "")
    }

    pub fn rename(self, path: &str, shown: Option<&Shown>) -> String {
        let address = self.to_change("/move", path);
        match shown {
            Some(shown) => with(&address, "shown", shown),
            None => address,
        }
    }

    pub fn restore_folder(self, folder: &str) -> String {
        self.to_change("/restore-folder", folder)
    }

    pub fn upload_many_into(self, folder: &str) -> String {
        self.to_change("/files", folder)
    }

    /// The script appends an escaped file name to this address, and to that of an author.
    pub fn upload_into(self, folder: &str) -> String {
        self.to_change("/content", folder)
    }

    pub fn latest_in(self, folder: &str) -> String {
        self.to_change("/latest", folder)
    }

    pub fn author_in(self, folder: &str) -> String {
        self.to_change("/author", folder)
    }

    pub fn deleted(self, folder: &str) -> String {
        self.to("/deleted", folder)
    }

    pub fn snapshots(self) -> String {
        self.to("/snapshots", "")
    }

    pub fn people(self) -> String {
        self.to("/people", "")
    }

    pub fn delete(self, path: &str, latest: VersionNumber) -> String {
        with(&self.to_change("/delete", path), "latest", latest)
    }

    pub fn delete_folder(self, folder: &str) -> String {
        self.to_change("/delete-folder", folder)
    }

    pub fn restore(self, path: &str, version: VersionNumber, latest: VersionNumber) -> String {
        with(&with(&self.to_change("/restore", path), "version", version), "latest", latest)
    }
}
