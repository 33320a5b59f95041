//! How Keel 0.1 recorded a recovery. Its announcements and profiles have these, and nothing new does.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Command, Epoch, EpochChange, Hash, Height, View};

/// Where a recovery cut a ring's chain. Any higher header from before `epoch` is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cut {
    /// The epoch that the recovery began.
    pub epoch: Epoch,
    pub height: Height,
    /// The view in which the kept header was prepared.
    pub view: View,
    /// The start of the hash of the next committee. `None` if the recovery only completed a handover.
    pub name: Option<u64>,
}

impl EpochChange {
    /// `None` for a handover.
    pub fn cut(&self) -> Option<Cut> {
        let Command::Recover { last, next, position } = self.recovery_order()?.command() else { return None };
        let [a, b, c, d, e, f, g, h, ..] = Hash::of("keel/lineage/1", next).0;
        let name = next.recovered_from.map(|_| u64::from_le_bytes([a, b, c, d, e, f, g, h]));
        Some(Cut {
            epoch: next.epoch,
            height: last.height,
            view: position.map_or(View(0), |it| it.view),
            name,
        })
    }
}
