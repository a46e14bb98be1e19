//! What docs/security.md promises, tried on real processes.

#![expect(clippy::disallowed_methods, reason = "real processes are paced and timed in real time")]

use std::collections::VecDeque;
use std::fs;
use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::os::unix::fs::PermissionsExt;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Barrier, Mutex};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use conclave_instance::Directory;
use conclave_runtime::Runtime;
use conclave_testbed::{Options, Process, Testbed};
use conclave_transport::{Credentials, Error, Purpose, Refusal, Tls};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::peer::*;
use crate::start_cluster;

const PROGRAM: &str = env!("CARGO_BIN_EXE_conclave");

fn small() -> Options {
    Options { instances: 2, disks: 3, ..Options::default() }
}

/// Every way into the first instance and the first disk, but for SQL.
pub fn doors(cluster: &Testbed) -> [(String, Purpose); 5] {
    let config = &cluster.deployment().config;
    let (instance, disk) = (&config.instances[0], &config.disks[0]);
    [
        (&instance.mesh, Purpose::Mesh),
        (&instance.heartbeat, Purpose::Heartbeat),
        (&instance.admin, Purpose::Admin),
        (&disk.address, Purpose::DiskControl),
        (&disk.address, Purpose::DiskData),
    ]
    .map(|(address, purpose)| (address.to_string(), purpose))
}

pub fn knock(
    credentials: &Credentials,
    (address, purpose): &(String, Purpose),
) -> Result<(), Error> {
    let connect = async |runtime| {
        conclave_transport::connect(&runtime, credentials, address, *purpose).await.map(drop)
    };
    Runtime::run(1, connect).unwrap()
}

pub fn log_in_as_bank(cluster: &Testbed, instance: u16) -> Peer {
    let mut bank = connect(cluster, instance);
    assert!(bank.start("bank", &variable(cluster, "PGDATABASE"), "secret").has("ready I"));
    bank
}

pub fn succeed(peer: &mut Peer, sql: &str) {
    let answer = peer.query(sql);
    assert!(!answer.is_error() && answer.has("ready I"), "{answer}");
}

/// Reading, heartbeats, fences and joining all need one of these connections.
#[test]
fn no_door_opens_without_the_clusters_credentials() {
    for tls in [false, true] {
        let cluster = start_cluster(tls);
        let (id, secrets) = (cluster.deployment().config.id, cluster.directory().join("secrets"));
        let mut guess = Credentials::new(id, [0; 32]);
        if tls {
            let [authority, certificate, key] =
                ["authority.pem", "peer.pem", "peer.key"].map(|it| fs::read(secrets.join(it)));
            let stolen = Tls::from_pem(&authority.unwrap(), &certificate.unwrap(), &key.unwrap());
            guess = guess.with_tls(stolen.unwrap());
        }
        for door in doors(&cluster) {
            let refused = knock(&guess, &door);
            assert!(matches!(refused, Err(Error::Refused(Refusal::WrongSecret))), "{door:?}");
            knock(&cluster.deployment().credentials, &door).unwrap();
        }
        let files = fs::read_dir(&secrets).unwrap().map(|entry| entry.unwrap().path());
        for path in files.chain([secrets.clone(), cluster.disk_path(1)]) {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
        }
    }
}

#[test]
fn an_operator_can_supply_the_certificates() {
    let cluster = Testbed::new(PROGRAM, Options { tls: true, ..small() });
    let secrets = cluster.directory().join("secrets");
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    authority.distinguished_name.push(DnType::CommonName, "The operator");
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    fs::write(secrets.join("authority.pem"), authority.pem()).unwrap();
    fs::remove_file(secrets.join("authority.key")).unwrap();
    for (file, name) in [("peer", Tls::PEER_NAME), ("server", &cluster.sql_address(1).host)] {
        let key = KeyPair::generate().unwrap();
        let leaf = CertificateParams::new([name.into()]).unwrap().signed_by(&key, &authority);
        fs::write(secrets.join(format!("{file}.pem")), leaf.unwrap().pem()).unwrap();
        fs::write(secrets.join(format!("{file}.key")), key.serialize_pem()).unwrap();
    }
    cluster.disks().into_iter().for_each(|disk| cluster.launch(disk));
    cluster.succeed(["format"]);
    cluster.instances().into_iter().for_each(|instance| cluster.launch(instance));
    cluster.await_all_serving();

    let gets_in = |mode: &str| {
        let mut psql = cluster.client("psql", 1);
        psql.env("PGSSLMODE", mode).env("PGSSLROOTCERT", secrets.join("authority.pem"));
        psql.args(["-Xc", "select 1"]).output().unwrap().status.success()
    };
    assert!(gets_in("verify-full") && !gets_in("disable"));
    // These are the right secret and the certificates that were replaced.
    for door in doors(&cluster) {
        assert!(knock(&cluster.deployment().credentials, &door).is_err(), "{door:?}");
    }
}

