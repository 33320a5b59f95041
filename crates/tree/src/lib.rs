//! Holds certified state and serves it.

use keel_machine::{Action, Context, Input, Instant, Machine, Now, Recovered};

pub struct Holder;

impl Holder {
    pub fn new(_context: Context, _recovered: &Recovered, _now: Now) -> Self {
        Self
    }
}

impl Machine for Holder {
    fn handle(&mut self, _now: Now, _input: Input, _out: &mut Vec<Action>) {}

    fn poll(&mut self, _now: Now, _out: &mut Vec<Action>) {}

    fn deadline(&self) -> Option<Instant> {
        None
    }
}
