//! Assembles and starts a server from its folder.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use keel_machine::admission::Admission;
use keel_machine::{BulkLast, Context, Event, Input, Machine, Now, Part, Recovered};
use keel_net::{Endpoint, Network, Wan};
use keel_proof::{Directory, Order, ProvenLayout, RingId, Role, Verifier};
use keel_store::{Completion, Store};
use tokio::runtime::{self, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};

use crate::balancing::Balancing;
use crate::checks::Checks;
use crate::clock::Clock;
use crate::driver::Driver;
use crate::governor::Governor;
use crate::intake::Intake;
use crate::levels::Levels;
use crate::memory::Shares;
use crate::monitor::Monitor;
use crate::old_clients::OldClients;
use crate::parts::Parts;
use crate::process::{
    Descriptors, HANDSHAKE_THREAD, raise_file_limit, refuse_huge_pages, report_panics,
    survive_file_size_limit,
};
use crate::propagation::Propagation;
use crate::signer::Signer;
use crate::workers::Workers;
use crate::world::{Observe, World};
use crate::{Config, Error, Folder, Metrics, main_loop};

pub type Wrap = Box<dyn Fn(Part, &Context, &Recovered, Box<dyn Machine>) -> Box<dyn Machine>>;

/// Hooks for the lab's tests. A server in service has none.
#[derive(Default)]
pub struct Hooks {
    /// Delays and cuts off links.
    pub wan: Option<Arc<dyn Wan>>,
    /// Wraps each machine, for example in an adversary.
    pub wrap: Option<Wrap>,
    /// Called for each notice, on the thread of the part that raised it.
    pub observe: Option<Observe>,
}

/// How long a stopping primary tries to hand over its rings. A ring that cannot change its leader in this time has
/// no quorum, and waiting would not help.
const STEP_DOWN: Duration = Duration::from_secs(5);

/// How long a stopping secondary waits for its children to find other parents. A primary waits longer anyway.
const FAREWELL: Duration = Duration::from_millis(400);

/// A running server. It never closes its files in an orderly way: a crash has to be safe anyway, so every stop is
/// treated as one.
pub struct Server {
    world: Arc<World>,
    fatal: mpsc::Receiver<Error>,
    runtime: Runtime,
}