#[test]
fn a_certificate_that_has_expired_keeps_no_member_out_until_it_is_replaced() {
    let cluster = Testbed::new(PROGRAM, Options { tls: true, ..small() });
    let (directory, secrets) =
        (Directory::new(cluster.directory()), cluster.directory().join("secrets"));
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    authority.distinguished_name.push(DnType::CommonName, "The operator");
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    fs::write(secrets.join("authority.pem"), authority.pem()).unwrap();
    let key = KeyPair::generate().unwrap();
    fs::write(secrets.join("peer.key"), key.serialize_pem()).unwrap();
    let certify_until = |year| {
        let mut leaf = CertificateParams::new([Tls::PEER_NAME.into()]).unwrap();
        leaf.not_after = rcgen::date_time_ymd(year, 1, 1);
        fs::write(secrets.join("peer.pem"), leaf.signed_by(&key, &authority).unwrap().pem())
            .unwrap();
        directory.load().unwrap().credentials
    };
    let expired = certify_until(2001);
    cluster.launch(Process::Disk(1));
    let door = &doors(&cluster)[3];
    knock(&expired, door).unwrap();
    let renewed = certify_until(3001);
    cluster.await_until("the old one is refused", || knock(&expired, door).err());
    knock(&renewed, door).unwrap();
}

#[test]
fn a_certificate_that_the_others_would_refuse_is_not_taken_up() {
    let [ours, theirs] = [(); 2].map(|()| Testbed::new(PROGRAM, Options { tls: true, ..small() }));
    let file = |of: &Testbed, name| of.directory().join(format!("secrets/{name}"));
    for (cluster, name) in [(&theirs, "peer"), (&ours, "server")] {
        for kind in ["pem", "key"] {
            fs::copy(file(cluster, format!("{name}.{kind}")), file(&ours, format!("peer.{kind}")))
                .unwrap();
        }
        let error = Directory::new(ours.directory()).load().err().expect("it is refused");
        assert!(error.to_string().contains("would refuse"), "{error}");
    }
}

#[test]
fn the_administrators_password_is_normalized_as_clients_do() {
    let (cluster, password) = (start_cluster(false), "a\u{308}\u{a0}new one");
    assert!(cluster.run(["secrets", "password", "--stdin"], password.as_bytes()).status.success());
    let has_noticed = |it| cluster.log(it).contains("took up new secrets");
    cluster.await_until("it is taken up", || {
        cluster.instances().into_iter().all(has_noticed).then_some(())
    });
    let mut psql = cluster.client("psql", 1);
    assert!(
        psql.env("PGPASSWORD", password).args(["-Xc", "select"]).output().unwrap().status.success()
    );
    cluster.succeed(["bench", "--accounts=100", "--steps=load"]);
}

/// libpq judges a password before it normalizes it, and by the tables of Unicode 3.2.
#[test]
fn passwords_with_rare_characters_let_libpq_in() {
    let cluster = start_cluster(false);
    let gets_in = |user: &str, password: &str| {
        let mut psql = cluster.client("psql", 1);
        psql.env("PGPASSWORD", password).args(["-U", user, "-Xc", "select"]);
        psql.output().unwrap().status.success()
    };
    let passwords = [
        "\u{ad}",
        "\u{1d2c}x",
        "\u{340}a",
        "\u{1f130}x",
        "\u{2135}x",
        "\u{fb1d}",
        "\u{5d0}\u{a0}\u{2800}\u{5d0}",
        "\u{5d0}\u{a0}\u{1885}\u{5d0}",
        "\u{5d0}\u{a0}1",
        "\u{200b}\u{2168}\u{ad}",
    ];
    let (mut administrator, mut refused) = (Peer::log_in(&cluster, 1), Vec::new());
    for (number, password) in passwords.into_iter().enumerate() {
        succeed(&mut administrator, &format!("CREATE USER u{number} PASSWORD '{password}'"));
        refused.extend((!gets_in(&format!("u{number}"), password)).then_some(password));
    }
    assert_eq!(refused, [""; 0]);
    let password = passwords[1];
    assert!(cluster.run(["secrets", "password", "--stdin"], password.as_bytes()).status.success());
    let has_noticed = |it| cluster.log(it).contains("took up new secrets");
    cluster.await_until("it is taken up", || {
        cluster.instances().into_iter().all(has_noticed).then_some(())
    });
    assert!(gets_in(&variable(&cluster, "PGUSER"), password));
    cluster.succeed(["bench", "--accounts=100", "--steps=load"]);
}

