//! Moving a file's bytes to its ring and back, in bounded memory whatever its size.

mod download;
mod join;
mod upload;

pub use upload::Staged;
