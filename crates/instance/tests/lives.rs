//! Whole instances through evictions and restarts, in the simulator.

use std::time::Duration;

use bytes::Bytes;
use conclave_instance::Settings;
use conclave_instance::admin::{Error, Session};
use conclave_instance::status::InstanceState;
use conclave_instance::testing::{PATIENCE, SimulatedCluster};
use conclave_simulator::{Mayhem, World, simulate};
use conclave_types::NodeId;

const SECOND: Duration = Duration::from_secs(1);

async fn start(world: &World) -> SimulatedCluster {
    SimulatedCluster::start(world, 3, 4, Settings::varied(world, 512)).await
}

async fn attach(cluster: &SimulatedCluster, instance: Option<u16>) -> Result<Session, Error> {
    Session::attach(&cluster.world.runtime(), &cluster.deployment, instance.map(NodeId)).await
}

#[test]
fn an_evicted_incarnation_frees_its_memory_and_answers_nothing_stale() {
    simulate(0..8, |world| async move {
        let cluster = start(&world).await;
        let is_freed = conclave_pages::testing::watch_memory(&cluster.stack(3).unwrap().pages);
        let mut old = attach(&cluster, Some(3)).await.unwrap();
        old.create("file".into(), 4096, 2).await.unwrap();
        old.open("file".into()).await.unwrap();

        cluster.node(3).pause();
        world.sleep(20 * SECOND).await;
        let evicted = &cluster.status().await.instances[2];
        assert_eq!((evicted.state, evicted.member), (InstanceState::Evicted, false));
        cluster.node(3).resume();
        assert!(old.read(0, 4096).await.is_err());

        world.within(PATIENCE, cluster.whole()).await;
        world.until(10 * SECOND, &is_freed).await;
        // It is joining until it has read the catalog.
        world.until(SECOND, || cluster.has_loaded_catalog(3)).await;
        let rejoined = &cluster.status().await.instances[2];
        assert!(
            rejoined.state == InstanceState::Serving && rejoined.incarnation > evicted.incarnation
        );
    });
}

#[test]
fn an_instance_that_is_cut_off_turns_work_away() {
    simulate(0..4, |world| async move {
        let cluster = start(&world).await;
        world.partition(
            &[cluster.node(1)],
            &[cluster.disks(), cluster.nodes()[1..].to_vec()].concat(),
        );
        world.sleep(5 * SECOND).await;
        let refusal = attach(&cluster, Some(1)).await.err();
        assert_eq!(refusal, Some(Error::Failed("instance 1 is not serving".into())));
        attach(&cluster, None).await.unwrap().list().await.unwrap();
    });
}

#[test]
fn the_databases_own_files_can_only_be_listed() {
    simulate(0..1, |world| async move {
        let mut session = attach(&start(&world).await, None).await.unwrap();
        let before = session.list().await.unwrap();
        for name in before.iter().map(|file| file.name.clone()) {
            for refused in [
                session.truncate(name.clone(), 0).await,
                session.extend(name.clone(), 1 << 30).await,
                session.open(name.clone()).await.map(drop),
                session.delete(name).await,
            ] {
                assert!(matches!(refused, Err(Error::Failed(why)) if why.contains("database")));
            }
        }
        assert!(!before.is_empty() && session.write(0, Bytes::from("x")).await.is_err());
    });
}

#[test]
fn instances_come_through_any_faults_and_check_sound() {
    simulate(0..12, |world| async move {
        let cluster = start(&world).await;
        Mayhem::new(&[cluster.nodes(), cluster.disks()].concat()).run(&world, 30 * SECOND).await;
        world
            .heal_and_demand(PATIENCE, async {
                world.sleep(15 * SECOND).await;
                cluster.whole().await;
            })
            .await;
        let report = attach(&cluster, None).await.unwrap().check(false).await.unwrap();
        assert!(report.sound && report.trees > 0, "{report:?}");
    });
}

#[test]
fn a_drain_lets_a_command_finish_writing_its_file() {
    simulate(0..3, |world| async move {
        let cluster = SimulatedCluster::start(&world, 3, 4, Settings::varied(&world, 512)).await;
        let id = 1 + world.seed() as u16 % 3;
        let (runtime, through) = (world.runtime(), Some(conclave_types::NodeId(id)));
        let attach =
            conclave_instance::admin::Session::attach(&runtime, &cluster.deployment, through);
        let mut session = attach.await.unwrap();
        session.create("file".into(), 30, 2).await.unwrap();
        session.open("file".into()).await.unwrap();
        let write = async move {
            for offset in 0..30 {
                runtime.sleep(std::time::Duration::from_millis(100)).await;
                session.write(offset, vec![7].into()).await.expect("the drain has cut it off");
            }
        };
        tokio::join!(biased; write, cluster.stop(id, conclave_instance::Stop::Drain));
    });
}