#[test]
fn every_secret_can_be_changed_while_the_cluster_serves() {
    let cluster = Testbed::start(PROGRAM, Options { tls: true, ..small() });
    let (directory, before) = (Directory::new(cluster.directory()), cluster.status());
    let left = before.certificates_expire_unix_ms.unwrap() - before.history[0].unix_ms;
    assert_eq!((left + 3_600_000) / 86_400_000, 2 * 365);
    let old = cluster.deployment();
    let opens_all =
        |credentials: &Credentials| doors(&cluster).iter().all(|it| knock(credentials, it).is_ok());

    assert!(!cluster.run(["secrets", "retire-key"], &[]).status.success());
    // A certificate counts in seconds, and a quick machine gets here within the one in which it was made.
    sleep(Duration::from_secs(1));
    for step in ["renew", "add-key"] {
        cluster.succeed(["secrets", step]);
        assert!(opens_all(&old.credentials) && opens_all(&directory.load().unwrap().credentials));
    }
    cluster.succeed(["secrets", "retire-key"]);
    assert!(cluster.run(["secrets", "password", "--stdin"], b"a new one\n").status.success());
    for door in doors(&cluster) {
        cluster.await_until("the old key is refused", || knock(&old.credentials, &door).err());
    }
    let gets_in = |password: &str| {
        let mut psql = cluster.client("psql", 1);
        psql.env("PGSSLMODE", "verify-full").env("PGSSLROOTCERT", directory.authority_path());
        psql.env("PGPASSWORD", password)
            .args(["-Xc", "select 1"])
            .output()
            .unwrap()
            .status
            .success()
    };
    cluster.await_until("the new password is taken", || gets_in("a new one").then_some(()));
    assert!(!gets_in(&old.password));
    let after = cluster.status();
    assert!(
        after.epoch == before.epoch
            && after.certificates_expire_unix_ms > before.certificates_expire_unix_ms
    );

    // A newcomer has only the new secrets, and a file that is spoilt takes none away.
    cluster.restart(Process::Instance(2));
    cluster.await_all_serving();
    let new = directory.load().unwrap();
    fs::write(cluster.directory().join("secrets/peer.key"), "spoilt").unwrap();
    let has_noticed = || cluster.log(Process::Instance(1)).contains("the earlier ones stay");
    cluster.await_until("it is noticed", || has_noticed().then_some(()));
    assert!(opens_all(&new.credentials));
}

#[test]
fn an_encrypted_backup_shows_no_row_and_needs_its_key() {
    let cluster = start_cluster(false);
    succeed(
        &mut Peer::log_in(&cluster, 1),
        "CREATE TABLE notes (text text); INSERT INTO notes VALUES ('a secret row')",
    );
    let [path, key, other] =
        ["backup", "key", "other"].map(|it| cluster.scratch_path(it).display().to_string());
    fs::write(&key, "01".repeat(32)).unwrap();
    fs::write(&other, "02".repeat(32)).unwrap();
    for _ in 0..2 {
        cluster.succeed(["backup", &path, "--key-file", &key]);
    }
    for file in fs::read_dir(&path).unwrap() {
        assert!(!fs::read(file.unwrap().path()).unwrap().windows(6).any(|it| it == b"secret"));
    }
    for command in ["backup", "backups", "verify-backup"] {
        let refusal = |more: &[&str]| {
            String::from_utf8(cluster.run([&[command, &path], more].concat(), &[]).stderr).unwrap()
        };
        assert!(refusal(&[]).contains("are encrypted"));
        assert!(refusal(&["--key-file", &other]).contains("not the key"));
    }
    let restored = Testbed::new(PROGRAM, small());
    restored.disks().into_iter().for_each(|disk| restored.launch(disk));
    restored.succeed(["restore", &path, "--number=1", "--key-file", &key]);
    restored.launch(Process::Instance(1));
    restored.await_serving(&[1]);
    let rows = restored.client("psql", 1).args(["-XAtc", "SELECT * FROM notes"]).output().unwrap();
    assert_eq!(rows.stdout, b"a secret row\n");
}

