//! What an operator can see of a cluster under load and faults, and the files in `deploy/`.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use conclave_instance::status::DiskState;
use conclave_testbed::{Options, Process, Testbed, claim_port, http_get};
use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_conclave");
const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const ALERTS: &str = include_str!("../../../deploy/alerts.yml");

fn await_readiness(cluster: &Testbed, process: Process, status: u16, reasons: &[&str]) {
    cluster.await_until(&format!("{process} is one of {reasons:?}"), || {
        cluster.get(process, "/ready").filter(|it| it.0 == status && reasons.contains(&it.1.trim()))
    });
}

/// One that `make test-tools` has fetched, or else that on the path.
fn tool(name: &str) -> Command {
    let fetched = Path::new(ROOT).join("target/tools").join(name);
    Command::new(if fetched.exists() { fetched } else { name.into() })
}

/// It is killed when the result is dropped.
fn keep_running(command: &mut Command) -> impl Drop + use<> {
    let child = command.spawn().expect("run `make test-tools`");
    scopeguard::guard(child, |mut it| drop((it.kill(), it.wait())))
}

/// Returns the server, and its address.
fn serve(command: &mut Command) -> (impl Drop + use<>, String) {
    let address = format!("127.0.0.1:{}", claim_port());
    (keep_running(command.arg(format!("--web.listen-address={address}"))), address)
}

fn promtool(arguments: &str, input: &str) {
    let mut command = tool("promtool");
    command.args(arguments.split(' ')).current_dir(Path::new(ROOT).join("deploy"));
    let mut child = command.stdin(Stdio::piped()).spawn().expect("run `make test-tools`");
    child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    assert!(child.wait().unwrap().success(), "promtool {arguments}\n{input}");
}

fn words<'a>(text: &'a str, prefix: &str) -> BTreeSet<&'a str> {
    let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    words.filter(|word| word.starts_with(prefix) && word.len() > prefix.len()).collect()
}

#[test]
fn every_alert_is_valid_tested_and_explained() {
    promtool("check config prometheus.yml", "");
    promtool("test rules alerts-test.yml", "");
    let alerts = words(ALERTS, "Conclave");
    assert_eq!(words(include_str!("../../../deploy/alerts-test.yml"), "Conclave"), alerts);
    assert_eq!(words(include_str!("../../../docs/monitoring.md"), "Conclave"), alerts);
}

/// The values of one setting in a unit of `deploy`.
fn settings_of(unit: &str, name: &str) -> Vec<String> {
    let text = std::fs::read_to_string(format!("{ROOT}/deploy/{unit}")).unwrap();
    text.lines().filter_map(|it| Some(it.strip_prefix(name)?.strip_prefix('=')?.into())).collect()
}

#[test]
fn an_instance_stops_before_its_hosts_disks_and_an_archiver_makes_no_directory() {
    let target = "conclave-disks.target";
    assert!(!settings_of(target, "Description").is_empty());
    for (kind, name) in [("disk", "Wants"), ("disk", "Before"), ("instance", "After")] {
        let units = settings_of(&format!("conclave-{kind}@.service"), name).join(" ");
        assert!(units.split(' ').any(|it| it == target), "{name} of the {kind}'s unit");
    }
    let check =
        settings_of("conclave-archive@.service", "ExecStartPre").concat().replace("$$", "$");
    let passes = |path| {
        Command::new("sh")
            .args(["-c", &check])
            .env("ARCHIVE", path)
            .output()
            .unwrap()
            .status
            .success()
    };
    assert_eq!([ROOT, "s3://books/a", "/mnt/no such/archive"].map(passes), [true, true, false]);
}

