//! Flow control that clients and servers share. Look here before you write a ban list, a token bucket or a window.

mod ban_list;
mod rate_limit;
mod window;

pub use ban_list::{Ban, BanList, LIAR_BAN};
pub use rate_limit::RateLimit;
pub use window::{Feedback, Window};
