//! The limits on slow and greedy clients, in simulated time. The protocol itself is compared with
//! PostgreSQL's by the compatibility tests.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use conclave_routing::Router;
use conclave_runtime::{Runtime, Stream};
use conclave_simulator::{World, simulate};
use conclave_transaction::testing;
use conclave_wire::{Config, Server, Settings};
use ring::{digest, hmac, pbkdf2};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const ADDRESS: &str = "node1:5433";
const STALL: Duration = Duration::from_secs(5);

/// Returns also a runtime for clients.
async fn start(world: &World) -> (Server, Runtime) {
    start_with(world, 1000, conclave_session::Settings::default().client_memory_bytes).await
}

async fn start_with(
    world: &World,
    batch_bytes_max: usize,
    client_memory_bytes: usize,
) -> (Server, Runtime) {
    start_for(world, 2, batch_bytes_max, client_memory_bytes).await
}

async fn start_for(
    world: &World,
    connections_max: usize,
    batch_bytes_max: usize,
    client_memory_bytes: usize,
) -> (Server, Runtime) {
    let change = |settings: &mut Settings| {
        (settings.connections_max, settings.batch_bytes_max) = (connections_max, batch_bytes_max);
    };
    start_changed(world, client_memory_bytes, change).await
}

async fn start_changed(
    world: &World,
    client_memory_bytes: usize,
    change: impl FnOnce(&mut Settings),
) -> (Server, Runtime) {
    let open = move |runtime, database| async move {
        let settings = conclave_session::Settings { client_memory_bytes, ..Default::default() };
        conclave_session::start(runtime, Router::small(&database), settings)
    };
    let life = testing::start(world, 1, conclave_transaction::Settings::small(), open)
        .await
        .next_life(1)
        .await;
    let mut settings = Settings {
        logins_max: 3,
        login_timeout: STALL,
        stall_timeout: STALL,
        farewell: STALL,
        message_bytes_max: 4000,
        large_messages_bytes_max: 4000,
        ..Settings::default()
    };
    change(&mut settings);
    let config = Config {
        listen: ADDRESS.into(),
        administrator: "root".into(),
        password: "secret".into(),
        salt_key: [7; 32],
        tls: None,
        proxies: Vec::new(),
        settings,
    };
    let server = Server::start(&life.runtime, config).unwrap();
    server.set_engine(Some(life.layers));
    (server, world.process("clients").boot())
}

