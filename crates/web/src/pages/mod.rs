//! The pages. Each reads what it needs through the client, and renders it with `maud`, which escapes every value.

mod cluster;
mod deleted;
mod file;
mod folder;
mod frame;
mod parts;
mod people;
mod projects;

pub use cluster::cluster;
pub use deleted::deleted;
pub use file::{certificate_name, file};
pub use folder::{folder, receipt};
pub use frame::{not_found, sign_in};
pub use parts::{image_type, name_of};
pub use people::people;
pub use projects::projects;
