//! A recovery may drop a change of rights from every ring. So a profile notes its last decision for each member, by whichever
//! interface it was made, and `keel accept-loss` takes away what goes beyond that.

use std::path::{Path, PathBuf};
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::guard::Moment;
use keel_proof::{Document, Hash, Header, ProjectId, PublicKey, Right};

use super::User;
use super::settings::Grant;
use crate::Error;
use crate::profile::shelf;

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum PlaceOfRight {
    Group(PublicKey),
    /// A private one's removals are not noted, since its keyring has them.
    Project(ProjectId),
    /// The member is a device that this user has ended.
    OwnDevices,
    /// The member is a person all of whose devices this user has ended.
    Cluster,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct EndedRight {
    pub place: PlaceOfRight,
    pub member: PublicKey,
    /// What she was left with in a project.
    pub right: Option<Right>,
    /// Whatever has been decided for her after this stands (rule W8).
    pub at: Moment,
}

impl Document for EndedRight {
    const KIND: &'static str = "ended-right";
    const FORMAT: u32 = 1;
}

impl EndedRight {
    pub fn folder_in(profile: &Path) -> PathBuf {
        profile.join("ended-rights")
    }

    fn write(&self, folder: &Path) -> io::Result<()> {
        let file =
            folder.join(format!("{}.keel", Hash::of("keel/ended-right/1", &(self.place, self.member))));
        if self.right == Some(Right::Own) {
            return fs::remove_file(&file)
                .or_else(|error| if fs::exists(&file)? { Err(error) } else { Ok(()) });
        }
        fs::create_dir_all(folder)?;
        shelf::replace(&file, self.to_text().as_bytes())
    }
}

impl User {
    /// Notes these decisions, if the user has a profile. Nothing goes beyond [`Right::Own`], so that leaves no note.
    /// `header` must include the change.
    pub(super) async fn note_rights(
        &self,
        place: PlaceOfRight,
        grants: Vec<Grant>,
        header: &Header,
    ) -> Result<(), Error> {
        let Some(folder) = self.profile.get().map(|it| EndedRight::folder_in(it)) else { return Ok(()) };
        let failure = format!(
            "the change is made, but make it again, since it cannot be noted in {}",
            folder.display()
        );
        let at = Moment::of(header);
        let write = move || {
            grants
                .into_iter()
                .try_for_each(|(member, right)| EndedRight { place, member, right, at }.write(&folder))
        };
        let written = tokio::task::spawn_blocking(write).await.unwrap_or_else(|error| Err(error.into()));
        written.map_err(Error::io(failure))
    }
}
