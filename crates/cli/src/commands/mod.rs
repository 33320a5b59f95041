pub mod admin;
pub mod demo;
pub mod serve;
pub mod user;
