//! Telling any member how far the stream and its readers have come.

use serde::{Deserialize, Serialize};

use super::Collector;
use crate::tick::{Round, ask_all};
use crate::{Link, Result, Status};

/// What the stream must have before it is surveyed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    AsItIs,
    /// All commits that were acknowledged before the order.
    Acknowledged,
    /// All that had taken their positions by then.
    Positioned,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Survey {
    /// The last segment, if there is a stream.
    pub tip: Option<Link>,
    /// The feed's position there, which is the sum of the commits' spans. Without a stream, where the next would begin.
    pub offset: u64,
    pub status: Status,
}

impl Collector {
    pub(super) async fn survey(&self, reach: Reach) -> Result<Survey> {
        if reach == Reach::Positioned {
            ask_all(&self.pages, &self.pages.membership().view(), Round::OutwaitWriters).await?;
        }
        if reach != Reach::AsItIs {
            self.await_tick(false).await?;
        }
        self.await_state(|state| {
            let (tip, offset) = match state.register.spool {
                None => (None, state.register.first_offset()),
                Some(_) => state.live().map(|live| (Some(live.tip.link), live.tip.offset))?,
            };
            Some(Survey { tip, offset, status: state.register.status.clone() })
        })
        .await
    }
}