#[test]
fn the_units_are_valid_and_the_completions_know_the_commands() {
    let directory = tempfile::tempdir().unwrap();
    for kind in ["archive", "disk", "instance"] {
        let unit =
            std::fs::read_to_string(format!("{ROOT}/deploy/conclave-{kind}@.service")).unwrap();
        let path = directory.path().join(format!("conclave-{kind}@.service"));
        std::fs::write(&path, unit.replace("/usr/local/bin/conclave", PROGRAM)).unwrap();
        let output = Command::new("systemd-analyze").arg("verify").arg(&path).output();
        let output = output.expect("run `make test-tools`");
        let complaints = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && !complaints.contains("conclave-"), "{complaints}");
    }
    let script = format!(
        "source <('{PROGRAM}' completions bash); COMP_WORDS=(conclave top --int); COMP_CWORD=2; \
         _conclave conclave --int top; echo $COMPREPLY"
    );
    assert_eq!(
        Command::new("bash").args(["-c", &script]).output().unwrap().stdout,
        b"--interval\n"
    );
}

#[test]
fn readiness_follows_an_instance_through_its_life() {
    let cluster = Testbed::new(PROGRAM, Options { cuttable: true, disks: 3, ..Options::default() });
    let (first, disk) = (Process::Instance(1), Process::Disk(1));
    [cluster.disks(), vec![first]].concat().into_iter().for_each(|it| cluster.launch(it));
    await_readiness(&cluster, disk, 503, &["blank"]);
    await_readiness(&cluster, first, 503, &["joining"]);
    cluster.kill(first);
    cluster.succeed(["format"]);
    cluster.instances().into_iter().for_each(|instance| cluster.launch(instance));
    cluster.await_all_serving();
    [first, disk].into_iter().for_each(|it| await_readiness(&cluster, it, 200, &["ready"]));

    cluster.isolate(first);
    await_readiness(&cluster, first, 503, &["cut off"]);
    cluster.await_serving(&[2, 3]);
    assert_eq!(cluster.get(first, "/ready").unwrap().0, 503);
    cluster.heal();
    await_readiness(&cluster, first, 200, &["ready"]);

    // An open transaction keeps the drain going.
    let mut psql = cluster.client("psql", 1);
    let mut psql = psql.arg("-At").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    psql.stdin.as_mut().unwrap().write_all(b"BEGIN;\n").unwrap();
    psql.stdout.as_mut().unwrap().read_exact(&mut [0; 6]).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.terminate(first));
        await_readiness(&cluster, first, 503, &["draining"]);
        psql.wait().unwrap();
    });
}

#[test]
fn an_instance_is_not_ready_without_both_disks_of_a_pair() {
    let cluster = Testbed::new(PROGRAM, Options { disks: 6, ..Options::default() });
    cluster.disks().into_iter().for_each(|disk| cluster.launch(disk));
    cluster.succeed(["format"]);
    cluster.instances().into_iter().for_each(|instance| cluster.launch(instance));
    cluster.await_all_serving();
    let (first, pair) = (Process::Instance(1), [3, 6].map(Process::Disk));
    pair.into_iter().for_each(|disk| cluster.kill(disk));
    await_readiness(&cluster, first, 503, &["cut off"]);
    pair.into_iter().for_each(|disk| cluster.launch(disk));
    await_readiness(&cluster, first, 200, &["ready"]);
}