fn message(tag: &[u8], body: &[u8]) -> Vec<u8> {
    [tag, &(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

fn query_of_length(length: usize) -> Vec<u8> {
    message(b"Q", format!("{:length$}\0", "select 1").as_bytes())
}

/// Listens for a message with that tag. Fails with the SQLSTATE of an error, or "closed".
async fn expect(stream: &mut Stream, wanted: u8) -> Result<Vec<u8>, String> {
    loop {
        let tag = stream.read_u8().await.map_err(|_| "closed")?;
        let mut body = vec![0; stream.read_u32().await.unwrap() as usize - 4];
        stream.read_exact(&mut body).await.unwrap();
        match tag {
            b'E' => {
                return Err(String::from_utf8_lossy(&body).split_once("\0C").unwrap().1[..5].into());
            }
            _ if tag == wanted => return Ok(body),
            _ => {}
        }
    }
}

async fn ask(stream: &mut Stream, request: &[u8], wanted: u8) -> Result<Vec<u8>, String> {
    stream.write_all(request).await.unwrap();
    expect(stream, wanted).await
}

async fn log_in(runtime: &Runtime) -> Result<Stream, String> {
    log_in_as(runtime, "root").await
}

async fn log_in_as(runtime: &Runtime, user: &str) -> Result<Stream, String> {
    give_password(greet_as(runtime, user).await?).await
}

async fn greet_as(runtime: &Runtime, user: &str) -> Result<Stream, String> {
    let mut stream = runtime.connect(ADDRESS).await.unwrap();
    let startup = format!("\0\x03\0\0user\0{user}\0database\0conclave\0\0");
    ask(&mut stream, &message(b"", startup.as_bytes()), b'R').await.map(|_| stream)
}

async fn give_password(mut stream: Stream) -> Result<Stream, String> {
    let challenge =
        ask(&mut stream, &message(b"p", b"SCRAM-SHA-256\0\0\0\0\x09n,,n=,r=x"), b'R').await?;
    let proof = prove(str::from_utf8(&challenge[4..]).unwrap());
    ask(&mut stream, &message(b"p", proof.as_bytes()), b'Z').await.map(|_| stream)
}

/// A driver would draw its nonce from outside the simulator, and no run could be replayed.
fn prove(challenge: &str) -> String {
    let sign = |key: &[u8], text: &str| {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), text.as_bytes())
    };
    let fields: Vec<&str> = challenge.split(',').map(|field| &field[2..]).collect();
    let (salt, mut salted) = (BASE64.decode(fields[1]).unwrap(), [0; 32]);
    pbkdf2::derive(
        pbkdf2::PBKDF2_HMAC_SHA256,
        fields[2].parse().unwrap(),
        &salt,
        b"secret",
        &mut salted,
    );
    let (key, answer) = (sign(&salted, "Client Key"), format!("c=biws,r={}", fields[0]));
    let signature = sign(
        digest::digest(&digest::SHA256, key.as_ref()).as_ref(),
        &format!("n=,r=x,{challenge},{answer}"),
    );
    let proof: Vec<u8> = key.as_ref().iter().zip(signature.as_ref()).map(|(a, b)| a ^ b).collect();
    format!("{answer},p={}", BASE64.encode(proof))
}

#[test]
fn idlers_cannot_keep_others_from_logging_in() {
    simulate(0..3, async |world| {
        let (server, runtime) = start(&world).await;
        let mut idlers = Vec::new();
        for _ in 0..10 {
            idlers.push(runtime.connect(ADDRESS).await.unwrap());
        }
        let began = runtime.now();
        let _admitted = (log_in(&runtime).await.unwrap(), log_in(&runtime).await.unwrap());
        assert_eq!(log_in(&runtime).await.err().unwrap(), "53300");
        assert!(server.gauges().connections() == 2 && runtime.now() - began < STALL);
        for idler in &mut idlers {
            assert_eq!(world.within(2 * STALL, expect(idler, b'Z')).await.unwrap_err(), "closed");
        }
    });
}

/// A session that waits for a lock reads on, to see whether its client has gone.
#[test]
fn a_role_pays_for_what_is_read_ahead_while_it_waits() {
    simulate(0..1, async |world| {
        let (server, runtime) = start_with(&world, 128 << 10, 512 << 10).await;
        let mut holder = log_in(&runtime).await.unwrap();
        let lock = message(b"Q", b"select pg_advisory_lock(1)\0");
        for request in [&message(b"Q", b"create user bank password 'secret'\0"), &lock] {
            ask(&mut holder, request, b'Z').await.unwrap();
        }
        let mut bank = log_in_as(&runtime, "bank").await.unwrap();
        let requests = [lock, query_of_length(1000).repeat(900)].concat();
        _ = runtime.timeout(STALL, bank.write_all(&requests)).await;
        world.sleep(STALL).await;
        assert_eq!(server.gauges().connections(), 1);
    });
}

#[test]
fn one_role_cannot_take_every_connection() {
    simulate(0..3, async |world| {
        let (_server, runtime) = start(&world).await;
        let roles = b"create user greedy password 'secret'; create user other password 'secret'\0";
        ask(&mut log_in(&runtime).await.unwrap(), &message(b"Q", roles), b'Z').await.unwrap();
        for _ in 0..2 {
            runtime.sleep(STALL).await;
            let _held = log_in_as(&runtime, "greedy").await.unwrap();
            assert_eq!(log_in_as(&runtime, "greedy").await.err().unwrap(), "53300");
            log_in_as(&runtime, "other").await.unwrap();
        }
    });
}

#[test]
fn many_roles_together_leave_the_others_their_connections() {
    simulate(0..1, async |world| {
        let (_server, runtime) = start_for(&world, 88, 1000, 384 << 20).await;
        let mut held = vec![log_in(&runtime).await.unwrap()];
        let users = Vec::from_iter((0..10).map(|n| format!("u{n}")));
        for user in &users {
            let create = format!("create user {user} password 'secret'\0");
            ask(&mut held[0], &message(b"Q", create.as_bytes()), b'Z').await.unwrap();
        }
        for user in &users {
            held.push(log_in_as(&runtime, user).await.expect(user));
            while let Ok(stream) = log_in_as(&runtime, user).await {
                held.push(stream);
            }
            assert!(user != "u0" || held.len() == 45, "one role has {}", held.len() - 1);
        }
        log_in(&runtime).await.unwrap();
    });
}

#[test]
fn a_role_keeps_to_its_connection_limit() {
    simulate(0..3, async |world| {
        let (_server, runtime) = start(&world).await;
        let role = b"create user bank password 'secret' connection limit 0\0";
        ask(&mut log_in(&runtime).await.unwrap(), &message(b"Q", role), b'Z').await.unwrap();
        runtime.sleep(STALL).await;
        assert_eq!(log_in_as(&runtime, "bank").await.err().unwrap(), "53300");
        let change = b"alter role bank connection limit 1\0";
        ask(&mut log_in(&runtime).await.unwrap(), &message(b"Q", change), b'Z').await.unwrap();
        runtime.sleep(STALL).await;
        log_in_as(&runtime, "bank").await.unwrap();
    });
}

#[test]
fn a_stalled_large_message_delays_only_large_ones_and_not_for_ever() {
    simulate(0..3, async |world| {
        let (_server, runtime) = start(&world).await;
        let (mut stalled, mut other) =
            (log_in(&runtime).await.unwrap(), log_in(&runtime).await.unwrap());
        let began = runtime.now();
        stalled.write_all(&query_of_length(3000)[..100]).await.unwrap();
        runtime.sleep(STALL / 2).await;
        ask(&mut other, &query_of_length(10), b'Z').await.unwrap();
        assert!(runtime.now() - began < STALL);
        for _ in 0..3 {
            ask(&mut other, &query_of_length(3000), b'Z').await.unwrap();
            assert!(runtime.now() - began >= STALL);
        }
        assert_eq!(expect(&mut stalled, b'Z').await.unwrap_err(), "08006");
        assert_eq!(
            ask(&mut other, &query_of_length(5000)[..100], b'Z').await.unwrap_err(),
            "08P01"
        );
    });
}

#[test]
fn a_client_that_stops_reading_or_copying_is_closed() {
    simulate(0..3, async |world| {
        let (server, runtime) = start(&world).await;
        let (mut deaf, mut mute) =
            (log_in(&runtime).await.unwrap(), log_in(&runtime).await.unwrap());
        let endless =
            message(b"Q", b"select repeat('x', 10000) from generate_series(1, 1000000000)\0");
        deaf.write_all(&endless).await.unwrap();
        ask(&mut mute, &message(b"Q", b"create table t (a int); copy t from stdin\0"), b'G')
            .await
            .unwrap();
        runtime.sleep(3 * STALL).await;
        assert_eq!(server.gauges().connections(), 0);
    });
}

#[test]
fn guesses_are_slowed_even_if_they_are_made_at_once() {
    simulate(0..3, async |world| {
        let (_server, runtime) = start(&world).await;
        let began = runtime.now();
        let guess = async || {
            for _ in 0..8 {
                assert_eq!(log_in_as(&runtime, "bank").await.err().unwrap(), "28P01");
            }
        };
        tokio::join!(guess(), guess());
        let guessed = runtime.now();
        assert!(guessed - began >= Duration::from_secs(10));
        log_in(&runtime).await.unwrap();
        assert!(runtime.now() - guessed < Duration::from_millis(100));
    });
}

#[test]
fn a_roles_large_message_delays_nobody_elses() {
    simulate(0..1, |world| async move {
        let (_server, runtime) = start(&world).await;
        let mut administrator = log_in(&runtime).await.unwrap();
        let users = b"create user bank password 'secret'; create user other password 'secret'\0";
        ask(&mut administrator, &message(b"Q", users), b'Z').await.unwrap();
        drop(administrator);
        world.sleep(STALL / 10).await;
        let mut bank = log_in_as(&runtime, "bank").await.unwrap();
        let sleep = message(b"Q", format!("{:3000}\0", "select pg_sleep(1e6)").as_bytes());
        // It first stalls within the message, and then within its statement.
        for part in [&sleep[..2000], &sleep[2000..]] {
            bank.write_all(part).await.unwrap();
            for user in ["root", "other"] {
                world.sleep(STALL / 10).await;
                let (mut client, query) =
                    (log_in_as(&runtime, user).await.unwrap(), query_of_length(3000));
                world.within(STALL / 10, ask(&mut client, &query, b'D')).await.unwrap();
            }
        }
    });
}

#[test]
fn a_role_does_not_take_the_whole_budget_for_parsing() {
    parse_beside_the_texts_of(["bank", "bank"]);
}

#[test]
fn two_roles_do_not_take_the_whole_budget_for_parsing() {
    parse_beside_the_texts_of(["bank", "branch"]);
}

/// Those texts take many turns on the threads to be planned, and each turn comes late.
fn parse_beside_the_texts_of(roles: [&'static str; 2]) {
    const LARGEST: usize = 80_000;
    simulate(0..1, move |world| async move {
        let change = |settings: &mut Settings| {
            (settings.batch_bytes_max, settings.message_bytes_max) = (1000, LARGEST);
            settings.large_messages_bytes_max = 2 * LARGEST;
        };
        let memory = conclave_session::Settings::default().client_memory_bytes;
        let (_server, runtime) = start_changed(&world, memory, change).await;
        let create = format!(
            "create user bank password 'secret'; create user other password 'secret'; \
             create user branch password 'secret'; \
             create view wide as select array[{}1] as a; grant select on wide to bank, branch\0",
            "1,".repeat(8_000)
        );
        let mut administrator = log_in(&runtime).await.unwrap();
        ask(&mut administrator, &message(b"Q", create.as_bytes()), b'Z').await.unwrap();
        let mut other = log_in_as(&runtime, "other").await.unwrap();
        let mut hogs = Vec::new();
        for role in roles {
            hogs.push(log_in_as(&runtime, role).await.unwrap());
        }
        let lag = Duration::from_millis(10);
        world.process("node1").overload(lag);
        for (number, hog) in hogs.iter_mut().enumerate() {
            let texts = (0..240).map(|it| format!("select 1 as a{number}_{it} from wide;"));
            let text = format!("select 1; {}\0", String::from_iter(texts));
            hog.write_all(&message(b"Q", text.as_bytes())).await.unwrap();
        }
        world.sleep(5 * lag).await;
        let began = world.elapsed();
        ask(&mut other, &query_of_length(3000), b'D').await.unwrap();
        let answered = world.elapsed() - began;
        for hog in &mut hogs {
            expect(hog, b'D').await.unwrap();
        }
        assert!(2 * answered < world.elapsed() - began, "it waited for the other role's texts");
    });
}

#[test]
fn a_flood_from_a_clients_own_host_does_not_keep_it_out() {
    log_in_beside_a_flood(false);
}

/// Before its password a client has nothing to show that a stranger could not.
#[test]
#[should_panic(expected = "the flood has pushed it out")]
fn known_issue_a_flood_of_logins_from_a_clients_own_host_does_not_keep_it_out() {
    log_in_beside_a_flood(true);
}

fn log_in_beside_a_flood(goes_as_far: bool) {
    simulate(0..1, move |world| async move {
        let (_server, runtime) = start(&world).await;
        let startup = message(b"", b"\0\x03\0\0user\0root\0\0");
        let mut client = runtime.connect(ADDRESS).await.unwrap();
        ask(&mut client, &startup, b'R').await.unwrap();
        let mut flood = Vec::new();
        for _ in 0..10 {
            let mut stranger = runtime.connect(ADDRESS).await.unwrap();
            if goes_as_far {
                ask(&mut stranger, &startup, b'R').await.unwrap();
            }
            flood.push(stranger);
        }
        let closed = runtime.timeout(STALL / 2, expect(&mut client, b'R')).await;
        assert!(closed.is_err(), "the flood has pushed it out");
    });
}

/// Four callers want three places, and have sent the same bytes. The histories differ only in which will give the password.
#[test]
fn no_bounded_lobby_can_keep_a_client_among_strangers_who_send_the_same() {
    let refusals = (0..4).filter(|&client| {
        let is_refused = Arc::new(AtomicBool::new(false));
        let verdict = is_refused.clone();
        simulate(0..1, move |world| {
            let verdict = verdict.clone();
            async move {
                let (_server, runtime) = start(&world).await;
                let mut callers = Vec::new();
                for _ in 0..4 {
                    callers.push(greet_as(&runtime, "root").await.unwrap());
                }
                verdict.store(give_password(callers.swap_remove(client)).await.is_err(), Relaxed);
            }
        });
        is_refused.load(Relaxed)
    });
    assert_eq!(refusals.count(), 1, "just one of them has to go");
}
