//! The pages. Each reads what it needs through the library, and renders it with `maud`, which escapes every value.

mod activity;
mod cluster;
mod deleted;
mod devices;
mod entrance;
mod file;
mod folder;
mod frame;
mod parts;
mod people;
mod private;
mod projects;
mod questions;
mod sharing;
mod snapshots;
mod visit;
mod window;

pub use activity::activity;
pub use cluster::cluster;
pub use deleted::deleted;
pub use devices::devices;
pub use entrance::{entrance, invite_again, join, join_address, signed_out_in_part};
pub use file::{certificate_name, file};
pub use folder::{author, folder};
pub use frame::{no_such_page, not_found, sign_in};
pub use parts::{count, folder_of, image_type, name_of, signers};
pub use people::{Slip, form_word, lower_right, people, people_after_a_slip};
pub use private::{accept_again, added_keys};
pub use projects::projects;
pub use questions::{before_a_delete, before_a_move, delete_folder, has_changed, rename, restore_folder};
pub use sharing::{new_link, sharing, sharing_after_a_slip};
pub use snapshots::snapshots;
pub use visit::LinkPage;
pub use window::path_of;