#[test]
fn top_the_metrics_and_status_show_the_load_and_the_faults() {
    let cluster =
        Testbed::start(PROGRAM, Options { tls: true, redo: 8 << 20, ..Options::default() });
    let psql =
        |text| assert!(cluster.client("psql", 1).args(["-qc", text]).status().unwrap().success());
    psql(
        "CREATE TABLE purses (owner text PRIMARY KEY, n int); INSERT INTO purses VALUES ('mallory', 0)",
    );
    let script = cluster.directory().join("script.sql");
    std::fs::write(&script, "UPDATE purses SET n = n + 1 WHERE owner = 'mallory'").unwrap();
    let mut pgbench = cluster.client("pgbench", 1);
    pgbench.args(["--no-vacuum", "--client=4", "--time=600", "--rate=300", "--file"]).arg(&script);
    let _load = keep_running(&mut pgbench);

    let frame = cluster.await_until("top shows the load", || {
        let frame: Value =
            serde_json::from_str(&cluster.succeed(["top", "--once", "--json"])).unwrap();
        (frame["total"]["commits"].as_f64() > Some(20.0)).then_some(frame)
    });
    assert_eq!(frame["keys"][0]["relation"], "purses", "{frame}");
    assert_eq!(frame["keys"][0]["key"], "(owner)=(mallory)");
    assert!(frame["total"]["p99_ms"].as_f64() > Some(0.0));
    let waits = frame["waits"].as_array().unwrap();
    assert!(
        waits.iter().any(|it| it["wait"] == "redo_flush" && it["fraction"].as_f64() > Some(0.0))
    );
    assert!(
        frame["disks"]
            .as_array()
            .unwrap()
            .iter()
            .any(|it| it["work"]["queue"].as_f64() > Some(0.0))
    );

    cluster.succeed(["scrub"]);
    cluster.pause(Process::Instance(2));
    cluster.kill(Process::Disk(6));
    cluster.await_status("both faults have been dealt with", |status| {
        status.history.iter().any(|epoch| epoch.evicts && epoch.recovery_ms.is_some())
            && status.disks[5].state == DiskState::Offline
    });
    let text = cluster.succeed(["status"]);
    for expected in
        ["Degraded", "Instance 2 is paused", "Disk 6 does not answer", "was evicted: silent"]
    {
        assert!(text.contains(expected), "{text}");
    }
    for expected in ["was evicted by the rule ", "pages open"] {
        assert!(text.contains(expected), "{text}");
    }
    assert_eq!(cluster.status().last_failover.unwrap().evicted[0].id.0, 2);
    let text = cluster.succeed(["top", "--once"]);
    assert!(text.starts_with("Degraded") && text.contains("evicted"), "{text}");

    let scrapes = cluster.await_until("every metric of an alert is there", || {
        let processes = [Process::Instance(1), Process::Instance(3), Process::Disk(1)];
        let scrapes = processes.map(|it| cluster.get(it, "/metrics").unwrap().1);
        let lines = scrapes.iter().flat_map(|scrape| scrape.lines());
        let shown: BTreeSet<_> = lines.filter_map(|line| line.split([' ', '{']).next()).collect();
        words(ALERTS, "conclave_").is_subset(&shown).then(|| scrapes.clone())
    });
    scrapes.iter().for_each(|scrape| promtool("check metrics", scrape));
    let all = scrapes.concat();
    assert!(all.contains("conclave_cluster_disk_state{disk=\"6\",state=\"offline\"} 1"));
    assert!(!all.contains("mallory") && !all.contains("purses"));
}

