//! What the disks' servers remember of the writes of logs (invariant 10).

use conclave_disk::{Notes, Topic};
use conclave_types::DiskId;

use super::Disks;
use crate::Error;

impl Disks {
    /// The highest receipts on the online disks that are `wanted`.
    pub async fn receipts(&self, wanted: impl Fn(DiskId) -> bool) -> Result<Notes, Error> {
        self.catch_up().await?;
        'again: loop {
            let (routes, mut highest) = (self.routes()?, Notes::default());
            let disks = routes.links.keys().copied().filter(|&disk| wanted(disk));
            let ask = |disk| Some(routes.online(disk)?.receipts(&Notes::default()));
            for answer in Vec::from_iter(disks.filter_map(ask)) {
                match answer.await {
                    Ok(receipts) => highest.merge(&receipts),
                    Err(error) => {
                        self.before_retry(&routes, Some(error)).await?;
                        continue 'again;
                    }
                }
            }
            return Ok(highest);
        }
    }

    /// Gives `disk` the receipts for what was copied to it, among others. Returns whether it could, as
    /// [`Disks::copy_to`] does.
    pub async fn hand_on_receipts(&self, disk: DiskId) -> Result<bool, Error> {
        let (receipts, routes) = (self.receipts(|_| true).await?, self.routes()?);
        let Some(client) = routes.client(disk) else { return Ok(false) };
        let mut receipts = receipts.at_second_hand();
        // A takeover demands all that has a receipt, and a frame that is under way may reach one disk only.
        receipts.set(Topic::Metadata, *self.metadata_receipt.lock());
        Ok(client.receipts(&receipts).await.is_ok())
    }
}

#[cfg(test)]
mod tests {
    use conclave_cluster::Note;
    use conclave_cluster::testing::disk_address;
    use conclave_disk::Priority;
    use conclave_runtime::Watched;
    use conclave_simulator::{Probe, simulate};
    use conclave_types::NodeId;

    use super::*;
    use crate::mirror::{Payload, Span};
    use crate::testing::{self, Shape};
    use crate::{Location, NewDisk, Options, Reshape};

    /// A move or a resync may yet overwrite what these take, if it reaches no other copy.
    #[test]
    fn a_copy_that_is_not_yet_read_gets_no_receipt_at_first_hand() {
        simulate(0..1, |world| async move {
            let cluster = testing::start(&world, Shape::new(2, 4), testing::settings()).await;
            let control = cluster.whole().await.control.node.0;
            let group = cluster.next_life(3 - control).await.layers;
            let is_resyncing = Watched::new(false);
            let shared = is_resyncing.clone();
            world.observe(move |origin, Probe(name)| {
                if name.starts_with("storage: a disk was compared") {
                    origin.process.pause();
                    shared.set(true);
                }
            });
            cluster.disk(2).restart();
            is_resyncing.wait_for(|it| it.then_some(())).await;
            let on = |disk| Location { disk: DiskId(disk), extent: 100 };
            let (mirrors, shadows) = ([1, 2].map(on).into_iter(), [on(3)].into_iter());
            let span =
                Span { mirrors: mirrors.collect(), shadows: shadows.collect(), bytes: 0..4096 };
            let (disks, topic, note) =
                (&group.node().disks, Topic::OwnLog(NodeId(1)), Note([1; 3]));
            let payload = Payload::Receipted(vec![7; 4096].into(), (topic, note));
            disks.write(&Vec::from_iter(disks.puts(&span, payload)), Priority::Redo).await.unwrap();
            for disk in 1..=3 {
                let asked = disks
                    .routes()
                    .unwrap()
                    .client(DiskId(disk))
                    .unwrap()
                    .receipts(&Notes::default());
                let receipts = asked.await.unwrap();
                assert_eq!(receipts.on(topic) == note, disk == 1);
                assert_eq!(receipts.at_second_hand().on(topic.at_second_hand()), note);
            }
        });
    }

    /// The frame reaches one disk alone, its writer dies, and that disk returns blank.
    #[test]
    fn no_receipt_is_handed_on_for_a_frame_of_the_metadata_that_is_under_way() {
        simulate(0..2, |world| async move {
            let shape = Shape { failure_groups: 2, ..Shape::new(2, 4) };
            let cluster = testing::start(&world, shape, testing::settings()).await;
            let control = cluster.whole().await.control.node.0;
            let group = cluster.next_life(control).await.layers;
            group.create("file", 0, Options::database()).await.unwrap();
            let (disks, map) = (&group.node().disks, group.node().maps.metadata_map());
            let holders = Vec::from_iter(map.extents.mirrors(0).iter().map(|it| it.disk));
            let bystander = (1..=4).map(DiskId).find(|it| !holders.contains(it)).unwrap();
            let reached = holders[world.seed() as usize % 2];
            let Note([epoch, checkpoint, end]) =
                disks.receipts(|_| true).await.unwrap().on(Topic::Metadata);
            let next = Notes::of(Topic::Metadata, Note([epoch, checkpoint, end + (4096 << 32)]));
            disks.routes().unwrap().client(reached).unwrap().receipts(&next).await.unwrap();
            assert!(disks.hand_on_receipts(bystander).await.unwrap());

            cluster.node(control).kill();
            cluster.disk(reached.0).kill();
            cluster.drive(reached.0).wipe();
            cluster.disk(reached.0).restart();
            let group = cluster.next_life(3 - control).await.layers;
            let names = world.runtime().timeout(testing::PATIENCE, group.names("")).await;
            assert_eq!(names.ok(), Some(Ok(vec!["file".to_owned()])), "one blank disk stops all");
        });
    }

    #[test]
    fn the_receipts_of_the_metadata_move_with_it() {
        simulate(0..2, |world| async move {
            let cluster = testing::start(&world, Shape::new(2, 3), testing::settings()).await;
            let control = cluster.whole().await.control.node.0;
            let group = cluster.next_life(3 - control).await.layers;
            let is_moved = Watched::new(false);
            let shared = is_moved.clone();
            // Its next write would give the new copy a receipt too.
            world.observe(move |origin, Probe(name)| {
                if *name == "storage: step metadata moved" {
                    origin.process.pause();
                    shared.set(true);
                }
            });
            cluster.shape.start_disk(&world, 4);
            let (id, capacity_bytes) = (DiskId(4), cluster.shape.disk_capacity);
            let new = NewDisk { id, address: disk_address(4), failure_group: 4, capacity_bytes };
            let order = Reshape { add: Some(new), remove: Some(DiskId(3)), ..Reshape::default() };
            group.reshape(order).await.unwrap();
            is_moved.wait_for(|it| it.then_some(())).await;
            let disks = &group.node().disks;
            let last = disks.receipts(|_| true).await.unwrap().on(Topic::Metadata);
            assert_eq!(disks.receipts(|it| it == id).await.unwrap().on(Topic::Metadata), last);
        });
    }
}
