//! Changing the administrators, in two steps (rule O4).
//!
//! The order that appoints them proves itself, so it has power from its last signature on, whether or not anyone submits
//! it. So nobody signs it until the catalog has published a *nomination*, which has no power.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::catalog::{Nomination, Record};
use keel_proof::{Administrators, Command, Directory, DirectoryFile, LayoutProof, Order};

use crate::{Authority, Error, Objection, Operator, Remote};

impl Operator<Remote> {
    /// Publishes the nomination of these administrators, unless the catalog has it. The order that
    /// [publishes](Self::publish) their own record then confirms them.
    pub async fn nominate(&self, authority: &dyn Authority, nominees: &Administrators) -> Result<(), Error> {
        if self.directory.open_nominations().any(|open| open.nominees == *nominees) {
            return Ok(());
        }
        let nomination = Nomination { appointment: self.directory.appointment(), nominees: nominees.clone() };
        self.publish(authority, vec![Record::Nomination(nomination)]).await
    }
}

/// The catalog's certified layouts, in a file of orders that confirm a nomination or restore lost records. They come last
/// in the file, and other files have no bytes for them.
#[derive(Clone, Default)]
pub(crate) struct Layouts(pub Vec<LayoutProof>);

impl Layouts {
    pub fn for_orders(directory: &Directory, orders: &[Order]) -> Self {
        let is_needed = orders.iter().any(|order| confirmed_by(order).next().is_some());
        Self(
            directory
                .layouts()
                .last()
                .filter(|_| is_needed)
                .map(|layout| layout.proof())
                .into_iter()
                .collect(),
        )
    }

    /// Objects unless the catalog has published each nomination that the order confirms. `known` is the signer's own.
    pub fn check(&self, known: &Directory, order: &Order) -> Result<(), Objection> {
        let is_published = |nomination| {
            self.open(known)
                .is_some_and(|shown| shown.amendment(&Record::Nomination(nomination).key()).is_some())
        };
        if confirmed_by(order).all(is_published) { Ok(()) } else { Err(Objection::NotNominated) }
    }

    fn open(&self, known: &Directory) -> Option<Directory> {
        let file =
            DirectoryFile { layouts: vec![self.0.first()?.clone()], ..(*known.founding).clone().into() };
        let shown = file.open().ok()?;
        let layout = shown.layouts().last()?;
        // The keys of an ended epoch of the catalog may have been stolen since.
        let is_current = known.layouts().last().is_none_or(|known| {
            known.catalog().committee().epoch <= layout.as_of().0
                && !known.catalog().conflicts_with(layout.catalog())
        });
        is_current.then_some(shown)
    }
}

fn confirmed_by(order: &Order) -> impl Iterator<Item = Nomination> {
    let records = if let Command::Publish(records) = &order.command { &records[..] } else { &[] };
    records.iter().filter_map(|(_, record)| match record {
        Record::Administrators(it) => {
            Some(Nomination { appointment: order.appointment, nominees: it.clone() })
        }
        _ => None,
    })
}

impl BorshSerialize for Layouts {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.iter().try_for_each(|proof| proof.serialize(writer))
    }
}

impl BorshDeserialize for Layouts {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut rest = Vec::new();
        reader.read_to_end(&mut rest)?;
        let mut rest = &rest[..];
        let next = || (!rest.is_empty()).then(|| LayoutProof::deserialize(&mut rest));
        std::iter::from_fn(next).collect::<Result<_, _>>().map(Self)
    }
}
