//! The commands for sites, on real processes. The audit loses and cuts them under load.

use conclave_instance::Directory;
use conclave_instance::config::{ConfigEdit, DiskConfig, InstanceConfig};
use conclave_testbed::{Options, Process, Testbed};

const PROGRAM: &str = env!("CARGO_BIN_EXE_conclave");

fn refusal(cluster: &Testbed, command: &str) -> String {
    let output = cluster.run(command.split(' '), &[]);
    assert!(matches!(output.status.code(), Some(1 | 2)), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

fn await_that_any_site_can_be_lost(cluster: &Testbed) {
    cluster.await_status("any site can be lost", |status| {
        status.sites.iter().filter(|site| site.can_be_lost).count() == 3
    });
}

#[test]
fn a_running_cluster_is_stretched_loses_two_sites_and_is_opened() {
    let mut options = Options { instances: 2, redo: 8 << 20, ..Options::default() };
    options.tuning.move_votes_after_seconds = Some(1);
    let cluster = Testbed::start(PROGRAM, options);
    cluster.succeed(["fs", "create", "note", "4"]);
    assert!(cluster.run(["fs", "write", "note", "0"], b"paid").status.success());
    assert!(refusal(&cluster, "sites apply").contains("instance 1 has no site"));
    cluster.add_disk(7, &["--vote-only"]).finish();

    let (config, site) = (cluster.config(), |id| Some(if id == 7 { 3 } else { 2 - id % 2 }));
    let disks = config.disks.into_iter().map(|it| DiskConfig { site: site(it.id.0), ..it });
    let instances =
        config.instances.into_iter().map(|it| InstanceConfig { site: site(it.id.0), ..it });
    let edits = disks.map(ConfigEdit::PutDisk).chain(instances.map(ConfigEdit::PutInstance));
    Directory::new(cluster.directory()).edit_config(&Vec::from_iter(edits)).unwrap();
    cluster.succeed(["sites", "apply"]);
    await_that_any_site_can_be_lost(&cluster);
    assert!(refusal(&cluster, "disks add 8").contains("needs a site"));
    assert!(refusal(&cluster, "instances add 3").contains("--site"));
    cluster.add_disk(8, &["--site", "2"]).finish();
    await_that_any_site_can_be_lost(&cluster);

    let lost = [1, 3, 5, 7];
    cluster.kill_all(&[lost.map(Process::Disk).to_vec(), vec![Process::Instance(1)]].concat());
    assert!(refusal(&cluster, "sites open").contains("instance 2 is running"));
    cluster.kill(Process::Instance(2));
    let advice = refusal(&cluster, "sites open --give-up-missing-disks 1:1,3,5,7");
    let command = advice.split('`').nth(1).unwrap().split(' ').skip(1);
    assert!(cluster.succeed(command).contains("commits may be lost"));
    cluster.launch(Process::Instance(2));
    cluster.await_serving(&[2]);
    assert_eq!(cluster.succeed(["fs", "read", "note", "0", "4"]), "paid");

    for disk in lost {
        std::fs::remove_file(cluster.disk_path(disk)).unwrap();
        cluster.launch(Process::Disk(disk));
    }
    cluster.launch(Process::Instance(1));
    await_that_any_site_can_be_lost(&cluster);
    cluster.succeed(["check"]);
    let file = cluster.directory().join("cluster.toml");
    let outdated = std::fs::read(&file).unwrap();
    cluster.succeed(["sites", "clear"]);
    assert!(cluster.status().sites.is_empty() && cluster.config().zones().is_empty());

    // A command that goes by an old file must leave no trace.
    std::fs::write(&file, outdated).unwrap();
    refusal(&cluster, "instances add 3 --site 1");
    assert!(!cluster.succeed(["fs", "ls"]).contains("db/redo-3"));
    let without_second = [ConfigEdit::RemoveInstance(conclave_types::NodeId(2))];
    Directory::new(cluster.directory()).edit_config(&without_second).unwrap();
    assert!(refusal(&cluster, "instances add 2 --site 1").contains("is a member already"));
}

#[test]
fn the_lost_disks_of_an_opened_site_can_be_replaced() {
    let options = Options { instances: 2, disks: 2, has_sites: true, ..Options::default() };
    let cluster = Testbed::start(PROGRAM, Options { redo: 8 << 20, ..options });
    cluster.kill_all(&[cluster.instances(), vec![Process::Disk(2), Process::Disk(3)]].concat());
    let advice = refusal(&cluster, "sites open");
    cluster.succeed(advice.split('`').nth(1).unwrap().split(' ').skip(1));
    cluster.launch(Process::Instance(1));
    cluster.await_serving(&[1]);
    for lost in [2, 3] {
        cluster.replace_disk(lost, lost + 10, &[]).finish();
    }
    cluster.await_status("three disks vote", |it| it.disks.iter().all(|disk| disk.vote));
    cluster.succeed(["disks", "sync"]);

    let blank = Testbed::new(PROGRAM, Options::default());
    let voter = blank.config().disks.into_iter().find(|it| it.vote).unwrap();
    let edit = ConfigEdit::PutDisk(DiskConfig { vote: false, ..voter });
    Directory::new(blank.directory()).edit_config(&[edit]).unwrap();
    blank.disks().into_iter().for_each(|disk| blank.launch(disk));
    assert!(refusal(&blank, "format").contains("3 or 5 disks"));
}
