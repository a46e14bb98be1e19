//! Archives of real clusters under settlement load, in a directory and on a real server of S3.

#![allow(clippy::disallowed_methods, reason = "it relays the connections of real processes")]

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, OnceLock, RwLock, mpsc};
use std::thread;

use conclave_testbed::{Options, PATIENCE, Process, Testbed, claim_port};
use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_conclave");
const WEED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/tools/weed");
const BENCH: &str = "bench --quiet --accounts=2000 --connections=6";

/// It is killed when dropped.
struct Running(Child);

impl Running {
    fn start(command: &mut Command) -> Self {
        Self(command.stdout(Stdio::null()).spawn().expect("run `make test-tools`"))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        drop((self.0.kill(), self.0.wait()));
    }
}

/// Where the backups are kept, and what a command needs to get at them.
struct Place {
    path: String,
    environment: Vec<(&'static str, String)>,
    /// That of S3, with the address of its master.
    server: Option<(Running, String)>,
    scratch: tempfile::TempDir,
}

impl Place {
    fn directory() -> Self {
        let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
        let scratch = tempfile::Builder::new().permissions(private).tempdir().unwrap();
        let inside = |name| scratch.path().join(name).display().to_string();
        fs::write(inside("key"), "5a".repeat(32)).unwrap();
        let environment = vec![("CONCLAVE_BACKUP_KEY_FILE", inside("key"))];
        Self { path: inside("books"), environment, server: None, scratch }
    }

    fn bucket() -> Self {
        (0..5).find_map(|_| Self::try_bucket()).expect("the server of S3 does not start")
    }

    /// `None` if the server ends, or does not answer.
    fn try_bucket() -> Option<Self> {
        let mut place = Self::directory();
        let ports = [(); 8].map(|()| claim_port());
        let mut server = Command::new(WEED);
        server.args("server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none".split(' '));
        server.args(
            "-s3 -s3.port.iceberg=0 -s3.localSocket=s3.sock -filer.localSocket=filer.sock"
                .split(' '),
        );
        server
            .args("-volume.max=100 -master.volumeSizeLimitMB=64 -volume.minFreeSpace=0".split(' '));
        for (service, ports) in ["s3", "master", "volume", "filer"].iter().zip(ports.chunks(2)) {
            server.args([
                format!("-{service}.port={}", ports[0]),
                format!("-{service}.port.grpc={}", ports[1]),
            ]);
        }
        let credentials = [
            ("AWS_ACCESS_KEY_ID", "clerk".to_owned()),
            ("AWS_SECRET_ACCESS_KEY", "quill-and-ink".to_owned()),
        ];
        let server = Running::start(
            server
                .env_clear()
                .envs(credentials.clone())
                .current_dir(&place.scratch)
                .stderr(Stdio::null()),
        );
        place.server = Some((server, format!("127.0.0.1:{}.{}", ports[2], ports[3])));
        let waiter =
            Testbed::new(PROGRAM, Options { instances: 1, disks: 3, ..Options::default() });
        let listens = waiter.await_until("S3 listens", || {
            let has_ended = place.server.as_mut().unwrap().0.0.try_wait().unwrap().is_some();
            (has_ended || TcpStream::connect(("127.0.0.1", ports[0])).is_ok()).then_some(!has_ended)
        });
        listens.then_some(())?;
        place.try_shell("s3.bucket.create -name ledger")?;
        place.environment.extend(credentials);
        place.environment.push(("AWS_ENDPOINT_URL_S3", format!("http://127.0.0.1:{}", ports[0])));
        // It holds its first writes for so long that one may land after it was given up, and leave a lock behind.
        place.path = "s3://ledger/first".into();
        drop(place.run(&waiter, "backups --keep=1"));
        Some(Self { path: "s3://ledger/the books".into(), ..place })
    }

    /// Gives the server of S3 an order of its own kind.
    fn shell(&self, order: &str) -> String {
        self.try_shell(order).expect("the server of S3 answers")
    }

