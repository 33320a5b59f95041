//! Moving a file's bytes to its ring and back, in bounded memory whatever its size.

mod download;
mod draft;
mod growth;
mod indexes;
mod join;
mod runs;
mod sparse;
mod survival;
mod survivors;
mod upload;

pub use draft::Draft;
pub(super) use indexes::Indexes;
pub use survivors::Survivors;
pub use upload::Staged;
