//! The listener, and what all connections share.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::{Listener, Runtime, Scope};
use conclave_session::{Canceller, Engine, Login, Pid, Session};
use conclave_transport::{Lobby, Secret};
use conclave_value::{SqlError, SqlState};
use ipnet::IpNet;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use crate::scram::Verifier;
use crate::throttle::{Gate, Throttle};
use crate::{Settings, Tls, connection};

/// How long to wait after `accept` has failed, as it does when no file descriptor is left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// A role's request counts as long once it has computed for this time.
const REQUEST_GRACE: Duration = Duration::from_millis(1);

/// How often a server that drains looks whether its clients have gone.
const DRAIN_POLL: Duration = Duration::from_millis(10);

/// How long statements that have been cancelled, and commits, are given to end.
const LAST_CALL: Duration = Duration::from_secs(2);

/// The same in a drain that has a grace. Every commit has its answer by then, even if it first waits for a row.
const PATIENT_LAST_CALL: Duration = Duration::from_secs(13);

/// The last eighth of the connections is divided equally among the roles and the administrator.
const RESERVE_DIVISOR: usize = 8;

/// Which clients may stay.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Welcome {
    #[default]
    All,
    /// The same as the next, but only for a while.
    Shed,
    InTransaction,
    Nobody,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Port {
    Common,
    Hub,
}

/// Says whether this instance is the hub now.
type HubTest = Arc<dyn Fn() -> bool + Send + Sync>;

pub struct Config {
    /// `host:port`.
    pub listen: String,
    /// The user who may do anything. All others are roles in the catalog.
    pub administrator: String,
    pub password: String,
    /// Gives the salts that no role has. It must be secret, and the same on all instances.
    pub salt_key: Secret,
    /// If given, clients must use TLS.
    pub tls: Option<Tls>,
    /// Connections from these begin with a header of the PROXY protocol.
    pub proxies: Vec<IpNet>,
    pub settings: Settings,
}

/// Serves clients until it is dropped.
pub struct Server {
    shared: Arc<Shared>,
    address: String,
    scope: Scope,
}

pub(crate) struct Shared {
    pub settings: Settings,
    pub administrator: String,
    pub proxies: Vec<IpNet>,
    secrets: Mutex<Arc<Secrets>>,
    /// In bytes: the administrator's, and those of all roles that are being parsed.
    pub large_messages: Arc<Semaphore>,
    pub parsing: Arc<Semaphore>,
    pub lobby: Lobby,
    /// For all who have yet to log in.
    pub strangers: Throttle,
    pub guesses: crate::guesses::Guesses,
    pub audit: crate::audit::Audit,
    gate: Gate,
    state: Mutex<State>,
    errors: Mutex<BTreeMap<Failure, u64>>,
}

pub(crate) struct Secrets {
    /// Of the administrator's password.
    pub verifier: Verifier,
    pub salt_key: Secret,
    pub tls: Option<Tls>,
}

/// The kinds of error that an operator tells apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Failure {
    /// 40001 and 40P01.
    Conflict,
    /// 57P03.
    Unavailable,
    /// 08007.
    Unknown,
    /// Class 53: no room on the disks or in memory.
    Resources,
    /// Class XX: damaged data, or a bug.
    Internal,
    /// A mistake of the client's, such as a broken constraint.
    Client,
}

impl Failure {
    pub const ALL: [Self; 6] = [
        Self::Conflict,
        Self::Unavailable,
        Self::Unknown,
        Self::Resources,
        Self::Internal,
        Self::Client,
    ];

    fn of(state: SqlState) -> Self {
        match state.as_str() {
            "40001" | "40P01" => Self::Conflict,
            "57P03" => Self::Unavailable,
            "08007" => Self::Unknown,
            code if code.starts_with("53") => Self::Resources,
            code if code.starts_with("XX") => Self::Internal,
            _ => Self::Client,
        }
    }
}

#[derive(Default)]
struct State {
    engine: Option<Engine>,
    welcome: Welcome,
    is_hub: Option<HubTest>,
    sessions: BTreeMap<CancelKey, (Arc<Notify>, Canceller)>,
    /// How many sessions each role, or the administrator, has, and the throttle that they share.
    shares: BTreeMap<Option<u32>, (usize, Arc<Throttle>)>,
}

/// What a client must quote to cancel a statement: PostgreSQL's process id and secret.
pub(crate) type CancelKey = (u32, u32);