#[test]
fn every_query_of_the_dashboard_gives_numbers_from_a_real_prometheus() {
    let cluster = Testbed::start(PROGRAM, Options { instances: 2, disks: 3, ..Options::default() });
    cluster.back_up(&cluster.scratch_path("backup"));
    let bench = "bench --quiet --accounts=200 --connections=4 --rate=200 --duration=600s";
    let _load = keep_running(&mut cluster.command(bench.split(' ')));
    let processes = [cluster.instances(), cluster.disks()].concat().into_iter();
    let targets = Vec::from_iter(processes.filter_map(|it| cluster.monitor_address(it)));
    let job = serde_json::json!({"job_name": "conclave", "static_configs": [{"targets": targets}]});
    let config = serde_json::json!({"global": {"scrape_interval": "1s"}, "scrape_configs": [job]});
    std::fs::write(cluster.scratch_path("prometheus.yml"), config.to_string()).unwrap();
    let (_server, address) = serve(tool("prometheus").args([
        format!("--config.file={}", cluster.scratch_path("prometheus.yml").display()),
        format!("--storage.tsdb.path={}", cluster.scratch_path("series").display()),
        "--log.level=error".to_owned(),
    ]));
    let dashboard: Value =
        serde_json::from_str(include_str!("../../../deploy/grafana.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter().filter(|it| it["type"] != "row");
    let queries = Vec::from_iter(panels.flat_map(|it| it["targets"].as_array().unwrap()));
    assert!(queries.len() > 20);
    let chooser = dashboard["templating"]["list"][1]["query"].as_str().unwrap();
    let scrape = cluster.get(Process::Instance(1), "/metrics").unwrap().1;
    let metric = chooser.split(['(', ',']).nth(1).unwrap();
    assert!(scrape.contains(&format!("\n{metric}{{")), "{chooser}");
    for query in queries {
        let text = query["expr"].as_str().unwrap();
        let text = text.replace("$job", "conclave").replace("$__rate_interval", "10s");
        let encoded = String::from_iter(text.bytes().map(|it| format!("%{it:02X}")));
        let series = cluster.await_until(&format!("{text} gives numbers"), || {
            let (status, body) = http_get(&address, &format!("/api/v1/query?query={encoded}"))?;
            assert!(matches!(status, 200 | 503), "{text}: {body}");
            let answer: Value = serde_json::from_str(&body).ok()?;
            let series = answer["data"]["result"].as_array()?.clone();
            let is_number =
                |it: &Value| it["value"][1].as_str().unwrap().parse().is_ok_and(f64::is_finite);
            (!series.is_empty() && series.iter().all(is_number)).then_some(series)
        });
        // Its legend tells the series apart.
        let legend = query["legendFormat"].as_str().unwrap();
        match legend.split(['{', '}']).nth(2) {
            None => assert_eq!(series.len(), 1, "{text}"),
            Some(label) => {
                let names = series.iter().filter_map(|it| it["metric"][label].as_str());
                assert_eq!(BTreeSet::from_iter(names).len(), series.len(), "{text}");
            }
        }
    }
}

#[test]
fn postgres_exporter_scrapes_without_errors_as_any_role() {
    let cluster = Testbed::start(PROGRAM, Options { instances: 2, disks: 3, ..Options::default() });
    let setup = "CREATE USER watcher PASSWORD 'secret'; CREATE TABLE t (n int PRIMARY KEY);
        CREATE PUBLICATION f FOR ALL TABLES";
    for text in [setup, "SELECT pg_create_logical_replication_slot('f', 'pgoutput')"] {
        assert!(cluster.client("psql", 1).args(["-qc", text]).output().unwrap().status.success());
    }
    let deployment = cluster.deployment();
    let database = &deployment.config.database;
    let reading = "--start --slot f -o proto_version=1 -o publication_names=f --file /dev/null";
    let mut reader = cluster.client("pg_recvlogical", 2);
    let _reader = keep_running(reader.args(["--dbname", database]).args(reading.split(' ')));
    // Without the manual's flag, that one collector may fail.
    for (user, password, has_flag) in [
        (&*deployment.config.user, &*deployment.password, true),
        ("watcher", "secret", true),
        ("watcher", "secret", false),
    ] {
        let is_judged = |line: &&str| has_flag || !line.contains("bgwriter");
        let (source, log) = (cluster.sql_address(1), cluster.scratch_path("exporter.log"));
        let mut exporter = tool("prometheus-postgres-exporter");
        exporter.args(has_flag.then_some("--no-collector.bgwriter"));
        exporter.env("DATA_SOURCE_URI", format!("{source}/{database}?sslmode=disable"));
        exporter.env("DATA_SOURCE_USER", user).env("DATA_SOURCE_PASS", password);
        let (_server, address) = serve(exporter.stderr(std::fs::File::create(&log).unwrap()));
        let scrape = cluster.await_until("the slot's reader is shown", || {
            let (_, scrape) = http_get(&address, "/metrics")?;
            let log = std::fs::read_to_string(&log).unwrap();
            let is_error = |line: &str| line.contains("err=") || line.contains("level=error");
            assert!(!log.lines().filter(is_judged).any(is_error), "{log}");
            scrape.contains("\npg_stat_replication_pg_wal_lsn_diff{").then_some(scrape)
        });
        let values = |name: &str| {
            let lines = scrape
                .lines()
                .filter(is_judged)
                .filter(|it| it.split([' ', '{']).next() == Some(name));
            Vec::from_iter(lines.map(|it| it.rsplit(' ').next().unwrap().parse::<f64>().unwrap()))
        };
        assert_eq!([values("pg_up"), values("pg_exporter_last_scrape_error")], [[1.0], [0.0]]);
        assert!(values("pg_scrape_collector_success").iter().all(|it| *it == 1.0), "{scrape}");
        assert!(values("pg_stat_database_numbackends").iter().sum::<f64>() >= 2.0, "{scrape}");
    }
}
