//! Keel's web site. It is a Keel client: it verifies everything that it shows, and signs with its users' keys. So
//! it must run on a machine that those users trust.
//!
//! A request passes through these in turn:
//!
//! - `site` listens, and has the table of routes.
//! - `guard` authenticates the user, and limits what a browser may do with the answer.
//! - `pages` renders HTML, `content` moves a file's bytes, and `folders` and `forms` make the other changes.
//!
//! [`keel_admin::monitor`] watches the cluster for the cluster's page. The browser gets one style sheet and one script, from
//! `assets/`, which are served as they were written.

mod account;
mod content;
mod credentials;
mod document;
mod failure;
mod folders;
mod forms;
mod guard;
mod links;
mod pages;
mod retention;
mod site;

pub use keel_http::{Options, Tls};
pub use site::Site;
