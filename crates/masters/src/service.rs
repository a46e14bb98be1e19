//! What is kept at masters, as this layer sees it.

use std::hash::Hash;
use std::sync::Arc;

use conclave_mesh::Channel;
use conclave_types::Member;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::views::Gone;

conclave_types::number_type! {
    /// Rises with each change of a domain's master, by one or more.
    Term(u64)
}

/// Who has a domain in one term. Without a master it is *vacant*, and nobody holds anything in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mastership {
    pub term: Term,
    pub master: Option<Member>,
}

/// The services. The numbers begin their stored keys.
#[derive(Clone, Copy, Debug)]
pub enum Kind {
    Locks = 1,
    Sequences = 2,
}

impl Kind {
    pub(crate) fn channel(self) -> Channel {
        match self {
            Self::Locks => Channel::Locks,
            Self::Sequences => Channel::Sequences,
        }
    }
}

/// One member's part in something that is kept at masters.
///
/// `adopt`, `serve` and `forget` each run alone, while `receive` may run on several threads. All four must
/// be quick. They may call any method of [`crate::Masters`] that does not wait.
pub trait Service: Send + Sync + Sized + 'static {
    /// Its encoding is stored.
    type Domain: Copy + Ord + Hash + std::fmt::Debug + Serialize + DeserializeOwned + Send + Sync;
    /// What one member holds in one domain.
    type Report: Serialize + DeserializeOwned + Send + Sync;
    type Message: Serialize + DeserializeOwned + Send + Sync;

    const KIND: Kind;

    /// A new term has begun. This member stops mastering the domain, and returns what it holds there.
    /// No request of an earlier term will be answered, so whoever waits must ask again.
    fn adopt(&self, domain: Self::Domain, new: Mastership) -> Self::Report;

    /// The roll call is over, and this member is the master from now until the next `adopt`.
    fn serve(&self, domain: Self::Domain, term: Term, reports: Vec<(Member, Self::Report)>);

    /// A message of the adopted term has come.
    fn receive(&self, from: Member, domain: Self::Domain, term: Term, message: Self::Message);

    /// More members may be gone now. This precedes any first [`serve`](Self::serve).
    fn forget(&self, _gone: &Gone) {}

    /// Who had best get the domain, if its master has died or is draining.
    fn heir(&self, domain: Self::Domain) -> Member;

    /// Runs on a master just before it gives these domains up. A new term is sure to follow.
    fn resign(
        self: Arc<Self>,
        _domains: Vec<(Self::Domain, Term)>,
    ) -> impl Future<Output = ()> + Send {
        async {}
    }
}
