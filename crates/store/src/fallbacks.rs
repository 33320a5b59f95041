//! Stores a member's [fallbacks](Fallback) in the index, which every checkpoint syncs before it replaces a state.

use std::io;

use keel_machine::{Fallback, Jump};
use keel_proof::Hash;

use crate::index::{Index, Table};
use crate::shared::Shared;

pub fn find(shared: &Shared, jump: &Jump) -> io::Result<()> {
    let mut kept = Ok(());
    jump.each_fallback(shared, |fallback| {
        if kept.is_ok() {
            kept = keep(&shared.index, &fallback);
        }
    });
    kept
}

pub fn keep(index: &Index, fallback: &Fallback) -> io::Result<()> {
    let mut batch = index.batch();
    batch.insert(Table::Fallbacks, &fallback.id(), fallback);
    batch.commit()
}

pub fn forget(index: &Index, id: &Hash) -> io::Result<()> {
    let mut batch = index.batch();
    batch.remove(Table::Fallbacks, id);
    batch.commit()
}