#[test]
fn a_bank_can_settle_and_touch_no_table() {
    let cluster = start_cluster(false);
    let mut administrator = Peer::log_in(&cluster, 1);
    let schema = include_str!("../../../../workload/schema.sql");
    let (before, after) = schema.rsplit_once("LANGUAGE plpgsql").unwrap();
    succeed(&mut administrator, &format!("{before} LANGUAGE plpgsql SECURITY DEFINER {after}"));
    succeed(
        &mut administrator,
        "insert into accounts values (1, 'a', 100), (2, 'b', 100);
         create user bank password 'secret';
         revoke execute on procedure settle from public;
         grant execute on procedure settle to bank",
    );
    for instance in [1, 2] {
        let mut bank = log_in_as_bank(&cluster, instance);
        succeed(&mut bank, &format!("call settle(1, {instance}, 1, 2, 10)"));
        assert!(bank.query("call post(1, 1, 9, 1000)").has("ERROR 42501"));
        for table in ["accounts", "transfers", "entries"] {
            for sql in [
                format!("select count(*) from {table}"),
                format!("with t as (select * from {table}) select * from t"),
                format!("do $$ begin perform count(*) from {table}; end $$"),
                format!("insert into {table} default values"),
                format!("delete from {table}"),
                format!("copy {table} to stdout"),
                format!("copy {table} from stdin"),
                format!("truncate {table}"),
                format!("create view leak as select * from {table}"),
            ] {
                let answer = bank.query(&sql);
                assert!(answer.has("ERROR 42501"), "{sql}: {answer}");
            }
        }
        assert!(bank.query("update accounts set balance = 0").has("ERROR 42501"));
    }
    assert!(administrator.query("select balance from accounts where id = 2").has("row '120'"));
}

/// Runs `attack` on that many threads beside `check`. The flag is set when that has ended or failed.
fn during(threads: usize, attack: impl Fn(usize, &AtomicBool) + Sync, check: impl FnOnce()) {
    let is_over = AtomicBool::new(false);
    scope(|scope| {
        let _end = scopeguard::guard((), |()| is_over.store(true, Relaxed));
        for thread in 0..threads {
            let (attack, is_over) = (&attack, &is_over);
            scope.spawn(move || attack(thread, is_over));
        }
        check();
    });
}

#[test]
fn a_flood_of_strangers_keeps_nobody_out_and_evicts_nobody() {
    /// For each address. More than any listener has places for.
    const SOCKETS: usize = 1200;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let cluster = start_cluster(false);
    let life = cluster.status().instances[0].incarnation;
    let mut addresses: Vec<_> = doors(&cluster)[..3].iter().map(|door| door.0.clone()).collect();
    addresses.extend(cluster.deployment().config.disks.iter().map(|it| it.address.to_string()));

    let full = AtomicUsize::new(0);
    let flood = |thread: usize, is_over: &AtomicBool| {
        let address = addresses[thread].to_socket_addrs().unwrap().next().unwrap();
        let mut held: VecDeque<_> =
            (0..SOCKETS).map(|_| TcpStream::connect(address).unwrap()).collect();
        full.fetch_add(1, Relaxed);
        while !is_over.load(Relaxed) {
            held.push_back(TcpStream::connect(address).unwrap());
            held.pop_front();
            sleep(Duration::from_millis(2));
        }
    };
    during(addresses.len(), flood, || {
        cluster.await_until("the flood is full", || {
            (full.load(Relaxed) == addresses.len()).then_some(())
        });
        for door in doors(&cluster) {
            knock(&cluster.deployment().credentials, &door).unwrap();
        }
        // A new life needs new connections of every kind.
        cluster.restart(Process::Instance(2));
        cluster.await_all_serving();
        succeed(&mut Peer::log_in(&cluster, 2), "create table t (k int); insert into t values (1)");
        assert!(Peer::log_in(&cluster, 1).query("select * from t").has("row '1'"));
    });
    assert_eq!(cluster.status().instances[0].incarnation, life);
}