    fn try_shell(&self, order: &str) -> Option<String> {
        // By itself it would wait for a dead server for ever.
        let mut shell = Command::new("/usr/bin/timeout");
        shell.args(["--signal=KILL", &PATIENCE.as_secs().to_string(), WEED]);
        shell.args(["shell", "-master", &self.server.as_ref().unwrap().1]).env_clear();
        shell.current_dir(&self.scratch).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut shell = shell.spawn().unwrap();
        writeln!(shell.stdin.take().unwrap(), "{order}").unwrap();
        let output = shell.wait_with_output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    }

    fn command(&self, cluster: &Testbed, words: &str) -> Command {
        let mut command = cluster.command(words.split(' '));
        command.arg(&self.path).env_remove("AWS_SESSION_TOKEN").envs(self.environment.clone());
        command
    }

    fn run(&self, cluster: &Testbed, words: &str) -> Result<Value, String> {
        let output = self.command(cluster, words).arg("--json").output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        output.status.success().then(|| serde_json::from_slice(&output.stdout).unwrap()).ok_or(said)
    }

    #[track_caller]
    fn assert_refused(&self, cluster: &Testbed, words: &str, reason: &str) {
        let outcome = self.run(cluster, words);
        assert!(outcome.as_ref().is_err_and(|why| why.contains(reason)), "{outcome:?}");
    }

    /// Runs the `restore` command in `words` on a new cluster, and starts that.
    fn restore_by(&self, words: &str) -> Testbed {
        let cluster =
            Testbed::new(PROGRAM, Options { instances: 1, disks: 3, ..Options::default() });
        self.run(&cluster, words).unwrap();
        cluster.restart_everything();
        cluster
    }