impl Server {
    /// Starts without an engine.
    pub fn start(runtime: &Runtime, config: Config) -> io::Result<Self> {
        let Config { listen, administrator, password, salt_key, tls, proxies, settings } = config;
        let verifier = Verifier::new(&administrator, &password, &salt_key);
        assert!(settings.message_bytes_max <= settings.large_messages_bytes_max);
        let scope = runtime.scope();
        let runtime = scope.runtime().clone();
        let listener = runtime.listen(&listen)?;
        let address = listener.address().to_owned();
        let shared = Arc::new(Shared {
            lobby: Lobby::new(settings.logins_max),
            // A role's call can keep its place for seconds, and a login needs one for each of its steps.
            strangers: Throttle::new(&runtime, &Gate::new(&runtime), Duration::ZERO, &settings),
            gate: Gate::new(&runtime),
            large_messages: Arc::new(Semaphore::new(settings.large_messages_bytes_max)),
            parsing: Arc::new(Semaphore::new(settings.large_messages_bytes_max)),
            secrets: Mutex::new(Secrets { verifier, salt_key, tls }.into()),
            audit: Default::default(),
            guesses: Default::default(),
            state: Mutex::default(),
            errors: Mutex::default(),
            settings,
            administrator,
            proxies,
        });
        runtime.spawn(accept(runtime.clone(), listener, shared.clone(), Port::Common));
        Ok(Self { shared, address, scope })
    }

    /// Also listens at `address`, but takes logins there only while this instance is the hub. It is never closed, since
    /// the cancel requests of those who have come by it arrive there.
    pub fn listen_as_hub(&self, address: &str) -> io::Result<()> {
        let runtime = self.scope.runtime();
        let listener = runtime.listen(address)?;
        runtime.spawn(accept(runtime.clone(), listener, self.shared.clone(), Port::Hub));
        Ok(())
    }

    /// It is asked at each login at the hub's port. Those who are logged in stay so.
    pub fn set_hub_test(&self, is_hub: Option<HubTest>) {
        self.shared.state.lock().is_hub = is_hub;
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    /// Later logins get this password and certificate. Those who are logged in stay so.
    pub fn set_secrets(&self, password: &str, salt_key: Secret, tls: Option<Tls>) {
        let verifier = Verifier::new(&self.shared.administrator, password, &salt_key);
        *self.shared.secrets.lock() = Secrets { verifier, salt_key, tls }.into();
    }

    /// Gives all connections a new incarnation's engine, or takes an evicted one away.
    pub fn set_engine(&self, engine: Option<Engine>) {
        let mut state = self.shared.state.lock();
        state.engine = engine;
        state.sessions.values().for_each(|(signal, _)| signal.notify_one());
    }

    /// Sends clients to other instances, between their transactions, or lets them in again.
    pub fn set_shedding(&self, sheds: bool) {
        let mut state = self.shared.state.lock();
        let welcome = if sheds { Welcome::Shed } else { Welcome::All };
        if state.welcome <= Welcome::Shed && state.welcome != welcome {
            state.welcome = Welcome::All;
            state.narrow(welcome);
        }
    }

    /// Lets nobody else in, for good, and closes each connection as soon as it has no transaction
    /// open. Those that still have one after `grace` lose it. Returns how many clients are left,
    /// which is none unless a failure blocks them or they read nothing.
    pub async fn drain(&self, grace: Duration) -> usize {
        let runtime = self.scope.runtime();
        let last_call = if grace.is_zero() { LAST_CALL } else { PATIENT_LAST_CALL };
        for (welcome, limit) in [(Welcome::InTransaction, grace), (Welcome::Nobody, last_call)] {
            let deadline = runtime.now() + limit;
            self.shared.state.lock().narrow(welcome);
            while self.gauges().connections() > 0 && runtime.now() < deadline {
                runtime.sleep(DRAIN_POLL).await;
            }
        }
        self.gauges().connections()
    }

    pub fn gauges(&self) -> Gauges {
        Gauges(self.shared.clone())
    }
}

/// A view of a [`Server`], for monitoring. Cheap to clone.
#[derive(Clone)]
pub struct Gauges(Arc<Shared>);

impl Gauges {
    /// Whether it has an engine.
    pub fn takes_work(&self) -> bool {
        self.0.state.lock().engine.is_some()
    }

    pub fn is_hub(&self) -> bool {
        self.0.is_hub()
    }

    pub fn is_shedding(&self) -> bool {
        self.0.state.lock().welcome == Welcome::Shed
    }

    /// How many clients are logged in.
    pub fn connections(&self) -> usize {
        self.0.state.lock().sessions.len()
    }

    pub fn connections_max(&self) -> usize {
        self.0.settings.connections_max
    }

