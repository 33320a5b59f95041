//! The pages. Each reads what it needs through the library, and renders it with `maud`, which escapes every value.

mod cluster;
mod delete_folder;
mod deleted;
mod devices;
mod entrance;
mod file;
mod folder;
mod frame;
mod parts;
mod people;
mod projects;
mod snapshots;
mod window;

pub use cluster::cluster;
pub use delete_folder::delete_folder;
pub use deleted::deleted;
pub use devices::devices;
pub use entrance::{entrance, join, join_address};
pub use file::{certificate_name, file};
pub use folder::{author, folder, receipt};
pub use frame::{no_such_page, not_found, sign_in};
pub use parts::{count, image_type, name_of};
pub use people::{form_word, lower_right, people, people_after_a_slip};
pub use projects::projects;
pub use snapshots::snapshots;