impl Server {
    /// Returns once the server is listening. It may still have to catch up before it answers.
    pub fn start(folder: &Folder, hooks: Hooks) -> Result<Self, Error> {
        let (config, identity, directory) =
            (folder.config()?, folder.identity()?, Arc::new(folder.directory()?));
        let me = directory.servers.values().find(|server| server.identity == identity.public());
        let me = me.ok_or(Error::NotListed(identity.public()))?.clone();
        let build = keel_net::build_level();
        if directory.level() > build {
            return Err(Error::Behind { cluster: directory.level(), build });
        }
        let kept = folder.kept_orders()?;
        let mut memory = config.memory(me.role);
        fit_the_process(&memory);
        let descriptors = Descriptors(usize::try_from(raise_file_limit()).unwrap_or(usize::MAX));
        memory.buffers.handshakes = descriptors.pool(memory.buffers.handshakes);
        let (stop, fatal) = mpsc::channel();
        report_panics(stop.clone());

        let runtime = handshake_runtime()?;
        let entered = runtime.enter();
        survive_file_size_limit();

        let endpoint = Endpoint::server(directory.cluster, &identity, &me);
        let network = Arc::new(
            Network::new(endpoint, Arc::clone(&directory), hooks.wan.clone()).with_buffers(memory.buffers),
        );
        network.limit_clients(memory.clients.min(descriptors.clients()), memory.replies);
        let sockets = network.take_sockets().map_err(Error::Thread)?;

        let verifier = Verifier::remembering(memory.checks()).at_level(build);
        let parts = Arc::new(Parts::new(parts(me.role), memory.queue, Arc::clone(sockets.bell())));
        let report = completions(Arc::clone(&parts), stop.clone());
        let (store, recovered) =
            Store::open(&folder.data(), me.identity, &config.store(me.role), &directory, &verifier, report)?;
        // Each record passed its checksum, so a record that does not decode is another version's, and not damage. If
        // it counted as damage, the servers of a cluster that were upgraded together would all drop their logs.
        if me.role == Role::Primary && !keel_consensus::can_read_log(&recovered.records) {
            return Err(Error::UnreadableLog(folder.data()));
        }
        // The server may have had another id then, so it starts over.
        if let Some(whole) = with_lost_rings(&directory, &recovered) {
            folder.keep(&whole.directory_file())?;
            drop((store, recovered, entered));
            drop((parts, sockets, network, runtime));
            return Self::start(folder, hooks);
        }
        // Such a ring's votes would not be replayed, and the next checkpoint would drop them while their key lives on.
        if let Some(ring) = keel_consensus::unknown_ring_in_log(&directory, &recovered) {
            return Err(Error::UnknownRing(ring));
        }
        let store = Arc::new(store);

        let listener =
            config.open_port(&me).map_err(cannot_listen(config.listen.as_ref().unwrap_or(&me.address)))?;
        let scrapes =
            config.metrics.as_ref().map(|at| keel_net::listen(at).map_err(cannot_listen(at))).transpose()?;
        let address = listener.to_string();
        drop(entered);

        let governor = Governor::start(memory.all, Arc::clone(&store))?;
        let metrics = Arc::new(Metrics::new(Arc::clone(&network), governor, scrapes.is_some()));
        let context = Context {
            me: me.id,
            identity,
            directory,
            verifier,
            disk: store.disk(),
            uplink: keel_machine::Uplink::new(network.tcp_feedback()),
            entropy: keel_net::entropy(),
            sign_time: config.sign_time(),
            sync_time: config.sync_time(),
        };
        let (monitor, replies) = tokio::sync::mpsc::unbounded_channel();
        if let Some(listener) = scrapes {
            runtime.spawn(
                Monitor::new(me.id, Arc::clone(&parts), Arc::clone(&metrics), replies)
                    .serve(listener, descriptors),
            );
        }
        let world = Arc::new(World {
            me: me.id,
            folder: folder.clone(),
            clock: Clock::start(),
            admission: Admission::new(Arc::clone(&context.directory)).into(),
            checks: Checks::new(context.verifier.clone(), config.helping_threads()),
            signer: Signer::new(config.sign_time(), context.verifier.clone(), Arc::clone(&parts))?,
            workers: Workers::new(Arc::clone(&parts)),
            parts,
            network: Arc::clone(&network),
            store,
            metrics,
            observe: hooks.observe,
            monitor,
            levels: Levels::new(build, stop.clone()),
            old_clients: OldClients::open(folder.old_clients(), std::time::SystemTime::now()),
            stepped_down: Arc::default(),
            balancing: Balancing::new(context.identity.clone(), me.site, Arc::clone(&context.directory)),
            propagation: Propagation::new(context.identity.clone(), me.site, Arc::clone(&context.directory)),
        });
        if me.role == Role::Primary {
            world.propagation.start()?;
        }
        let mut drivers = drivers(&world, &config, &context, &recovered, &kept, hooks.wrap.as_ref());
        main_loop::start(sockets, drivers.remove(0), stop)?;
        drivers.into_iter().try_for_each(start_thread)?;
        network.serve(listener, Arc::new(Intake(Arc::clone(&world))));
        network.make_known();
        tracing::info!(role = ?me.role, "{} is listening on {address}", me.name);
        if keel_net::congestion_control() != Some("bbr") {
            tracing::warn!(
                "TCP BBR is not in use, so saves will be slow on paths that lose packets; \
                 see \"Allow BBR\" in docs/run/set-up.md"
            );
        }
        Ok(Self { world, fatal, runtime })
    }

    pub fn metrics(&self) -> Arc<Metrics> {
        Arc::clone(&self.world.metrics)
    }

    /// From now on, SIGTERM makes the server hand over the rings that it leads, warn its children, and end the
    /// process.
    pub fn stop_on_sigterm(&self) {
        let (world, _entered) = (Arc::clone(&self.world), self.runtime.enter());
        let mut terminated = signal(SignalKind::terminate()).expect("SIGTERM can be caught");
        self.runtime.spawn(async move {
            terminated.recv().await;
            world.parts.tell(Part::Reads, Input::Event(Event::Stop));
            if world.parts.get(Part::Consensus).is_none() {
                sleep(FAREWELL).await;
                if timeout(STEP_DOWN, world.stepped_down.notified()).await.is_err() {
                    tracing::warn!("could not store the newest state of every ring in time");
                }
            } else {
                world.parts.tell(Part::Consensus, Input::Event(Event::Stop));
                if timeout(STEP_DOWN, world.stepped_down.notified()).await.is_err() {
                    tracing::warn!("could not hand over every ring; `keel status` says why");
                }
            }
            tracing::info!("stopped");
            std::process::exit(0);
        });
    }

    /// Blocks until the server cannot go on. The process must then exit.
    pub fn wait(self) -> Error {
        let error = self.fatal.recv().expect("the panic hook holds a sender");
        self.runtime.shutdown_background();
        error
    }
}

