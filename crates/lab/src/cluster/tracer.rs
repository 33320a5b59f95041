//! Writes a primary's [trace](crate::formats::trace). It sees only the machine's inputs and actions, and so does not
//! depend on how a server runs its machines.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use keel_machine::{Action, Event, Input, Instant, Job, JobOutput, Machine, Now, Part, Payer, Peer, Ticket};
use keel_proof::{Entry, Height, Phase, RingId};
use keel_server::Wrap;
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember, Vote};

use crate::clock::unix_us;
use crate::formats::trace::{BlockAt, Line, Round, Step};

/// The writing thread polls for lines this often. It is never woken, since that would cost the machine a system call.
const PAUSE: Duration = Duration::from_millis(50);

struct Traced {
    machine: Box<dyn Machine>,
    lines: Sender<Line>,
    /// When each unanswered sync was asked for.
    syncs: VecDeque<(Ticket, i64)>,
    /// When the last signature but one, and the last, were asked for.
    signatures: [i64; 2],
    /// The jobs that have come back since the last poll: the ring, and when the job was asked for.
    computed: Vec<(u64, i64)>,
    has_new_proposal: bool,
}

/// Wraps the consensus part in a tracer, outside any wrapper that `inner` adds.
pub(super) fn wrap(file: File, inner: Option<Wrap>) -> Wrap {
    let (lines, unwritten) = mpsc::channel();
    thread::spawn(move || keep_writing(file, &unwritten).expect("the trace can be written"));
    Box::new(move |part, context, recovered, mut machine| {
        if let Some(inner) = &inner {
            machine = inner(part, context, recovered, machine);
        }
        if part != Part::Consensus {
            return machine;
        }
        let (syncs, signatures, computed, has_new_proposal) = Default::default();
        let traced = Traced { machine, lines: lines.clone(), syncs, signatures, computed, has_new_proposal };
        let site = context.directory.servers[&context.me].site.0.into();
        traced.note(unix_us(), Step::Started { server: context.me.0, site });
        Box::new(traced)
    })
}

fn keep_writing(file: File, lines: &Receiver<Line>) -> anyhow::Result<()> {
    let mut file = BufWriter::new(file);
    loop {
        // The newline comes first, to end any line that a killed server left torn.
        for line in lines.try_iter() {
            file.write_all(b"\n")?;
            serde_json::to_writer(&mut file, &line)?;
        }
        file.flush()?;
        thread::sleep(PAUSE);
    }
}

impl Machine for Traced {
    fn handle(&mut self, now: Now, mut input: Input, out: &mut Vec<Action>) {
        let (began, earlier) = (unix_us(), out.len());
        self.note_input(began, &mut input);
        let unsynced_at = matches!(input, Input::Signed(_)).then_some(self.signatures[0]);
        self.machine.handle(now, input, out);
        self.note_actions(began, unsynced_at, &mut out[earlier..]);
    }

    fn poll(&mut self, now: Now, out: &mut Vec<Action>) {
        let (began, earlier) = (unix_us(), out.len());
        self.machine.poll(now, out);
        if std::mem::take(&mut self.has_new_proposal) {
            self.note(unix_us(), Step::Polled);
        }
        self.note_actions(began, None, &mut out[earlier..]);
        self.computed.clear();
    }

    fn has_room_for(&mut self, now: Instant, payer: Payer, message: &Message) -> bool {
        self.machine.has_room_for(now, payer, message)
    }

    fn deadline(&self) -> Option<Instant> {
        self.machine.deadline()
    }
}

impl Traced {
    fn note(&self, at: i64, step: Step) {
        let _ = self.lines.send(Line(at, step));
    }

    fn note_input(&mut self, at: i64, input: &mut Input) {
        match input {
            Input::Message(
                _,
                Message::Consensus(
                    ToConsensus::Submit { update, .. }
                    | ToConsensus::Member { message: ToMember::Forward { update, .. }, .. },
                ),
            ) => self.note(at, Step::Submitted(request(&update.entry))),
            Input::Message(
                Peer::Server(from),
                Message::Consensus(ToConsensus::Member { ring, message, .. }),
            ) => {
                let (block, round) = match message {
                    ToMember::Propose { full_block, .. } => {
                        (block_at(*ring, full_block.block.header.height), Round::Propose)
                    }
                    ToMember::Vote(vote) => subject(*ring, vote),
                    _ => return,
                };
                self.has_new_proposal |= round == Round::Propose;
                self.note(at, Step::Heard { block, round, from: from.0 });
            }
            Input::Synced(synced) => {
                while let Some((_, asked)) = self.syncs.pop_front_if(|(ticket, _)| ticket <= synced) {
                    self.note(at, Step::Synced { asked });
                }
            }
            Input::Computed(output) => {
                let (ring, asked);
                (ring, asked, *output) =
                    output.take::<(u64, i64, JobOutput)>().expect("every job is labelled");
                self.computed.push((ring, asked));
                self.note(at, Step::Computed { ring, asked });
            }
            _ => {}
        }
    }

    fn note_actions(&mut self, began: i64, unsynced_at: Option<i64>, actions: &mut [Action]) {
        let at = unix_us();
        for action in actions {
            match action {
                Action::Broadcast(_, Message::Consensus(ToConsensus::Member { ring, message, .. })) => {
                    match message {
                        ToMember::Propose { full_block, .. } => {
                            let job = self.computed.iter().position(|(of, _)| *of == ring.0);
                            let began = job.map_or(began, |job| self.computed.remove(job).1);
                            let block = block_at(*ring, full_block.block.header.height);
                            let requests = full_block.block.batch.entries.iter().map(request).collect();
                            self.note(at, Step::Proposed { block, began, requests });
                        }
                        ToMember::Vote(vote) => {
                            let (block, round) = subject(*ring, vote);
                            self.note(at, Step::Voted { block, round, unsynced_at });
                        }
                        _ => {}
                    }
                }
                Action::Tell(Part::Reads, Event::Certified { snapshot, .. }) => {
                    self.note(
                        at,
                        Step::Certified(block_at(snapshot.ring(), snapshot.certificate.header.height)),
                    );
                }
                Action::Sync(ticket) => self.syncs.push_back((*ticket, at)),
                Action::Sign(..) => self.signatures = [self.signatures[1], at],
                Action::Compute(job) => {
                    let inner = job.clone();
                    *job = Job::new(inner.ring, move || (inner.ring.0, at, inner.run()));
                }
                _ => {}
            }
        }
    }
}

fn block_at(ring: RingId, height: Height) -> BlockAt {
    BlockAt { ring: ring.0, height: height.0 }
}

fn subject(ring: RingId, vote: &Vote) -> (BlockAt, Round) {
    let round = if vote.phase == Phase::Commit { Round::Commit } else { Round::Prepare };
    (block_at(ring, vote.vote_target.position.height), round)
}

fn request(entry: &Entry) -> u64 {
    u64::from_be_bytes(*entry.signed.request.id().0.0.first_chunk().expect("a hash has eight bytes"))
}
