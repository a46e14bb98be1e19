//! Whether a cluster commits by itself, or follows another.
//!
//! ```text
//! primary ── Demote ──► demoted ── Follow ──► standby ── Promote ──► primary
//! ```
//!
//! A standby's timeline is the one that it will commit on, and its parent the one that it follows. So a demotion names
//! just one successor, and no timeline is ever that of two clusters, or that of one cluster twice.
//!
//! Rows name members, and both clusters count lives from the same start. So a standby *passes over* the lives that the
//! other has given out, and many more. They all count as evicted, and a member whose own life is among them joins anew.

use std::collections::BTreeMap;

use conclave_types::{Incarnation, Member, NodeId};
use serde::{Deserialize, Serialize};

use crate::record::{FORMATTER, Record};
use crate::{Demotion, Event, Refusal, Timeline, View};

/// So many restarts of an instance of the primary cost the standby's instance none.
const SPARE_LIVES: u64 = 1000;

/// The latest life of each node.
pub type Lives = BTreeMap<NodeId, Incarnation>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Primary,
    /// It commits nothing more, and has yet to be told where its successor's commits begin.
    Demoted,
    Standby,
}

/// Each names the timeline that it is meant for, so that one which comes late is refused.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RoleChange {
    Demote {
        timeline: u64,
        successor: u64,
    },
    /// Every member is passed over, since its memory is that of a primary. `own` is drawn at random.
    Follow {
        successor: u64,
        own: u64,
        lives: Lives,
    },
    PassOver {
        followed: u64,
        lives: Lives,
    },
    Promote {
        timeline: u64,
    },
}

impl View {
    pub fn role(&self) -> Role {
        match self.demotion {
            None => Role::Primary,
            Some(demotion) if self.timeline.parent == Some(demotion.successor) => Role::Standby,
            Some(_) => Role::Demoted,
        }
    }

    /// Whether `member` has to join anew.
    pub fn has_passed_over(&self, member: Member) -> bool {
        self.latest_lives.get(&member.node) > Some(&member.incarnation)
    }

    /// Whether all of another cluster's `lives` count as evicted here, and no member has to join anew.
    pub fn is_clear_of(&self, lives: &Lives) -> bool {
        let is_passed = |(node, life)| self.latest_lives.get(&node) > Some(&life);
        instances(lives).all(is_passed) && !self.members.iter().any(|&it| self.has_passed_over(it))
    }
}

fn instances(lives: &Lives) -> impl Iterator<Item = (NodeId, Incarnation)> {
    lives.iter().map(|(&node, &life)| (node, life)).filter(|&(node, _)| node != FORMATTER)
}

impl Record {
    fn pass_over(&mut self, lives: &Lives) {
        for (node, life) in instances(lives) {
            let own = self.view.latest_lives.entry(node).or_default();
            if *own <= life {
                *own = Incarnation(life.0 + SPARE_LIVES);
            }
        }
    }

    pub(crate) fn become_standby(&mut self, followed: u64, own: u64, lives: &Lives) {
        let since = self.epoch();
        self.view.timeline = Timeline { id: own, parent: Some(followed), since };
        self.view.demotion = Some(Demotion { since, successor: followed });
        self.pass_over(lives);
    }
}

impl RoleChange {
    pub(crate) fn edit(&self, draft: &mut Record) -> Result<(), Refusal> {
        let before = draft.view.clone();
        let (id, named) = (before.timeline.id, before.demotion.map(|it| it.successor));
        match (self, before.role()) {
            (&Self::Demote { timeline, successor }, Role::Primary)
                if timeline == id && before.timeline.parent != Some(successor) =>
            {
                draft.view.demotion = Some(Demotion { since: draft.epoch(), successor });
            }
            (&Self::Demote { successor, .. }, Role::Demoted) if named == Some(successor) => {}
            (Self::Follow { successor, own, lives }, Role::Demoted)
                if named == Some(*successor) =>
            {
                let mut all = before.latest_lives.clone();
                for (&node, &life) in lives {
                    all.entry(node).and_modify(|own| *own = life.max(*own)).or_insert(life);
                }
                draft.become_standby(*successor, *own, &all);
            }
            (Self::Follow { successor, .. }, Role::Standby) if named == Some(*successor) => {}
            (Self::PassOver { followed, lives }, Role::Standby) if named == Some(*followed) => {
                draft.pass_over(lives);
            }
            (&Self::Promote { timeline }, Role::Standby | Role::Primary)
                if timeline == id && before.is_clear_of(&Lives::new()) =>
            {
                draft.view.demotion = None;
            }
            _ => return Err(Refusal::RoleChanged),
        }
        if draft.view.role() != before.role() {
            draft.note(Event::RoleChanged(draft.view.role()));
        } else if draft.view != before {
            draft.note(Event::LivesPassedOver);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture;

    #[test]
    fn a_role_goes_round_one_way_and_each_step_may_be_repeated_until_the_next() {
        let mut record = fixture::first_record(2, 3, &[]);
        record = record.successor(&fixture::hindsight(Default::default()));
        let (timeline, member) = (record.view.timeline.id, record.view.members[0]);
        let lives = Lives::from([(member.node, Incarnation(7)), (NodeId(9), Incarnation(3))]);
        let demote = RoleChange::Demote { timeline, successor: 5 };
        let follow = RoleChange::Follow { successor: 5, own: 6, lives: lives.clone() };
        let (promote, refused) = (RoleChange::Promote { timeline: 6 }, Err(Refusal::RoleChanged));
        assert_eq!(follow.edit(&mut record), refused);
        assert_eq!([(); 2].map(|()| demote.edit(&mut record)), [Ok(()), Ok(())]);
        assert_eq!(RoleChange::Demote { timeline, successor: 4 }.edit(&mut record), refused);
        assert_eq!(RoleChange::Promote { timeline }.edit(&mut record), refused);
        assert_eq!([(); 2].map(|()| follow.edit(&mut record)), [Ok(()), Ok(())]);
        assert_eq!(promote.edit(&mut record), refused, "its members were those of a primary");

        for old in record.view.members.clone() {
            let member_info = record.member_infos[&old.node].clone();
            record.evict(old, crate::Reason::Left, Default::default());
            record.admit(crate::record::MemberInfo {
                member: record.next_life(old.node),
                ..member_info
            });
        }
        assert_eq!(record.view.members[0].incarnation, Incarnation(1008));
        assert!(record.view.is_clear_of(&lives));
        assert_eq!([(); 2].map(|()| promote.edit(&mut record)), [Ok(()), Ok(())]);
        assert_eq!((demote.edit(&mut record), record.view.role()), (refused, Role::Primary));
    }
}