/// Sets the process's limits to suit these shares.
fn fit_the_process(memory: &Shares) {
    if !memory.huge_pages {
        refuse_huge_pages();
    }
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    if memory.huge_pages {
        crate::code_pages::make_huge();
    } else {
        crate::code_pages::make_small();
    }
    if memory.is_small() {
        crate::heap::become_frugal();
    }
}

fn cannot_listen(address: &str) -> impl FnOnce(std::io::Error) -> Error {
    move |error| Error::Listen { address: address.to_owned(), error }
}

/// The first runs on the loop. A primary's other two read content from the disk, and no vote may wait for that.
fn parts(role: Role) -> &'static [Part] {
    match role {
        Role::Primary => &[Part::Consensus, Part::Reads, Part::Chunks],
        Role::Secondary => &[Part::Reads],
    }
}

/// Rule W21: the directory with what only this server's copy of the catalog still proves, if that has a ring. The server may
/// have been given the file of a catalog that has lost the ring.
fn with_lost_rings(directory: &Directory, recovered: &Recovered) -> Option<Directory> {
    let catalog = recovered.snapshots.iter().find(|it| it.ring() == RingId::CATALOG)?;
    let ours =
        ProvenLayout::from_state(catalog.epoch_chain.clone(), &catalog.certificate, &catalog.state).ok()?;
    let (mut file, layouts) = (directory.directory_file(), directory.layouts());
    file.layouts.insert(layouts.iter().position(|it| it.as_of() > ours.as_of())?, ours.proof());
    let whole = file.open().ok()?.directory_file().open().ok()?;
    (whole.rings.len() > directory.rings.len()).then_some(whole)
}

fn machine(
    part: Part,
    config: &Config,
    context: Context,
    recovered: &Recovered,
    kept: &[Order],
    now: Now,
) -> Box<dyn Machine> {
    let memory = config.memory(context.directory.servers[&context.me].role);
    let uplink = context.uplink.clone();
    match part {
        Part::Consensus => Box::new(
            keel_consensus::Consensus::new(context, recovered, now)
                .keeping_final(memory.final_blocks)
                .keeping_orphans(memory.orphans)
                .keeping_requests(memory.requests())
                .storing_after(memory.unstored_updates as u64)
                .keeping_unstored(memory.late_updates()),
        ),
        Part::Reads => {
            let read_server = keel_reads::ReadServer::new(context, recovered, now).having_kept(kept.to_vec());
            let read_server = read_server.keeping(memory.blocks).storing_after(memory.unstored_updates);
            Box::new(BulkLast::new(uplink, read_server))
        }
        Part::Chunks => {
            let chunk_server = keel_chunks::ChunkServer::new(context, now, config.periods());
            Box::new(BulkLast::new(uplink, chunk_server.starting_from(&recovered.snapshots)))
        }
    }
}

fn drivers(
    world: &Arc<World>,
    config: &Config,
    context: &Context,
    recovered: &Recovered,
    kept: &[Order],
    wrap: Option<&Wrap>,
) -> Vec<Driver> {
    let driver = |part| {
        let context = Context { entropy: keel_net::entropy(), ..context.clone() };
        let mut machine = machine(part, config, context.clone(), recovered, kept, world.clock.now());
        if let Some(wrap) = wrap {
            machine = wrap(part, &context, recovered, machine);
        }
        Driver::new(part, machine, Arc::clone(world))
    };
    world.parts.iter().map(|inputs| inputs.part).map(driver).collect()
}

fn start_thread(driver: Driver) -> Result<(), Error> {
    let thread = thread::Builder::new().name(format!("{:?}", driver.part).to_lowercase());
    thread.spawn(move || driver.run_on_this_thread()).map(drop).map_err(Error::Thread)
}

fn completions(parts: Arc<Parts>, stop: mpsc::Sender<Error>) -> impl Fn(Completion) + Send + Sync {
    move |completion| match completion {
        Completion::Synced(part, ticket) => parts.tell(part, Input::Synced(ticket)),
        Completion::Checkpointed(part, ticket) => parts.tell(part, Input::Checkpointed(ticket)),
        Completion::Prefetched(part, ticket) => parts.tell(part, Input::Prefetched(ticket)),
        Completion::Failed(error) => drop(stop.send(error.into())),
    }
}

fn handshake_runtime() -> Result<Runtime, Error> {
    let mut builder = runtime::Builder::new_multi_thread();
    builder.worker_threads(1).thread_name(HANDSHAKE_THREAD).enable_all().build().map_err(Error::Thread)
}
