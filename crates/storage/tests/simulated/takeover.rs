//! The control node is killed at every step of each operation, and its successor at some step of
//! the takeover. A step is anything that a disk is seen to do: a write, zeroing or a stamp.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_disk::Event;
use conclave_simulator::{BlocksWritten, Process, World, simulate};
use conclave_storage::{Error, Options};
use parking_lot::Mutex;

use crate::*;

const NODES: u16 = 4;
const OLD_SIZE: usize = 50_000;

#[derive(Clone, Copy, Debug)]
enum Operation {
    Create,
    Extend,
    Truncate,
    Delete,
}

impl Operation {
    async fn run(self, group: DiskGroup) -> Result<(), Error> {
        match self {
            Self::Create => group.create("file", 90_000, Options::plain()).await.map(drop),
            Self::Extend => group.extend("file", 90_000).await,
            Self::Truncate => group.truncate("file", 10_000).await,
            Self::Delete => group.delete("file").await,
        }
    }

    /// The file's contents before and after.
    fn outcomes(self) -> [Option<Vec<u8>>; 2] {
        let old = vec![1; OLD_SIZE];
        match self {
            Self::Create => [None, Some(vec![0; 90_000])],
            Self::Extend => [Some(old.clone()), Some([old, vec![0; 90_000 - OLD_SIZE]].concat())],
            Self::Truncate => [Some(old), Some(vec![1; 10_000])],
            Self::Delete => [Some(old), None],
        }
    }
}

#[test]
fn each_operation_is_whole_or_absent_wherever_the_control_node_dies() {
    let coverage = simulate(0..16, |world| async move {
        world.configure(|settings| settings.time_limit = Duration::from_secs(3600));
        let operations =
            [Operation::Create, Operation::Extend, Operation::Truncate, Operation::Delete];
        let operation = operations[world.seed() as usize % 4];
        let (asker_dies, successor_dies) = (world.seed() & 4 != 0, world.seed() & 8 != 0);
        // With the rests between short lives that production has.
        let shape = Shape { settings: Default::default(), ..Shape::new(NODES, 4) };
        let cluster = Cluster::start(&world, shape, testing::settings()).await;
        let trap = Trap::new(&world);
        for step in 1.. {
            if !kill_at(&cluster, &trap, operation, step, asker_dies, successor_dies).await {
                assert!(step > 8, "{operation:?} took only {step} steps");
                break;
            }
        }
    });
    coverage.assert_reached(&[
        "storage: a request was sent again after a takeover",
        "storage: a request had taken effect before the takeover",
        "storage: a new control node finished a quarantine",
        "storage: the copies of the metadata log were made equal",
    ]);
}

/// Returns whether the operation had that many steps.
async fn kill_at(
    cluster: &Cluster,
    trap: &Trap,
    operation: Operation,
    step: u32,
    asker_dies: bool,
    successor_dies: bool,
) -> bool {
    let (world, [before, after]) = (&cluster.world, operation.outcomes());
    let control = cluster.control().await;
    let others: Vec<u16> = (1..=NODES).filter(|node| *node != control).collect();
    let (successor, witness) = (others[0], cluster.group(others[2]).await);
    let empty = used_bytes(&witness).await;
    if let Some(contents) = &before {
        let file = witness.create("file", OLD_SIZE as u64, Options::plain()).await.unwrap();
        file.write(0, Bytes::from(contents.clone()), Priority::Read).await.unwrap();
    }

    trap.arm(cluster.node(control), step);
    let asker = cluster.next_life(if asker_dies { control } else { others[2] }).await;
    let answer = asker.runtime.spawn_owned(operation.run(asker.layers.clone()));
    let second_death = async {
        let membership = cluster.next_life(successor).await.membership;
        while successor_dies && membership.view().control.node.0 == control {
            membership.view_after(membership.view().epoch).await.unwrap();
        }
        if successor_dies {
            world.sleep(world.random_duration(Duration::ZERO..Duration::from_millis(15))).await;
            cluster.node(successor).kill();
        }
        std::future::pending::<()>().await
    };
    let settle = async {
        let answer = answer.await;
        let sprung = trap.disarm();
        witness.status().await.unwrap();
        (answer, sprung)
    };
    let (answer, sprung) = tokio::select! {
        biased;
        () = second_death => unreachable!(),
        outcome = world.within(PATIENCE, settle) => outcome,
    };

    let found = match witness.open_file("file").await {
        Ok(file) => Some(read_all(&file).await.to_vec()),
        Err(_) => None,
    };
    match answer {
        // A request that was sent twice would have failed the second time.
        Ok(answer) => assert!(answer == Ok(()) && found == after, "step {step}: {answer:?}"),
        Err(_) => assert!(found == before || found == after, "step {step} left half an operation"),
    }
    (1..=NODES)
        .map(|node| cluster.node(node))
        .filter(|node| !node.is_alive())
        .for_each(|node| drop(node.restart()));
    assert_nothing_leaked(cluster, &witness, found, empty).await;
    sprung
}

async fn assert_nothing_leaked(
    cluster: &Cluster,
    group: &DiskGroup,
    found: Option<Vec<u8>>,
    empty: u64,
) {
    if let Some(mut contents) = found {
        // What was cut off must not come back.
        group.extend("file", 100_000).await.unwrap();
        contents.resize(100_000, 0);
        assert!(read_all(&group.open_file("file").await.unwrap()).await == contents);
    }
    assert_sound(cluster).await;
    group.delete("file").await.ok();
    while group.status().await.unwrap().quarantined_bytes > 0 {
        cluster.world.sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(used_bytes(group).await, empty);
}

/// Kills a process once the disks have done so many things.
#[derive(Clone, Default)]
struct Trap(Arc<Mutex<Option<(Process, u32)>>>);

impl Trap {
    fn new(world: &World) -> Self {
        let trap = Self::default();
        let on_write = trap.clone();
        world.observe(move |_, _: &BlocksWritten| on_write.step());
        let on_zeros = trap.clone();
        world.observe(move |_, event: &Event| {
            if matches!(event, Event::Written { data: None, .. }) {
                on_zeros.step();
            }
        });
        trap
    }

    fn arm(&self, victim: Process, steps: u32) {
        *self.0.lock() = Some((victim, steps));
    }

    fn step(&self) {
        let mut armed = self.0.lock();
        if let Some((_, steps)) = &mut *armed {
            *steps -= 1;
        }
        let sprung = armed.take_if(|(_, steps)| *steps == 0);
        drop(armed);
        sprung.into_iter().for_each(|(victim, _)| victim.kill());
    }

    /// Returns whether it had been sprung.
    fn disarm(&self) -> bool {
        self.0.lock().take().is_none()
    }
}
