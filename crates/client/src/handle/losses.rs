//! Going on after a recovery or a restore has dropped what the user had seen.

use super::User;
use crate::core::Floor;
use crate::{Error, Recency};

impl User {
    /// This user, for the reads that only serve a save. Her saves go on though she has yet to accept a loss.
    pub fn past_losses(&self) -> Self {
        Self { session: self.session.past_losses(), start: None, ..self.clone() }
    }

    /// Asks the rings that hold this floor's keys whether they still have all that the user has seen of them, and gives up
    /// the floors that they prove to be lost. Returns those. Every other floor stays.
    pub async fn accept_loss(&self, floor: &Floor) -> Result<Vec<Floor>, Error> {
        let (mut key, mut accepted) = (floor.range.start.clone(), Vec::new());
        while key < floor.range.end {
            match self.watermarks(&key, Recency::Fresh).await {
                Ok(answer) => key = answer.certificate.header.range.end.clone(),
                Err(Error::Rewound { lost, .. }) => {
                    self.session.accept_loss(&lost);
                    accepted.extend(lost);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(accepted)
    }
}
