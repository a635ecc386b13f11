# The last repairs of a full server freed nothing on the others

**Found by** the simulator: `SCENARIO=5:9` of `a_set_with_unequal_disks_takes_about_as_much_again_as_is_deleted`, at `7ab19ba3`. The rule at fault is older than that.

**How it showed.** After 3.6% of the values had been deleted and compacted, the set took no new value. The large servers stayed 4 to 14 KB short of room.

**Cause.** The two small servers spent the room that they had gained on repairing their oldest missing pack, and were then full again. Watermarks describe a backlog in 64 runs, which are joined
into 16 gaps at most, and each claims the lowest level in it. That pack shared its run with the next one, so nobody vouched for it, and the large servers kept their whole copies.
A repair that goes on soon passes the end of its run. One that stops for lack of room does not, so up to an eighth of a backlog could be repaired in vain.

**Fix.** A run and a gap now also begin at the oldest of the packs of which the least is held. That cut takes the place of one of the eight at the widest spaces, so announcements are no larger.
With only this change, the same run had the same first 39 seconds. Then the floor fell, each large server gained 32 KB, and the set took values again.

**Limits.** Packs that are repaired out of turn, after an older one that is still missing, are summarized as before.

**Test.** `every_pack_that_has_been_repaired_in_turn_is_vouched_for`. Later commits give the seed another course.
