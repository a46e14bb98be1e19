use super::*;
use crate::peers::roster::tests::roster;

const PAGE: PageId = PageId(7);

impl Outbox for Vec<(u16, Message)> {
    fn send(&mut self, _: &Roster, to: NodeId, message: Message) {
        self.push((to.0, message));
    }
}

/// The partition of `PAGE`, and the four members: its lock master first.
struct Scene {
    directory: Directory,
    nodes: [u16; 4],
}

impl Scene {
    fn new() -> Self {
        let (partition, roster) = (Partition::of(PAGE), Arc::new(roster(1, &[1, 2, 3, 4])));
        let master = roster.master(partition).unwrap();
        let mut nodes = [1, 2, 3, 4];
        nodes.swap(0, usize::from(master.0) - 1);
        Self { directory: Directory::new(partition, master, roster), nodes }
    }

    fn hear(&mut self, from: u16, message: ToDirectory) -> Vec<(u16, ToHolder)> {
        let mut sent = Vec::new();
        self.directory.handle(NodeId(from), PAGE, message, &mut sent);
        to_holders(sent)
    }

    fn request(&mut self, from: u16, mode: Mode, age: u64) -> Vec<(u16, ToHolder)> {
        let holds = self.directory.holders_of(PAGE).all.contains(NodeId(from));
        self.hear(
            from,
            ToDirectory::Request { mode, age: Age::of(age), holds, warm_spare_copy: None },
        )
    }

    fn adopt(&mut self, generation: u64, nodes: &[u16]) -> Vec<(u16, Message)> {
        let mut sent = Vec::new();
        self.directory.adopt(Arc::new(roster(generation, nodes)), &mut sent);
        sent
    }
}

fn to_holders(sent: Vec<(u16, Message)>) -> Vec<(u16, ToHolder)> {
    let unwrap = |(to, message)| match message {
        Message::ToHolder(PAGE, message) => (to, message),
        other => panic!("unexpected {other:?}"),
    };
    sent.into_iter().map(unwrap).collect()
}

fn send_to(node: u16, mode: Mode, age: u64) -> ToHolder {
    ToHolder::Recall(Demand::Send(NodeId(node), mode, None), Age::of(age))
}

#[test]
fn copies_are_dropped_before_the_owner_passes_the_page_on() {
    let mut scene = Scene::new();
    assert_eq!(scene.request(1, Mode::Shared, 1), [(1, ToHolder::GrantFromDisk)]);
    assert_eq!(scene.request(2, Mode::Shared, 2), [(1, send_to(2, Mode::Shared, 2))]);
    assert_eq!(scene.hear(2, ToDirectory::Received), []);
    let drop = ToHolder::Recall(Demand::Drop, Age::of(3));
    assert_eq!(scene.request(3, Mode::Exclusive, 3), [(2, drop)]);
    assert_eq!(scene.hear(2, ToDirectory::Dropped), [(1, send_to(3, Mode::Exclusive, 3))]);
}

#[test]
fn an_older_waiter_urges_the_holder_and_is_served_first() {
    let mut scene = Scene::new();
    scene.request(1, Mode::Exclusive, 5);
    scene.request(2, Mode::Exclusive, 9);
    assert_eq!(scene.request(3, Mode::Exclusive, 10), []);
    assert_eq!(scene.request(4, Mode::Exclusive, 2), [(1, ToHolder::Urge(Age::of(2)))]);
    assert_eq!(scene.hear(2, ToDirectory::Received), [(2, send_to(4, Mode::Exclusive, 2))]);
}

#[test]
fn a_recall_that_crosses_an_eviction_ends_at_the_disk_and_leaves_nothing_behind() {
    let mut scene = Scene::new();
    scene.request(1, Mode::Exclusive, 1);
    scene.request(2, Mode::Exclusive, 2);
    assert_eq!(scene.hear(1, ToDirectory::Evicted), []);
    assert_eq!(scene.hear(1, ToDirectory::Dropped), [(2, ToHolder::GrantFromDisk)]);
    scene.hear(2, ToDirectory::Evicted);
    assert!(scene.directory.holders.is_empty() && scene.directory.work.is_empty());
}

#[test]
fn a_dead_owners_page_waits_for_the_logs_even_if_a_survivor_shares_it() {
    let mut scene = Scene::new();
    let [master, owner, sharer, writer] = scene.nodes;
    scene.request(owner, Mode::Exclusive, 1);
    scene.request(sharer, Mode::Shared, 2);
    scene.hear(sharer, ToDirectory::Received);
    scene.adopt(2, &[master, sharer, writer]);

    let (directory, mut sent) = (&mut scene.directory, Vec::new());
    let holdings = ToPartition::Holdings(vec![Holding { page: PAGE, is_owner: false }]);
    directory.handle_partition(NodeId(sharer), holdings, &mut sent);
    assert_eq!(directory.end_reconfiguration(&mut sent), Some(Selection::Pages(vec![PAGE])));
    assert_eq!(scene.request(writer, Mode::Exclusive, 3), []);
    scene.directory.handle_partition(NodeId(master), ToPartition::Recovered(vec![PAGE]), &mut sent);
    assert_eq!(to_holders(sent), [(sharer, ToHolder::Recall(Demand::Drop, Age::of(3)))]);
}

#[test]
fn a_bystanders_death_blocks_nothing() {
    let mut scene = Scene::new();
    let [master, owner, writer, _] = scene.nodes;
    scene.request(owner, Mode::Exclusive, 1);
    assert_eq!(scene.adopt(2, &[master, owner, writer]), []);
    let recall = send_to(writer, Mode::Exclusive, 2);
    assert_eq!(scene.request(writer, Mode::Exclusive, 2), [(owner, recall)]);
}

#[test]
fn a_page_in_transit_at_a_death_stays_suspect_through_further_generations() {
    let mut scene = Scene::new();
    let [master, owner, receiver, other] = scene.nodes;
    scene.request(owner, Mode::Exclusive, 1);
    scene.request(receiver, Mode::Exclusive, 2);
    scene.adopt(2, &[master, owner, other]);
    scene.adopt(3, &[master, owner, receiver, other]);
    assert_eq!(
        scene.directory.end_reconfiguration(&mut Vec::new()),
        Some(Selection::Pages(vec![PAGE]))
    );
}