pub fn peak_mebibytes(cluster: &Testbed, process: Process) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.pid(process).unwrap()));
    let status = status.unwrap();
    let mut after = status.split_whitespace().skip_while(|word| *word != "VmHWM:");
    after.nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

#[test]
fn huge_statements_starve_nobody_and_evict_nobody() {
    const ATTACKERS: usize = 24;
    let cluster = Testbed::start(PROGRAM, Options { threads: Some(2), ..small() });
    let life = cluster.status().instances[0].incarnation;
    let mut victim = Peer::log_in(&cluster, 1);
    succeed(&mut victim, "create user bank password 'secret'; create table t (k serial)");

    let huge = format!("select pg_sleep(0.5), 0 in ({}1)", "1,".repeat(500_000));
    let (answered, mut waits) = (AtomicUsize::new(0), Vec::new());
    let attack = |_, _: &AtomicBool| {
        assert!(log_in_as_bank(&cluster, 1).query(&huge).has("ready I"));
        answered.fetch_add(1, Relaxed);
    };
    during(ATTACKERS, attack, || {
        cluster.await_until("every attacker has its answer", || {
            let began = Instant::now();
            succeed(&mut victim, "insert into t default values");
            waits.push(began.elapsed());
            (answered.load(Relaxed) == ATTACKERS).then_some(())
        });
    });
    let (longest, peak) = (waits.iter().max(), peak_mebibytes(&cluster, Process::Instance(1)));
    eprintln!("{} commits, the longest in {longest:?}; {peak} MiB at the peak", waits.len());
    assert!(waits.len() > ATTACKERS && peak < 1024);
    assert_eq!(cluster.status().instances[0].incarnation, life);
}

#[test]
fn a_short_statement_cannot_keep_a_thread_or_fill_the_memory() {
    let cluster = Testbed::start(PROGRAM, Options { threads: Some(1), ..small() });
    let life = cluster.status().instances[0].incarnation;
    succeed(&mut Peer::log_in(&cluster, 1), "create user bank password 'secret'");
    let mut bank = log_in_as_bank(&cluster, 1);
    let wide = format!("select {}", ["repeat('x', 16000000)"; 100].join(","));
    assert!(bank.query(&wide).has("ERROR 53200"));
    assert!(Peer::log_in(&cluster, 1).query(&wide).has("ERROR 54000"));
    for (costly, joint) in [
        ("md5(repeat('x', 16000000))", ","),
        ("md5(repeat('x', 16000000)) = ''", " or "),
        ("repeat('a', 8000) like '%' || repeat('a', 4000) || 'b'", ","),
    ] {
        let answer = bank.query(&format!("select {}", [costly; 100].join(joint)));
        assert!(answer.has("ERROR 54000"), "{costly}: {answer}");
    }
    let rows = "select max(md5(repeat('x', 4000000 + g))) from generate_series(1, 100) g";
    succeed(&mut bank, rows);
    assert!(bank.query(&format!("set statement_timeout = 20; {rows}")).has("ERROR 57014"));
    assert!(peak_mebibytes(&cluster, Process::Instance(1)) < 1024);
    assert_eq!(cluster.status().instances[0].incarnation, life);
}

impl Peer {
    /// Whatever comes of it. A connection that has been closed is not tried again at once.
    fn attempt(&mut self, messages: &[Vec<u8>]) {
        if self.exchange(messages).has("closed") {
            sleep(Duration::from_millis(50));
        }
    }
}

/// How many commits a bystander gets through in two seconds, and how long the slowest takes.
fn commits_beside(victim: &mut Peer) -> (usize, Duration) {
    let (began, mut waits) = (Instant::now(), Vec::new());
    while began.elapsed() < Duration::from_secs(2) {
        let sent = Instant::now();
        succeed(victim, "insert into t default values");
        waits.push(sent.elapsed());
    }
    (waits.len(), waits.into_iter().max().unwrap())
}

