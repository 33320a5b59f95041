//! Rule O5: the file of orders that a signer or a server keeps beside its key.
//!
//! It is a series of [documents](Document), and is only ever appended to. So writers need no lock, and one file may be
//! appended to another.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use keel_proof::{Document, Order};

#[derive(Clone)]
pub struct KeptFile(PathBuf);

impl KeptFile {
    pub fn beside(key: &Path) -> Self {
        let mut path = key.as_os_str().to_owned();
        path.push(".kept");
        Self(path.into())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Passes over an order that a crash has cut short.
    pub fn read(&self) -> io::Result<Vec<Order>> {
        let bytes = match fs::read(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read?,
        };
        let text = String::from_utf8_lossy(&bytes);
        let documents = text.split("keel ").map(|rest| format!("keel {rest}"));
        Ok(documents.filter_map(|it| Order::from_text(it.as_bytes()).ok()).collect())
    }

    /// Returns once the order is durable.
    pub fn append(&self, order: &Order) -> io::Result<()> {
        let mut file = File::options().append(true).create(true).mode(0o600).open(&self.0)?;
        // The blank line ends whatever a crash has left.
        file.write_all(format!("\n{}", order.to_text()).as_bytes())?;
        file.sync_all()?;
        match File::open(std::path::absolute(&self.0)?.with_file_name("."))?.sync_all() {
            // Some network file systems cannot sync a folder.
            Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => Ok(()),
            synced => synced,
        }
    }
}
