//! Flow control that clients and servers share. Look here before you write a ban list, a token bucket or a window.
//!
//! Three windows elsewhere do not use [`Window`], because each follows another signal by another rule:
//!
//! - `keel-chunks`, between members, follows the delay of small messages on the same path, so that votes never queue
//!   behind chunks.
//! - A leader's, in `keel-consensus`, is computed from the time that blocks take and the members' deadline.
//! - A client's updates keep to the rate that f+1 members name.

mod ban_list;
pub(crate) mod fair_queue;
pub(crate) mod group_fair_queue;
pub(crate) mod hedges;
pub(crate) mod peer_health;
mod rate;
mod rate_limit;
pub(crate) mod uplink;
mod window;

pub use ban_list::{Ban, BanList, LIAR_BAN};
pub use rate::Rate;
pub use rate_limit::RateLimit;
pub use window::{Feedback, Window};