/// Each of many connections of one role does `attack` over and over. Returns how much the
/// instance's memory grew, in MiB.
fn withstand(what: &str, attack: impl Fn(&mut Peer, usize, usize) + Sync) -> u64 {
    const ATTACKERS: usize = 200;
    let cluster = Testbed::start(PROGRAM, Options { threads: Some(2), ..small() });
    let life = cluster.status().instances[0].incarnation;
    let mut victim = Peer::log_in(&cluster, 1);
    succeed(&mut victim, "create user bank password 'secret'; create table t (k int)");
    let (before, ready) =
        (peak_mebibytes(&cluster, Process::Instance(1)), Barrier::new(ATTACKERS + 1));
    let peers: Vec<_> = (0..ATTACKERS).map(|_| Mutex::new(log_in_as_bank(&cluster, 1))).collect();
    let attacker = |thread: usize, is_over: &AtomicBool| {
        let mut peer = peers[thread].lock().unwrap();
        ready.wait();
        for round in (0..).take_while(|_| !is_over.load(Relaxed)) {
            attack(&mut peer, thread, round);
        }
    };
    let mut growth = 0;
    during(ATTACKERS, attacker, || {
        ready.wait();
        sleep(Duration::from_secs(3));
        let (commits, longest) = commits_beside(&mut victim);
        // The kernel only estimates a peak, so it can fall a little.
        growth = peak_mebibytes(&cluster, Process::Instance(1)).saturating_sub(before);
        eprintln!("{what}: {commits} commits, the longest in {longest:?}; {growth} MiB more");
        assert!(commits >= 20, "{what} starved another client");
        assert_eq!(cluster.status().instances[0].incarnation, life);
        cluster.kill(Process::Instance(1));
    });
    growth
}

#[test]
fn a_role_with_many_connections_cannot_take_the_threads() {
    let costly = "select max(md5(repeat('x', 8000000 + g))) from generate_series(1, 1000) g";
    for sql in [costly, "do $$ begin loop end loop; end $$"] {
        assert!(withstand(sql, |peer, _, _| peer.attempt(&[query(sql)])) < 512);
    }
}

#[test]
fn a_role_cannot_take_the_threads_with_calls_that_never_pause() {
    let sql = "select array_position(string_to_array(repeat('a,', 100000), ',')::char[], 'b'::char(10000000))";
    assert!(withstand("long calls", |peer, _, _| peer.attempt(&[query(sql)])) < 512);
}

/// Both roles keep the hub's queue full. A dear call costs it over ten times as much as a cheap one.
#[test]
fn a_roles_dear_calls_get_no_more_than_its_share_of_the_hubs_time() {
    const CONNECTIONS: usize = 64;
    let options = Options { instances: 1, threads: Some(1), ..small() };
    let cluster = Testbed::start(PROGRAM, options);
    succeed(
        &mut Peer::log_in(&cluster, 1),
        "create user bank password 'secret'; create table t (k int primary key, v text);
         insert into t select generate_series(0, 999); grant all on t to bank",
    );
    let answered = [0; 2].map(AtomicUsize::new);
    let call = |thread: usize, is_over: &AtomicBool| {
        let (mut peer, bytes, calls) = match thread % 2 {
            0 => (Peer::log_in(&cluster, 1), "1", 32),
            _ => (log_in_as_bank(&cluster, 1), "400000", 1),
        };
        let update = format!("update t set v = md5(repeat('x', $1)) where k = {thread}");
        peer.exchange(&[parse("s", &update, &[]), sync()]);
        let call = [bind("", "s", &[Some(bytes.as_bytes())], false), execute("", 0), sync()];
        while !is_over.load(Relaxed) {
            peer.send(&call.concat().repeat(calls));
            let settled = (0..calls).filter(|_| !peer.until(b'Z', &[]).is_error()).count();
            answered[thread % 2].fetch_add(settled, Relaxed);
        }
    };
    during(CONNECTIONS, call, || {
        let counts_at = |dear| {
            let counts = || answered.each_ref().map(|it| it.load(Relaxed));
            cluster.await_until("calls are answered", || Some(counts()).filter(|it| it[1] >= dear))
        };
        let before = counts_at(300);
        let after = counts_at(before[1] + 1000);
        let [cheap, dear] = [0, 1].map(|role| after[role] - before[role]);
        assert!(cheap > 3 * dear, "{cheap} cheap calls beside {dear} dear ones");
    });
}

fn open_large_portal(peer: &mut Peer, round: usize) {
    let portal = bind(&format!("p{round}"), "", &[Some(&[b'x'; 100_000])], false);
    peer.attempt(&[query("begin")]);
    peer.attempt(&[parse("", "select $1::text", &[]), portal, sync()]);
}

