//! Losses beyond the fault bound: the state with which `cluster recover` begins a new generation (see
//! [`crate::recovery::disaster`]), and what an operator decides afterwards.

use std::sync::Arc;

use shardwright_api::{Op, Position, Refusal};

use super::Machine;
use crate::model::catalog::{Address, Recovery, Standing};
use crate::model::ids::SetId;
use crate::model::index;
use crate::model::membership::Membership;
use crate::model::meta::ClusterMeta;
use crate::model::seat::Voting;
use crate::model::set::Member;
use crate::model::stored::Format;
use crate::model::watermarks::Watermarks;
use crate::recovery::disaster::{Plan, skip_ahead};

impl Machine {
    /// Ends the history at the commit index, and begins the plan's generation. This is not a Raft entry: it is
    /// done to one stopped voter's index, which the others then copy as a snapshot.
    pub fn begin_generation(&mut self, plan: &Plan) -> index::Result<()> {
        let ClusterMeta { term, last_upload, .. } = self.meta;
        let tail = self.end_rehearsal()?;
        self.enter_format(Format::BASE)?;
        let meta = &mut self.meta;
        assert!(plan.generation > meta.generation(), "generations only rise");
        let generations = plan.generation.0 - meta.generation().0;
        let lost_from = meta.position + 1;
        meta.applied = skip_ahead(meta.applied, generations);
        meta.changed_at = meta.applied;
        meta.position = Position(skip_ahead(meta.position.0, generations));
        meta.term = term + 1;
        meta.lineage.skip_to(meta.applied, meta.term, plan.generation.0.into());

        // A move of the voters that was under way is over, in favour of the source's set.
        let voting_set = meta.numbering.set_of(plan.source);
        let voting = &mut Arc::make_mut(&mut meta.catalog).voting;
        *voting = Voting { set: voting_set, named_at: voting.named_at, ..Voting::default() };

        for (&id, set) in &mut meta.sets {
            let set = Arc::make_mut(set);
            // In the lost history, the gateways may have used any sequence number and then dropped
            // its packs.
            set.sessions.clear();
            for member in Arc::make_mut(&mut set.members) {
                // A server may have lost what it announced. The floors are kept: they only fall, so
                // the lost history allowed all the pruning that they do.
                member.watermarks = Watermarks::default();
                if id == voting_set {
                    let incarnation = plan.incarnation;
                    let since = meta.applied;
                    *member = Member { incarnation, since, ..Member::default() };
                } else if plan.removed_sets.contains(&id) {
                    // See `ClusterMeta::was_removed_in_lost_history`.
                    member.since = meta.applied - 1;
                }
            }
        }
        // The operator has vouched for the disks that the voters have now.
        meta.labels.remove(&voting_set);
        let voters = meta.newest_voters();
        meta.membership = Arc::new(Membership { voters, ..Membership::default() });

        Arc::make_mut(&mut meta.losses).recovered_at = meta.applied;

        let voters = meta.voters();
        let position = meta.position;
        let restored_to = meta.retained.skipped_before;
        let catalog = self.catalog();
        // No line before the last gap is shown anew, so that those which are fit into this one.
        let last_gap = catalog.recoveries.last().map(|it| it.position + 1).max(Some(restored_to));
        let disputed = plan.disputed_from.and(plan.disputed_from.max(last_gap));
        let disputed = disputed.filter(|&from| from < lost_from);
        catalog.recoveries.extend(disputed.map(|from| Recovery::fork(plan.generation, from)));
        catalog.recoveries.push(Recovery { generation: plan.generation, lost_from, position });
        // A new machine cannot announce its address until there is a leader, so the voters must
        // find each other by their configuration files.
        for voter in voters.servers() {
            if let Some(Address { standing, .. }) = catalog.addresses.get_mut(&voter) {
                *standing = Standing::of(false, standing.is_confirmed());
            }
        }
        self.add_history(&vec![Op::Recover { lost_from }], None);
        self.carry_over(tail, lost_from)?;
        for sizes in &plan.sets {
            self.add_last_set(sizes.clone(), false);
        }
        // Only a voter ends its own overruling, and no hand-over happens until it has.
        let overruled = self.meta.losses.overruled.clone();
        for (voter, at) in overruled.into_iter().filter(|&(voter, _)| !voters.contains(voter)) {
            self.reconcile(voter, at);
        }
        self.meta.last_upload = skip_ahead(last_upload, generations);
        self.suspend_access(Some(&plan.access));
        self.revoke_lost_tokens(generations);
        self.add_point();
        Ok(())
    }

    /// Lets the servers free the shares that they have kept since a recovery. Returns whether there
    /// may be any.
    pub(super) fn give_up_lost_writes(&mut self) -> bool {
        std::mem::take(&mut self.losses().recovered_at) > 0
    }

    /// Has the set's servers that have lost their shares accept the disks that they have now.
    pub(super) fn reopen(&mut self, set: SetId) -> Result<bool, Refusal> {
        self.meta.sets.get(&set).ok_or(Refusal::NoSuchSet)?;
        let applied = self.meta.applied;
        self.losses().reopened_at.insert(set, applied);
        Ok(true)
    }
}