    fn restore(&self, time: &str) -> Testbed {
        let cluster = self.restore_by(&format!("restore --to-time={time}"));
        cluster.succeed(["check"]);
        cluster.succeed(format!("{BENCH} --steps=verify").split(' '));
        cluster
    }
}

fn query(cluster: &Testbed, sql: &str) -> String {
    let output = cluster.client("psql", 1).args(["-XAtq", "--command", sql]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

fn transfers(cluster: &Testbed) -> u64 {
    query(cluster, "SELECT count(*) FROM transfers").parse().unwrap()
}

/// Returns the cluster, and a time before the mistake.
fn undo_a_wrong_delete(place: &Place) -> (Testbed, String) {
    let cluster = Testbed::start(PROGRAM, Options::default());
    cluster.succeed(format!("{BENCH} --steps=load").split(' '));
    let archive = || Running::start(&mut place.command(&cluster, "archive"));
    let load = Running::start(
        &mut cluster.command(format!("{BENCH} --steps=run --rate=300 --duration=10m").split(' ')),
    );
    let first = archive();
    let status = cluster.await_status("the archive has a base", |it| {
        it.stream.iter().flat_map(|it| it.readers.values()).any(|it| it.has_base)
    });
    drop(first);
    query(&cluster, "CREATE TABLE notes (id serial PRIMARY KEY, text text)");
    query(
        &cluster,
        "INSERT INTO notes (text) SELECT repeat(md5(i::text), i) FROM generate_series(1, 300) i",
    );
    let sum_up = |cluster: &Testbed| {
        query(cluster, "SELECT count(*), md5(string_agg(text, '' ORDER BY id)) FROM notes")
    };
    cluster.restart(Process::Instance(status.control.unwrap().0));
    let (mut second, control) = (archive(), cluster.await_all_serving().control.unwrap().0);

    let (notes, paid_before) = (sum_up(&cluster), transfers(&cluster));
    let time = query(&cluster, "SELECT clock_timestamp()").replace(' ', "T");
    let paid_after = transfers(&cluster);
    query(&cluster, "DELETE FROM notes");
    cluster.await_until("payments go on", || (transfers(&cluster) > paid_after + 50).then_some(()));
    drop(load);
    let paid = transfers(&cluster);
    cluster.hang_up_on(&second.0);
    cluster.terminate_command(&second.0);
    assert!(second.0.wait().unwrap().success());
    assert!(cluster.succeed(["status"]).contains("The last backup is"));
    let (_, metrics) = cluster.get(Process::Instance(control), "/metrics").unwrap();
    assert!(
        metrics.contains("\nconclave_cluster_archives 1\n")
            && metrics.contains("archives_unusable 0\n")
    );

    let then = place.restore(&time);
    assert_eq!(sum_up(&then), notes);
    assert!((paid_before..=paid_after).contains(&transfers(&then)));
    query(&then, "INSERT INTO notes DEFAULT VALUES");
    drop(then);
    let latest = place.restore("latest");
    assert!(sum_up(&latest) == "0|" && transfers(&latest) >= paid);

    assert!(place.run(&cluster, "verify-backup").unwrap()["to_time"].is_string());
    place.assert_refused(&cluster, "verify-backup --to-time=2001-01-01T00:00Z", "too early");
    place.assert_refused(
        &cluster,
        "verify-backup --to-time=2201-01-01T00:00Z",
        "reaches only up to",
    );
    (cluster, time)
}

#[test]
fn a_wrong_delete_is_undone_from_a_directory_and_a_gap_is_named() {
    let place = Place::directory();
    let (cluster, _) = undo_a_wrong_delete(&place);
    let files =
        fs::read_dir(format!("{}/stream", place.path)).unwrap().map(|it| it.unwrap().path());
    let mut volumes = Vec::from_iter(
        files.filter(|it| it.metadata().unwrap().len() > 100 && it.extension().is_none()),
    );
    volumes.sort();
    let name = volumes.last().unwrap().file_name().unwrap().to_str().unwrap();
    fs::write(volumes.last().unwrap(), [0; 200]).unwrap();
    place.assert_refused(&cluster, "verify-backup", name);
    volumes[..volumes.len() - 1].iter().for_each(|it| fs::remove_file(it).unwrap());
    place.assert_refused(&cluster, "verify-backup", "is missing from the archive");

    place.run(&cluster, "archive --forget").unwrap();
    place.assert_refused(&cluster, "archive --forget", "no such archive");
    cluster.await_until("the spool is freed", || {
        (!cluster.succeed(["fs", "ls"]).contains("spool")).then_some(())
    });
}

#[test]
fn a_plain_restore_applies_the_whole_archive_or_fails() {
    let (place, cluster) = (Place::directory(), small_cluster());
    let notes = |words| query(&place.restore_by(words), "SELECT count(*) FROM notes");
    query(&cluster, "CREATE TABLE notes AS SELECT 1 id");
    place.run(&cluster, "backup").unwrap();
    assert_eq!(notes("restore"), "1");

    let mut archiver = Running::start(&mut place.command(&cluster, "archive"));
    cluster.await_until("it has a base", || (archives_with_a_base(&cluster) == 1).then_some(()));
    query(&cluster, "INSERT INTO notes SELECT generate_series(2, 100)");
    cluster.terminate_command(&archiver.0);
    assert!(archiver.0.wait().unwrap().success());
    assert_eq!(notes("restore"), "100");

    fs::remove_file(format!("{}/end-of-stream", place.path)).unwrap();
    let blank = Testbed::new(PROGRAM, Options { instances: 1, disks: 3, ..Options::default() });
    place.assert_refused(&blank, "restore", "may have lost its end");
    assert_eq!(notes("restore --number=1"), "1");
}

#[test]
fn a_wrong_delete_is_undone_from_s3_where_every_command_works() {
    let mut place = Place::bucket();
    let (cluster, time) = undo_a_wrong_delete(&place);
    let bytes = || place.run(&cluster, "backups").unwrap()["directory_bytes"].as_u64();
    let before = bytes();
    let mut slow = Running::start(&mut place.command(&cluster, "backup --rate=1KiB"));
    cluster.await_until("a backup has begun", || (bytes() != before).then_some(()));
    place.assert_refused(&cluster, "backups --keep=1", "another command is using it");
    cluster.terminate_command(&slow.0);
    slow.0.wait().unwrap();

    place.run(&cluster, "backup --keep=1").unwrap();
    assert_eq!(place.run(&cluster, "backups").unwrap()["backups"].as_array().unwrap().len(), 1);
    place.run(&cluster, "verify-backup").unwrap();
    place.assert_refused(&cluster, &format!("verify-backup --to-time={time}"), "too early");
    place.environment.push(("AWS_SECRET_ACCESS_KEY", "a slip of the pen".into()));
    place.assert_refused(&cluster, "backups", "403 Forbidden (SignatureDoesNotMatch)");
}

/// Passes one connection's requests on, each after `meddle` has had it. If that gives an answer, the
/// client gets it in place of the server's.
fn relay(
    client: TcpStream,
    server: &str,
    meddle: impl Fn(&mut Vec<u8>) -> Option<String>,
) -> io::Result<()> {
    let mut server = TcpStream::connect(server)?;
    let (mut answers, mut asker) = (server.try_clone()?, client.try_clone()?);
    thread::spawn(move || io::copy(&mut answers, &mut asker));
    let mut client = BufReader::new(client);
    loop {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            if client.read_line(&mut head)? == 0 {
                return Ok(());
            }
        }
        let length = head.lines().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
        let mut request = head.into_bytes();
        client.by_ref().take(length.unwrap_or(0)).read_to_end(&mut request)?;
        match meddle(&mut request) {
            Some(answer) => client.get_mut().write_all(answer.as_bytes())?,
            None => server.write_all(&request)?,
        }
    }
}

/// Has later commands go through a relay, and returns the address of the server itself.
fn interpose(place: &mut Place, look: impl Fn(&[u8]) + Clone + Send + 'static) -> &'static str {
    interpose_meddler(place, move |request| {
        look(request);
        None
    })
}

fn interpose_meddler(
    place: &mut Place,
    meddle: impl Fn(&mut Vec<u8>) -> Option<String> + Clone + Send + 'static,
) -> &'static str {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (variable, server) = place.environment.pop().unwrap();
    let server: &str = server.replace("http://", "").leak();
    place.environment.push((variable, format!("http://{}", listener.local_addr().unwrap())));
    thread::spawn(move || {
        for (client, meddle) in listener.incoming().flatten().zip(std::iter::repeat(meddle)) {
            thread::spawn(move || relay(client, server, meddle));
        }
    });
    server
}

fn head_of(request: &[u8]) -> String {
    String::from_utf8_lossy(request).split("\r\n\r\n").next().unwrap().to_owned()
}

/// An answer in the form of S3's errors.
fn refusal(status: u16, code: &str) -> String {
    let body = format!("<Error><Code>{code}</Code></Error>");
    format!("HTTP/1.1 {status} Refused\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

/// With Object Lock, S3 takes no upload without a checksum.
#[test]
fn every_upload_has_a_checksum_and_a_damaged_one_is_sent_again() {
    let (mut place, damaged) = (Place::bucket(), Arc::new(OnceLock::new()));
    let once = damaged.clone();
    interpose_meddler(&mut place, move |request| {
        let head = head_of(request);
        if head.starts_with("PUT") && head.contains("/redo-") && once.set(()).is_ok() {
            *request.last_mut().unwrap() ^= 1;
        }
        let is_unchecked = head.starts_with("PUT") && !head.contains("\ncontent-md5: ");
        is_unchecked.then(|| refusal(400, "InvalidRequest"))
    });
    let cluster = small_cluster();
    assert_eq!(place.run(&cluster, "backup").unwrap()["restarts"], 0);
    assert!(damaged.get().is_some());
    place.run(&cluster, "verify-backup").unwrap();
}

/// S3 answers 404, and not 412, if the object that a write is to replace has been deleted meanwhile.
#[test]
fn a_write_is_repeated_if_its_object_has_just_been_deleted() {
    let (mut place, refused) = (Place::bucket(), Arc::new(OnceLock::new()));
    let (cluster, once) = (small_cluster(), refused.clone());
    interpose_meddler(&mut place, move |request| {
        let head = head_of(request);
        let is_replacement = head.contains("\nif-match: ") && !head.contains("/lock?");
        (is_replacement && once.set(()).is_ok()).then(|| refusal(404, "NoSuchKey"))
    });
    place.run(&cluster, "backup").unwrap();
    assert!(refused.get().is_some());
}

#[test]
fn a_store_that_ignores_a_condition_is_refused() {
    let (mut place, cluster) = (Place::bucket(), small_cluster());
    let direct = place.environment.clone();
    for condition in ["\nif-match: ", "\nif-none-match: "] {
        (place.environment, place.path) =
            (direct.clone(), format!("s3://ledger/{}", condition.len()));
        let has_written = Arc::new(OnceLock::new());
        // The first write takes the lock. Whatever follows with that condition is said to succeed.
        interpose_meddler(&mut place, move |request| {
            let head = head_of(request);
            let is_later_write = head.starts_with("PUT") && has_written.set(()).is_err();
            (is_later_write && head.contains(condition)).then(|| refusal(200, ""))
        });
        place.assert_refused(&cluster, "backup", "ignores conditional writes");
    }
}

#[test]
fn an_archiver_takes_up_new_credentials_from_their_file() {
    let (mut place, cluster, (sender, requests)) =
        (Place::bucket(), small_cluster(), mpsc::channel());
    interpose(&mut place, move |request| drop(sender.send(head_of(request))));
    place.shell(
        "s3.configure -user=next -access_key=next -secret_key=Fresh=Ink -actions=Admin -apply",
    );
    let file = place.scratch.path().join("credentials");
    let issue = |key: &str, secret: &str| {
        let other = "[default]\naws_access_key_id = nobody\naws_secret_access_key = nothing\n";
        let own = format!("[Books]\naws_access_key_id = {key}\naws_secret_access_key={secret}\n");
        fs::write(&file, format!("{other}# Renewed each hour.\n{own}")).unwrap();
    };
    issue("clerk", "quill-and-ink");
    place.environment.extend([
        ("AWS_ACCESS_KEY_ID", String::new()),
        ("AWS_SHARED_CREDENTIALS_FILE", file.display().to_string()),
        ("AWS_PROFILE", "Books".into()),
    ]);
    let mut archiver = Running::start(&mut place.command(&cluster, "archive"));
    cluster.await_until("it has a base", || (archives_with_a_base(&cluster) == 1).then_some(()));
    issue("next", "Fresh=Ink");
    cluster.await_until("it signs with the new key", || {
        requests.try_iter().find(|it| it.contains("X-Amz-Credential=next"))
    });
    query(&cluster, "CREATE TABLE notes AS SELECT 1 id");
    cluster.terminate_command(&archiver.0);
    assert!(archiver.0.wait().unwrap().success());
    assert_eq!(query(&place.restore_by("restore"), "SELECT id FROM notes"), "1");
    place.environment.push(("AWS_PROFILE", "absent".into()));
    place.assert_refused(&cluster, "backups", "has no profile \"absent\"");
}

#[test]
fn a_file_of_credentials_is_read_as_written_and_may_be_renewed_line_by_line() {
    let (mut place, cluster, (sender, requests)) =
        (Place::bucket(), small_cluster(), mpsc::channel());
    interpose(&mut place, move |request| drop(sender.send(head_of(request))));
    place.shell(
        "s3.configure -user=next -access_key=next -secret_key=ink#pot -actions=Admin -apply",
    );
    let file = place.scratch.path().join("credentials");
    let issue = |secret: &str| {
        let text =
            format!("[default]\nAWS_ACCESS_KEY_ID = next\nAWS_Secret_Access_Key = {secret}\n");
        fs::write(&file, text).unwrap();
    };
    issue("quill-and-ink");
    place.environment.extend([
        ("AWS_ACCESS_KEY_ID", String::new()),
        ("AWS_SHARED_CREDENTIALS_FILE", file.display().to_string()),
    ]);
    let mut backup = Running::start(&mut place.command(&cluster, "backup"));
    cluster.await_until("it signs with the new key and the old secret", || {
        let has_ended = backup.0.try_wait().unwrap().is_some();
        (requests.try_iter().count() > 0 || has_ended).then_some(())
    });
    issue("ink#pot");
    assert!(backup.0.wait().unwrap().success());
}

/// A request that was given up, and sent again, may still arrive.
#[test]
fn late_requests_of_an_earlier_command_neither_free_the_lock_nor_undo_a_backup() {
    let (mut place, (sender, copies)) = (Place::bucket(), mpsc::channel());
    let server = interpose(&mut place, move |request| drop(sender.send(request.to_vec())));
    let cluster = Testbed::start(PROGRAM, Options { instances: 1, disks: 3, ..Options::default() });
    place.run(&cluster, "backup").unwrap();
    let late = Vec::from_iter(copies.try_iter().filter(|it| !it.starts_with(b"GET")));
    query(&cluster, "CREATE TABLE notes AS SELECT generate_series(1, 1000) id");
    place.run(&cluster, "backup --keep=1").unwrap();

    let bytes = || place.run(&cluster, "backups").unwrap()["directory_bytes"].as_u64();
    let before = bytes();
    let _slow = Running::start(&mut place.command(&cluster, "backup --rate=1KiB"));
    cluster.await_until("a backup has begun", || (bytes() != before).then_some(()));
    for request in late {
        let mut connection = TcpStream::connect(server).unwrap();
        connection.write_all(&request).unwrap();
        connection.read_exact(&mut [0]).unwrap();
    }
    let latest = place.run(&cluster, "verify-backup").unwrap()["number"].as_u64();
    let is_locked =
        place.run(&cluster, "backups --keep=9").is_err_and(|it| it.contains("is using it"));
    assert_eq!((latest, is_locked), (Some(2), true));
}

/// To a command whose machine has slept, the lock has gone to another in no time at all.
#[test]
fn a_backup_that_wakes_after_its_lock_was_taken_changes_nothing() {
    let (mut place, (sender, read_back)) = (Place::bucket(), mpsc::channel());
    let is_awake = Arc::new(RwLock::new(()));
    let (asleep, gate, first) = (is_awake.write(), is_awake.clone(), Arc::new(OnceLock::new()));
    interpose(&mut place, move |request| {
        let head = String::from_utf8_lossy(request.split(|&it| it == b'?').next().unwrap());
        let is_read_back =
            head.starts_with("GET") && ["/pages-", "/redo-"].iter().any(|it| head.contains(it));
        if is_read_back && *first.get_or_init(|| head.to_string()) == head {
            _ = sender.send(());
            drop(gate.read());
        }
    });
    let cluster = Testbed::start(PROGRAM, Options { instances: 1, disks: 3, ..Options::default() });
    let mut sleeper = Running::start(&mut place.command(&cluster, "backup"));
    read_back.recv_timeout(std::time::Duration::from_secs(120)).unwrap();
    let files = cluster.await_until("the lock stays away", || {
        place.shell("fs.rm '/buckets/ledger/the books/lock'");
        // A renewal that has passed its condition may still land.
        thread::sleep(std::time::Duration::from_secs(2));
        Some(place.shell("fs.ls '/buckets/ledger/the books/'")).filter(|it| !it.contains("lock"))
    });
    assert!(files.contains("draft"), "{files}");
    // This names each file's chunks, with their checksums.
    let describe =
        |name: &str| place.shell(&format!("fs.meta.cat '/buckets/ledger/the books/{name}'"));
    let contents =
        || Vec::from_iter(files.split_whitespace().filter(|it| *it != ">").map(describe));
    let before = contents();
    assert!(before.concat().contains("fileSize"), "{before:?}");

    drop(asleep);
    assert!(!sleeper.0.wait().unwrap().success());
    assert_eq!(place.shell("fs.ls '/buckets/ledger/the books/'"), files);
    assert_eq!(contents(), before);
}

fn small_cluster() -> Testbed {
    Testbed::start(PROGRAM, Options { instances: 1, disks: 3, ..Options::default() })
}

fn archives_with_a_base(cluster: &Testbed) -> usize {
    cluster
        .status()
        .stream
        .iter()
        .flat_map(|it| it.readers.values())
        .filter(|it| it.has_base)
        .count()
}

#[test]
fn of_two_clusters_that_begin_to_archive_to_one_prefix_one_is_refused() {
    let (place, clusters) = (Place::bucket(), [(); 2].map(|()| small_cluster()));
    let mut archivers =
        clusters.each_ref().map(|it| Running::start(&mut place.command(it, "archive")));
    let has_ended = |it: &mut Running| it.0.try_wait().unwrap().is_some();
    let loser =
        clusters[0].await_until("one is refused", || archivers.iter_mut().position(has_ended));
    let winner = &clusters[1 - loser];
    winner
        .await_until("the other has a base", || (archives_with_a_base(winner) == 1).then_some(()));
    assert!(clusters[loser].status().stream.unwrap().readers.is_empty());
    place.run(winner, "verify-backup --to-time=latest").unwrap();
}

/// One directory takes the other's place, as another host's would.
#[test]
fn two_directories_with_one_path_are_two_archives() {
    let (place, cluster) = (Place::directory(), small_cluster());
    let aside = |name| place.scratch.path().join(name);
    let archive_as_one_of = |count| {
        let mut command = place.command(&cluster, "archive");
        let mut archiver = Running(command.stdout(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(archiver.0.stdout.take().unwrap()).lines();
        assert!(lines.next().unwrap().unwrap().starts_with("Archiving"));
        query(&cluster, "INSERT INTO notes VALUES (1)");
        cluster.terminate_command(&archiver.0);
        assert!(archiver.0.wait().unwrap().success());
        assert_eq!(cluster.status().stream.unwrap().readers.len(), count);
    };
    query(&cluster, "CREATE TABLE notes (id int)");
    archive_as_one_of(1);
    fs::rename(&place.path, aside("first")).unwrap();
    archive_as_one_of(2);
    fs::rename(&place.path, aside("second")).unwrap();
    place.assert_refused(&cluster, "archive --forget", "it has several");
    fs::rename(aside("first"), &place.path).unwrap();
    archive_as_one_of(2);
    assert_eq!(place.run(&cluster, "verify-backup").unwrap()["number"], 1, "it has had a gap");
    place.run(&cluster, "archive --forget").unwrap();
    place.assert_refused(&cluster, "archive --forget", "no such archive");
    fs::remove_dir_all(&place.path).unwrap();
    place.run(&cluster, "archive --forget").unwrap();
}

#[test]
fn no_backup_is_removed_from_a_bucket_while_a_command_reads_it() {
    prune_beside_a_reader(true);
}

#[test]
#[should_panic(expected = "its backup was removed")]
fn known_issue_no_backup_is_removed_under_a_reader_that_may_not_write() {
    prune_beside_a_reader(false);
}

fn prune_beside_a_reader(may_write: bool) {
    let (mut place, cluster, (sender, reads)) = (Place::bucket(), small_cluster(), mpsc::channel());
    place.run(&cluster, "backup").unwrap();
    let (direct, is_awake) = (place.environment.clone(), Arc::new(RwLock::new(())));
    let (asleep, gate) = (is_awake.write(), is_awake.clone());
    interpose(&mut place, move |request| {
        let head = String::from_utf8_lossy(request.split(|&it| it == b'?').next().unwrap());
        if ["/pages-", "/redo-"].iter().any(|it| head.contains(it)) {
            _ = sender.send(());
            drop(gate.read());
        }
    });
    if !may_write {
        place.shell("s3.configure -user=guest -access_key=guest -secret_key=quill-and-ink -actions=Read,List -apply");
        place.environment.push(("AWS_ACCESS_KEY_ID", "guest".into()));
        cluster.await_until("the guest is known", || place.run(&cluster, "backups").ok());
    }
    let mut reader = Running::start(&mut place.command(&cluster, "verify-backup"));
    reads.recv_timeout(std::time::Duration::from_secs(120)).unwrap();
    place.environment = direct;
    let count_after = |words| {
        place.run(&cluster, words).unwrap();
        place.run(&cluster, "backups").unwrap()["backups"].as_array().unwrap().len()
    };
    assert_eq!(count_after("backup --keep=1"), 2, "its backup was removed");
    drop(asleep);
    assert!(reader.0.wait().unwrap().success());
    assert_eq!(count_after("backups --keep=1"), 1);
}

#[test]
fn an_archive_that_no_longer_copies_needs_attention() {
    let (cluster, place) = (small_cluster(), Place::directory());
    let await_headline = |words: &str| {
        let status = || String::from_utf8(cluster.run(["status"], &[]).stdout).unwrap();
        cluster.await_until(words, || Some(status()).filter(|it| it.starts_with(words)))
    };
    let archiver = Running::start(&mut place.command(&cluster, "archive"));
    cluster.await_until("it has a base", || (archives_with_a_base(&cluster) == 1).then_some(()));
    await_headline("All is well");
    drop(archiver);
    assert!(await_headline("Needs attention").contains("See that `conclave archive` runs"));
    let _archiver = Running::start(&mut place.command(&cluster, "archive"));
    await_headline("All is well");
}

#[test]
fn a_backup_and_an_archiver_wait_for_any_instance_to_serve() {
    let cluster = Testbed::start(PROGRAM, Options { instances: 2, disks: 3, ..Options::default() });
    let places = [(); 2].map(|()| Place::directory());
    [1, 2].into_iter().for_each(|id| cluster.kill(Process::Instance(id)));
    let [mut backup, archiver] =
        [(0, "backup"), (1, "archive")].map(|(index, verb): (usize, _)| {
            let mut command = places[index].command(&cluster, &format!("{verb} --instance=2"));
            let mut running = Running::start(command.stderr(Stdio::piped()));
            running.0.stderr.as_mut().unwrap().read_exact(&mut [0]).unwrap();
            running
        });
    cluster.launch(Process::Instance(1));
    assert!(backup.0.wait().unwrap().success());
    cluster.await_until("it has a base", || (archives_with_a_base(&cluster) == 1).then_some(()));
    drop(archiver);
    places[0].assert_refused(&cluster, "backup --instance=9", "no instance 9");
}

#[test]
fn an_archive_without_a_tag_is_told_from_the_next_at_its_path() {
    let (mut place, cluster) = (Place::directory(), small_cluster());
    place.environment.clear();
    // That makes it one which an earlier release has begun.
    fs::create_dir(&place.path).unwrap();
    fs::write(format!("{}/end-of-stream", place.path), "").unwrap();
    for count in [1, 2] {
        let archiver = Running::start(&mut place.command(&cluster, "archive"));
        cluster.await_until("it has a base", || {
            (archives_with_a_base(&cluster) == count).then_some(())
        });
        drop(archiver);
        if count == 1 {
            fs::remove_dir_all(&place.path).unwrap();
        }
    }
    place.assert_refused(&cluster, "archive --forget", "it has several");
    let untagged = place.path.clone();
    place.path.push('#');
    assert_eq!(place.run(&cluster, "archive --forget").unwrap()["forgotten"], untagged);
}