/// A role is held to half of the threads. That is no limit if they all share one processor.
#[test]
#[should_panic(expected = "the crowd has slowed another client")]
fn known_issue_a_crowd_leaves_others_their_half_of_a_starved_machine() {
    const CROWD: usize = 200;
    let cluster = Testbed::start(PROGRAM, Options { threads: Some(2), ..small() });
    let mut other = Peer::log_in(&cluster, 1);
    succeed(&mut other, "create user bank password 'secret'");
    let peers = Vec::from_iter((0..CROWD).map(|_| Mutex::new(log_in_as_bank(&cluster, 1))));
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let allowed = status.lines().find_map(|it| it.strip_prefix("Cpus_allowed_list:")).unwrap();
    let processor = allowed.trim().split([',', '-']).next().unwrap();
    let pid = cluster.pid(Process::Instance(1)).unwrap().to_string();
    let pinned = std::process::Command::new("taskset").args(["-apc", processor, &pid]).output();
    assert!(pinned.unwrap().status.success());
    let mut answers = || {
        let began = Instant::now();
        let ask = || succeed(&mut other, "select 1");
        std::iter::repeat_with(ask).take_while(|_| began.elapsed().as_secs() < 3).count()
    };
    let alone = answers();
    let crowd = |thread: usize, is_over: &AtomicBool| {
        let mut peer = peers[thread].lock().unwrap();
        for round in (0..).take_while(|_| !is_over.load(Relaxed)) {
            open_large_portal(&mut peer, round);
        }
    };
    during(CROWD, crowd, || {
        sleep(Duration::from_secs(1));
        let beside = answers();
        assert!(2 * beside >= alone, "the crowd has slowed another client: {beside} of {alone}");
    });
}

#[test]
fn a_role_with_many_connections_cannot_take_the_memory() {
    let list = "1,".repeat(7000);
    let prepare = |peer: &mut Peer, thread, round| {
        let sql = format!("select {thread} in ({list}{round})");
        peer.attempt(&[parse(&format!("s{round}"), &sql, &[]), sync()]);
    };
    assert!(withstand("prepared statements", prepare) < 512);

    assert!(withstand("portals", |peer, _, round| open_large_portal(peer, round)) < 512);

    let variables = "do $$ declare a text = repeat('x', 9000000); b text = a || 'x'; begin perform pg_sleep(60); end $$";
    assert!(withstand("variables", |peer, _, _| peer.attempt(&[query(variables)])) < 512);

    let unread = |peer: &mut Peer, _, round| match round {
        0 => peer.send(&query("select repeat('x', 16000000)")),
        _ => sleep(Duration::from_millis(50)),
    };
    assert!(withstand("unread results", unread) < 768);
}

#[test]
fn a_flood_of_logins_starves_nobody() {
    let cluster = Testbed::start(PROGRAM, Options { threads: Some(2), ..small() });
    let mut victim = Peer::log_in(&cluster, 1);
    succeed(&mut victim, "create user bank password 'secret'; create table t (k int)");
    let address = cluster.sql_address(1).to_string();
    let startup = untagged(b"\0\x03\0\0user\0bank\0\0");
    let flood = |_, is_over: &AtomicBool| {
        while !is_over.load(Relaxed) {
            let mut stream = TcpStream::connect(&address).unwrap();
            stream.write_all(&startup).unwrap();
            _ = stream.read(&mut [0; 64]);
            // Closing with a reset leaves no port waiting.
            rustix::net::sockopt::set_socket_linger(&stream, Some(Duration::ZERO)).unwrap();
        }
    };
    during(64, flood, || {
        let (commits, longest) = commits_beside(&mut victim);
        eprintln!("{commits} commits, the longest in {longest:?}");
        assert!(commits >= 20);
        succeed(&mut log_in_as_bank(&cluster, 1), "select 1");
    });
}