    /// How many statements have failed in this way since the server started.
    pub fn errors(&self, failure: Failure) -> u64 {
        self.0.errors.lock().get(&failure).copied().unwrap_or_default()
    }
}

async fn accept(runtime: Runtime, listener: Listener, shared: Arc<Shared>, port: Port) {
    loop {
        match listener.accept().await {
            Ok((stream, peer)) => runtime.spawn(connection::serve(
                runtime.clone(),
                Registration::new(shared.clone(), port),
                stream,
                peer,
            )),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                shared.lobby.dismiss_one();
                runtime.sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

impl State {
    fn narrow(&mut self, welcome: Welcome) {
        self.welcome = self.welcome.max(welcome);
        for (signal, canceller) in self.sessions.values() {
            signal.notify_one();
            if welcome == Welcome::Nobody {
                canceller.dismiss();
            }
        }
    }
}

impl Shared {
    pub fn secrets(&self) -> Arc<Secrets> {
        self.secrets.lock().clone()
    }

    pub fn standing(&self) -> (Option<Engine>, Welcome) {
        let state = self.state.lock();
        (state.engine.clone(), state.welcome)
    }

    #[cold]
    pub fn count_error(&self, error: &SqlError) {
        *self.errors.lock().entry(Failure::of(error.state)).or_default() += 1;
    }

    pub fn is_hub(&self) -> bool {
        let is_hub = self.state.lock().is_hub.clone();
        is_hub.is_some_and(|it| it())
    }

    /// A load balancer may have sent the request to another instance than its session.
    pub async fn cancel(&self, key: CancelKey) {
        let canceller =
            self.state.lock().sessions.get(&key).map(|(_, canceller)| canceller.clone());
        if let Some(canceller) = canceller {
            canceller.cancel();
        } else if let Some(engine) = self.standing().0 {
            engine.pass_on_cancel(Pid(key.0.cast_signed()), key.1).await;
        }
    }
}

/// One connection's entry in the server's lists, for as long as it lasts.
pub(crate) struct Registration {
    pub shared: Arc<Shared>,
    pub port: Port,
    /// Says that the engine or the welcome has changed, or that the session has been terminated.
    /// Each connection has its own, so that no transaction touches anything that others write.
    pub signal: Arc<Notify>,
    /// Once a role has been admitted, its identifier and its throttle.
    pub role: Option<(u32, Arc<Throttle>)>,
    /// Once admitted.
    session: Option<CancelKey>,
}

impl Registration {
    fn new(shared: Arc<Shared>, port: Port) -> Self {
        Self { shared, port, signal: Arc::default(), role: None, session: None }
    }

    /// Turns a login into a session. The administrator has no `login`.
    pub fn admit(
        &mut self,
        runtime: &Runtime,
        user: &str,
        login: Option<&Login>,
        session: &mut Session,
    ) -> Result<CancelKey, SqlError> {
        let mut state = self.shared.state.lock();
        let free = self.shared.settings.connections_max - state.sessions.len();
        let role = login.map(|login| login.oid);
        let held = state.shares.get(&role).map_or(0, |(held, _)| *held);
        let reserve = self.shared.settings.connections_max / RESERVE_DIVISOR;
        let part = reserve / (state.engine.as_ref().map_or(0, Engine::role_count) + 1);
        let has_its_share = held >= part.max(1) && (held >= free || free <= reserve);
        if free == 0 || (has_its_share && role.is_some()) {
            return Err(SqlError::new(
                SqlState::TOO_MANY_CONNECTIONS,
                "sorry, too many clients already",
            ));
        }
        if login.and_then(|it| it.connection_limit).is_some_and(|limit| held >= limit as usize) {
            let message = format!("too many connections for role \"{user}\"");
            return Err(SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message));
        }
        let pid = session.list_in(state.engine.as_ref().ok_or_else(crate::login::not_serving)?);
        let key = (pid.0.cast_unsigned(), runtime.random() as u32);
        session.canceller().set_secret(key.1);
        session.canceller().tell(self.signal.clone());
        state.sessions.insert(key, (self.signal.clone(), session.canceller().clone()));
        let (gate, settings) = (&self.shared.gate, &self.shared.settings);
        let first = || (0, Arc::new(Throttle::new(runtime, gate, REQUEST_GRACE, settings)));
        let (held, throttle) = state.shares.entry(role).or_insert_with(first);
        *held += 1;
        self.role = role.map(|role| (role, throttle.clone()));
        self.session = Some(key);
        Ok(key)
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let Some(key) = self.session.take() else { return };
        let role = self.role.as_ref().map(|(role, _)| *role);
        let mut state = self.shared.state.lock();
        state.sessions.remove(&key);
        let (held, throttle) = state.shares.remove(&role).expect("a session is counted");
        if held > 1 {
            state.shares.insert(role, (held - 1, throttle));
        }
    }
}

#[cfg(test)]
mod tests {
    use conclave_simulator::simulate;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// Computing takes no time in the simulator, so the places are taken by hand.
    #[test]
    fn logins_that_are_held_back_wait_for_no_roles_long_call() {
        simulate(0..1, async |world| {
            let config = Config {
                listen: "node1:5432".into(),
                administrator: "root".into(),
                password: "secret".into(),
                salt_key: [7; 32],
                tls: None,
                proxies: Vec::new(),
                settings: Settings::default(),
            };
            let cluster = conclave_transaction::testing::start(
                &world,
                1,
                conclave_transaction::Settings::small(),
                async |_, _| (),
            );
            let runtime = cluster.await.next_life(1).await.runtime;
            let server = Server::start(&runtime, config).unwrap();
            let _long_calls = server.shared.gate.fill().await;
            server.shared.strangers.charge(Duration::from_secs(1));

            let mut stream = world.runtime().connect(&server.address).await.unwrap();
            let asks_for_tls = [0, 0, 0, 8, 4, 210, 22, 47];
            stream.write_all(&asks_for_tls).await.unwrap();
            let answer = world.within(Duration::from_secs(1), stream.read_u8()).await;
            assert_eq!(answer.unwrap(), b'N');
        });
    }
}
