//! Clusters that have been through very many epochs.

use conclave_cluster::testing::Shape;
use conclave_cluster::{Change, HISTORY_LENGTH};
use conclave_disk::ControlClient;
use conclave_simulator::simulate;
use conclave_types::DiskId;

use crate::harness::*;

/// The bytes of the longest heartbeat and of the record, as a vote disk has them.
async fn sizes(cluster: &Cluster) -> (usize, usize) {
    cluster.world.sleep(millis(300)).await;
    let (config, view) = (cluster.shape.config(), cluster.whole().await);
    let (runtime, endpoint) = (cluster.world.runtime(), view.endpoint(DiskId(1)));
    let client = ControlClient::new(&runtime, &config.credentials, endpoint, &config.settings.disk);
    let survey = client.survey().await.unwrap();
    let longest = survey.slots.iter().map(|slot| slot.payload.len()).max().unwrap();
    (longest, survey.record.unwrap().payload.len())
}

#[test]
fn heartbeats_and_records_stay_as_small_as_they_were_through_five_thousand_epochs() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, Shape::new(3, 3)).await;
        let mut young = None;
        for round in 0..50_u16 {
            for step in 0..100_u16 {
                let member = membership(&cluster, step % 3 + 1);
                let expected = cluster.whole().await.storage_root.clone();
                let new = step.to_le_bytes().to_vec().into();
                let view = member.propose(Change::SetStorageRoot { expected, new }).await.unwrap();
                member.note_recovery(view.epoch, millis(300));
            }
            let leaver = round % 3 + 1;
            membership(&cluster, leaver).drain().await.unwrap();
            membership(&cluster, leaver).leave().await;
            world.within(seconds(1), cluster.whole()).await;
            let (beat, record) = sizes(&cluster).await;
            let &mut (young_beat, young_record) = young.get_or_insert((beat, record));
            assert!(beat <= young_beat * 3 / 2, "a heartbeat grew from {young_beat} to {beat}");
            assert!(record <= young_record * 3 / 2, "a record grew to {record}");
        }
        assert_eq!(membership(&cluster, 1).history().len(), HISTORY_LENGTH);
        cluster.node(1).kill();
        world.within(millis(100), cluster.members([2, 3])).await;
    });
}