#[test]
fn audit_lines_name_the_command_and_its_objects_but_no_value() {
    let cluster = start_cluster(false);
    let mut administrator = Peer::log_in(&cluster, 1);
    let told = [
        ("CREATE USER bank PASSWORD 'hunter2'", "created role bank by CREATE ROLE LOGIN PASSWORD"),
        ("ALTER ROLE bank PASSWORD 'hunter2'", "changed role bank by ALTER ROLE PASSWORD"),
        ("ALTER ROLE bank SUPERUSER", "changed role bank by ALTER ROLE SUPERUSER"),
        ("ALTER ROLE bank SET app.key = hunter2", "by ALTER ROLE bank SET app.key"),
        (
            "CREATE FUNCTION f() RETURNS text LANGUAGE sql SECURITY DEFINER AS $$SELECT 'hunter2'$$",
            "function f by CREATE FUNCTION SECURITY DEFINER",
        ),
        ("ALTER FUNCTION f SECURITY INVOKER", "function f by ALTER FUNCTION SECURITY INVOKER"),
        ("CREATE TABLE t (n int PRIMARY KEY)", "created table t by CREATE TABLE"),
        ("GRANT SELECT, UPDATE ON t TO bank", "table t by GRANT SELECT, UPDATE TO bank"),
        (
            "ALTER TABLE t ADD note text DEFAULT 'hunter2', ALTER n SET DEFAULT 1",
            "changed table t by ALTER TABLE ADD COLUMN note, ALTER n SET DEFAULT",
        ),
        ("DO 'BEGIN CREATE INDEX i ON t (note); END'", "changed table t by CREATE INDEX i"),
        (
            "CREATE TABLE large AS SELECT i, 'hunter2' AS s FROM generate_series(1, 300000) i",
            "created table large by CREATE TABLE AS",
        ),
        ("CREATE INDEX j ON large (i)", "changed table large by CREATE INDEX j"),
        (
            "BEGIN; SAVEPOINT s; TRUNCATE t; ROLLBACK TO s; DROP INDEX i; COMMIT",
            "changed table t by DROP INDEX i",
        ),
        (
            "CREATE ROLE staff NOINHERIT PASSWORD 'hunter2' VALID UNTIL '2099-01-01' ADMIN bank",
            "role bank by CREATE ROLE NOLOGIN NOINHERIT PASSWORD VALID UNTIL GRANT staff TO bank WITH ADMIN OPTION",
        ),
        (
            "REVOKE ADMIN OPTION FOR staff FROM bank",
            "role bank by REVOKE ROLE ADMIN OPTION FOR staff FROM bank",
        ),
        ("REVOKE staff FROM bank", "role bank by REVOKE ROLE staff FROM bank"),
        ("GRANT staff TO bank", "role bank by GRANT ROLE staff TO bank"),
        (
            "GRANT DELETE, SELECT (n, note) ON t TO staff",
            "table t by GRANT DELETE, SELECT (n, note) TO staff",
        ),
        (
            "REVOKE TEMP ON DATABASE conclave FROM PUBLIC",
            "the database by REVOKE TEMPORARY FROM public",
        ),
        ("CREATE SCHEMA s AUTHORIZATION staff", "schema s by CREATE SCHEMA AUTHORIZATION staff"),
        (
            "ALTER DEFAULT PRIVILEGES FOR ROLE staff IN SCHEMA s GRANT SELECT ON TABLES TO bank",
            "by ALTER DEFAULT PRIVILEGES FOR ROLE staff IN SCHEMA s GRANT SELECT ON TABLES TO bank",
        ),
        ("ALTER DATABASE conclave OWNER TO staff", "the database by ALTER DATABASE OWNER TO staff"),
        ("REASSIGN OWNED BY staff TO bank", "schema s by REASSIGN OWNED BY staff TO bank"),
        ("DROP OWNED BY bank CASCADE", "dropped schema s by DROP OWNED BY bank CASCADE"),
    ];
    for (sql, _) in told {
        let answer = administrator.query(sql);
        assert!(!answer.is_error(), "{sql}: {answer}");
    }
    administrator.query("CREATE TABLE the_end ()");
    let log = cluster.await_until("all is logged", || {
        Some(cluster.log(Process::Instance(1))).filter(|log| log.contains("the_end"))
    });
    for (field, (_, line)) in
        ["intent=", "change="].iter().flat_map(|it| told.map(|line| (it, line)))
    {
        let is_it = |it: &str| it.contains(field) && it.contains(&format!("{line}\""));
        assert!(log.lines().any(is_it), "{field}{line} in {log}");
    }
    assert!(!log.contains("hunter2") && !log.contains("TRUNCATE"), "{log}");
}
