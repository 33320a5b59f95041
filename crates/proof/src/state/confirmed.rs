//! Rule W24: whether a project's members have been confirmed since the last recovery that may have lost changes to them.
//!
//! The ring notes that recovery once, for all its projects. These entries name no user, so anyone may be shown them.

use borsh::{BorshDeserialize, BorshSerialize};

use super::reading::Entries;
use super::schema::{CONFIRMED, LOSS, WATERMARKS};
use super::{Changes, State, rights};
use crate::map::MissingNode;
use crate::{Era, ProjectId, PublicKey, Right, Time};

/// A ring's last recovery that may have lost saves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Loss {
    /// The era that it began.
    pub era: Era,
    /// The time of that era's first header.
    pub time: Time,
    /// Whether the administrators have confirmed the ring's plain projects since.
    pub are_plain_confirmed: bool,
}

/// What a ring has noted of one project's members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Confirmed {
    /// An owner has confirmed them as they were in this era.
    In(Era),
    /// The project is split, so only an owner can confirm them.
    Awaited,
}

fn key_of(project: ProjectId) -> Vec<u8> {
    [CONFIRMED, &project.0.to_be_bytes()].concat()
}

pub(super) fn is_confirmed(map: &mut impl Entries, project: ProjectId) -> Result<bool, MissingNode> {
    let loss: Option<Loss> = map.entry(WATERMARKS, LOSS)?;
    Ok(match (map.entry(WATERMARKS, &key_of(project))?, loss) {
        (Some(Confirmed::Awaited), _) => false,
        (_, None) => true,
        (Some(Confirmed::In(era)), Some(loss)) if era >= loss.era => true,
        (_, Some(loss)) => loss.are_plain_confirmed && !project.is_private(),
    })
}

/// Whether the user has a right that she may not use until the project's members are confirmed.
pub(super) fn is_suspended(
    map: &mut impl Entries,
    project: ProjectId,
    user: &PublicKey,
) -> Result<bool, MissingNode> {
    Ok(!is_confirmed(map, project)?
        && matches!(
            rights::right(map, project, user)?,
            Some(Right::Guest | Right::Add | Right::Read | Right::Write)
        ))
}

/// The right that the user may use now, if she may read. ⚠ Servers answer whoever has one.
pub(super) fn usable_right(
    map: &mut impl Entries,
    project: ProjectId,
    user: &PublicKey,
) -> Result<Option<Right>, MissingNode> {
    if is_suspended(map, project, user)? {
        return Ok(None);
    }
    Ok(rights::right(map, project, user)?.filter(|right| *right >= Right::Read))
}

impl State {
    pub fn is_suspended(&self, project: ProjectId, user: &PublicKey) -> Result<bool, MissingNode> {
        is_suspended(&mut self.0.reader(), project, user)
    }
}

impl Changes {
    pub fn is_suspended(&self, project: ProjectId, user: &PublicKey) -> Result<bool, MissingNode> {
        is_suspended(&mut &self.map, project, user)
    }

    pub fn is_confirmed(&self, project: ProjectId) -> Result<bool, MissingNode> {
        is_confirmed(&mut &self.map, project)
    }

    pub fn confirmed(&self, project: ProjectId) -> Result<Option<Confirmed>, MissingNode> {
        self.map.get(WATERMARKS, &key_of(project))
    }

    pub fn set_confirmed(&mut self, project: ProjectId, confirmed: Confirmed) -> Result<(), MissingNode> {
        self.map.insert(WATERMARKS, &key_of(project), &confirmed)
    }

    pub fn loss(&self) -> Result<Option<Loss>, MissingNode> {
        self.map.get(WATERMARKS, LOSS)
    }

    pub fn set_loss(&mut self, loss: Loss) -> Result<(), MissingNode> {
        self.map.insert(WATERMARKS, LOSS, &loss)
    }
}
