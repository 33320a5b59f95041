//! The machines that a site's key has invited. A sign-out withdraws those invitations, since a thief may hold one.

use std::path::PathBuf;
use std::{fs, io};

use axum::http::StatusCode;
use keel::Keel;
use keel::raw::Profile;
use keel_proof::PublicKey;
use keel_proof::device::{INVITATION_LIFETIME, MOST_LIVE};
use keel_proof::limits::REQUEST_LIFETIME;

use crate::failure::{Failure, Result};

/// Ends the name of a ticket's file once the catalog has spent it. The file stays, since a recovery may undo that.
const WITHDRAWN: &str = ".withdrawn";

/// A folder of the key's profile, with an empty file for each ticket.
pub struct Invitations(PathBuf);

impl Invitations {
    pub fn of(profile: &Profile) -> Self {
        Self(profile.folder().join("invited"))
    }

    /// ⚠ Call it before the invitation leaves the site.
    pub fn note(&self, ticket: PublicKey) -> Result<()> {
        // A sign-out spends each, and she has only 256 for all time.
        if self.tickets("").map_err(cannot_keep)?.len() >= MOST_LIVE {
            let why = "you have pasted too many codes in the last hour; try again later";
            return Err(Failure::new(StatusCode::TOO_MANY_REQUESTS, why));
        }
        let write = || {
            fs::create_dir_all(&self.0)?;
            fs::File::create(self.0.join(ticket.to_string()))?.sync_all()?;
            fs::File::open(&self.0)?.sync_all()
        };
        write().map_err(cannot_keep)
    }

    /// One that fails holds up no other, and is tried again by the next call.
    pub async fn withdraw(&self, keel: &Keel) -> Result<()> {
        self.withdraw_those("", keel).await
    }

    /// For after a recovery. Invitations that no sign-out has withdrawn stay.
    pub async fn withdraw_again(&self, keel: &Keel) -> Result<()> {
        self.withdraw_those(WITHDRAWN, keel).await
    }

    async fn withdraw_those(&self, ending: &str, keel: &Keel) -> Result<()> {
        let mut result = Ok(());
        for ticket in self.tickets(ending).map_err(cannot_keep)? {
            let note = |ending| self.0.join(format!("{ticket}{ending}"));
            match keel.past_losses().withdraw_invitation(ticket).await {
                Ok(()) => {
                    let noted = fs::rename(note(ending), note(WITHDRAWN));
                    _ = noted.and_then(|()| fs::File::open(&self.0)?.sync_all());
                }
                Err(error) if error.may_pass() => return Err(error.into()),
                Err(error) => result = Err(error.into()),
            }
        }
        result
    }

    /// The tickets that the catalog may still take, and whose files end so. It forgets those that have expired.
    fn tickets(&self, ending: &str) -> io::Result<Vec<PublicKey>> {
        let mut tickets = Vec::new();
        if !self.0.try_exists()? {
            return Ok(tickets);
        }
        for note in fs::read_dir(&self.0)? {
            let note = note?;
            // Another sign-out may have renamed it.
            let Ok(metadata) = note.metadata() else { continue };
            // The catalog's clock may be behind.
            if metadata.modified()?.elapsed().is_ok_and(|age| age > INVITATION_LIFETIME + REQUEST_LIFETIME) {
                _ = fs::remove_file(note.path());
            } else {
                tickets.extend(
                    note.file_name()
                        .to_str()
                        .and_then(|name| name.strip_suffix(ending)?.parse::<PublicKey>().ok()),
                );
            }
        }
        Ok(tickets)
    }
}

fn cannot_keep(error: io::Error) -> Failure {
    Failure::new(
        StatusCode::INTERNAL_SERVER_ERROR,
        format!("the site cannot keep track of your invitations: {error}"),
    )
}
