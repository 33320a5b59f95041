//! Flow control that clients and servers share. Look here before you write a ban list, a token bucket or a window.

mod ban_list;
mod rate_limit;
mod window;

pub use ban_list::{Ban, BanList, LIAR_BAN};
pub use rate_limit::RateLimit;
pub use window::{Feedback, Window};
pub(crate) mod fair_queue;
pub(crate) mod hedges;
pub(crate) mod peer_health;
pub(crate) mod windowed_max;
