//! What must have happened before what. If that goes round in a circle, no order of the
//! transactions explains their answers.

use petgraph::algo::{astar, kosaraju_scc};
use petgraph::graph::{DiGraph, NodeIndex};
use petgraph::visit::EdgeRef;

use crate::record::Moment;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// The next appended after this one did.
    Overwritten,
    /// The next read what this one appended.
    Seen,
    /// This one read a list without what the next appended.
    Missed,
    /// This one had ended when the next was sent.
    RealTime,
}

/// Transactions are known by their numbers, from zero.
pub struct Order {
    graph: DiGraph<(), Reason>,
    transactions: usize,
}

impl Order {
    /// Takes each transaction's start and end. Real time is a chain with a link for each end, which
    /// takes three edges a transaction where the pairs would take billions.
    pub fn new(spans: &[(Moment, Moment)]) -> Self {
        let mut order = Self { graph: DiGraph::new(), transactions: spans.len() };
        for _ in 0..2 * spans.len() {
            order.graph.add_node(());
        }
        let mut by_end: Vec<usize> = (0..spans.len()).collect();
        by_end.sort_by_key(|&transaction| spans[transaction].1);
        let link = |rank| spans.len() + rank;
        for (rank, &transaction) in by_end.iter().enumerate() {
            order.require(transaction, link(rank), Reason::RealTime);
            order.require(link(rank.saturating_sub(1)), link(rank), Reason::RealTime);
            let ended = by_end.partition_point(|&other| spans[other].1 < spans[transaction].0);
            if ended > 0 {
                order.require(link(ended - 1), transaction, Reason::RealTime);
            }
        }
        order
    }

    pub fn require(&mut self, earlier: usize, later: usize, reason: Reason) {
        if earlier != later {
            self.graph.add_edge(NodeIndex::new(earlier), NodeIndex::new(later), reason);
        }
    }

    /// A short cycle from each tangle of them: its transactions, and why each precedes the next.
    pub fn cycles(&self) -> impl Iterator<Item = Vec<(usize, Reason)>> {
        let tangles = kosaraju_scc(&self.graph).into_iter().filter(|nodes| nodes.len() > 1);
        tangles.map(|nodes| self.cycle_in(nodes))
    }

    fn cycle_in(&self, mut nodes: Vec<NodeIndex>) -> Vec<(usize, Reason)> {
        nodes.sort_unstable();
        let is_transaction = |node: NodeIndex| node.index() < self.transactions;
        let mut edges = nodes.iter().flat_map(|&node| self.graph.edges(node));
        let closing = edges
            .find(|edge| {
                *edge.weight() != Reason::RealTime && nodes.binary_search(&edge.target()).is_ok()
            })
            .expect("time alone makes no cycle");
        let is_goal = |node| node == closing.source();
        let way_back = astar(
            &self.graph,
            closing.target(),
            is_goal,
            |edge| u32::from(is_transaction(edge.target())),
            |_| 0,
        );
        let (_, path) = way_back.expect("both ends are in one tangle");
        let steps = path.iter().zip(path.iter().cycle().skip(1));
        let step = |(&from, &to): (&NodeIndex, &NodeIndex)| {
            (from.index(), self.graph[self.graph.find_edge(from, to).expect("the path took it")])
        };
        steps.filter(|(from, _)| is_transaction(**from)).map(step).collect()
    }
}
