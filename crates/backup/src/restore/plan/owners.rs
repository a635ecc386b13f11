//! Deciding whether a bucket of the cluster may stand for the head's of the same name.
//!
//! A name passes from one owner to the next, and rights go by names. So two buckets become one only if that
//! lets nobody at the other's objects, or if the operator says so.

use super::{Act, Changed, Cluster, Planner, Resolution, Standing, Subject};

impl Planner<'_> {
    /// Whether a bucket that the cluster lacks is left out. Another head may have brought a credential that
    /// waits for the next bucket of its name.
    pub(super) fn is_left_to_next_owner(&mut self, bucket: &String) -> bool {
        let what = "may be another than the one that a key or token of the cluster waits for";
        let is_left = self.cluster.relation.has_other_restore
            && self.holders.own.contains(bucket)
            && !self.replaces(Standing::Unknown, Subject::Bucket(bucket.clone()), what);
        if is_left {
            self.plan.new_buckets.remove(bucket);
            self.plan.doubtful.insert(bucket.clone());
            self.plan.closed.insert(bucket.clone());
        }
        is_left
    }

    /// `has_heads_value` says that the cluster's bucket holds something of the head's.
    pub(super) fn plan_owner(
        &mut self,
        bucket: &String,
        has_own_writes: bool,
        has_heads_value: bool,
    ) {
        let Cluster { relation, origins, .. } = self.cluster;
        let (origin, deleted) =
            (origins.get(bucket), relation.changed(Act::DeleteBucket(bucket.clone())));
        // A recovery gives what it replays another position, and so a bucket another identity.
        let known =
            origin.filter(|it| it.is_restored || !relation.replays.contains_key(&it.created_at));
        let is_same = match known.zip(self.head.identities.get(bucket)) {
            Some((own, identity)) => own.identity == *identity,
            None if self.is_shared(bucket) => {
                relation.includes_head || self.plan.seen.lasting.contains(bucket)
            }
            None => has_heads_value && deleted.at().is_none(),
        };
        if is_same {
            return;
        }
        self.plan.others.insert(bucket.clone());
        let is_restored = origin.is_some_and(|it| it.is_restored);
        // A cluster serves from its first restore on, so a later bucket may be any customer's.
        let is_made_for_it = origin.filter(|it| !it.is_restored).is_some_and(|it| {
            relation.is_stranger_to(bucket) && !relation.has_restored_before(it.created_at)
                || relation.restorer(it.created_at) == Some(self.head.point)
        });
        let may_have_passed_on = is_restored || relation.includes_head || deleted != Changed::No;
        let is_behind = self.is_shared(bucket) && !has_own_writes;
        let is_contested = self.holders.own.contains(bucket)
            || self.holders.former.contains(bucket) && !is_behind
            || self.holders.heads.contains(bucket) && may_have_passed_on && !is_behind;
        let what = "may be another than the head's, and they have different keys or tokens";
        if is_contested
            && !is_made_for_it
            && !self.replaces(Standing::Unknown, Subject::Bucket(bucket.clone()), what)
        {
            self.plan.foreign.insert(bucket.clone());
            self.plan.closed.insert(bucket.clone());
        } else if is_made_for_it
            || is_behind
            || !may_have_passed_on
            || self.options.resolution == Some(Resolution::Overwrite)
        {
            self.plan.adopted.insert(bucket.clone());
        }
    }
}
