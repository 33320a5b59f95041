//! Flow control that clients and servers share. Look here before you write a ban list or a token bucket.

mod ban_list;
mod rate_limit;

pub use ban_list::{Ban, BanList, LIAR_BAN};
pub use rate_limit::RateLimit;
