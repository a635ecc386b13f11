//! Faults that last for as long as the checks that follow them.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Command, Condition, Key};
use shardwright_env::DiskImage;

use super::{ActiveGrayFaults, replace_disk};
use crate::check;
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::history::Request;
use crate::network::{LANES, Link};
use crate::rng::SimRng;
use crate::trace::{count, say};

/// A delay of a disk that outlasts [`crash_with_longest_logs_on`].
const HANG: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
enum FailureMode {
    Down(End),
    Paused,
    Deaf,
    Mute,
    Isolated,
    FullDisk,
}

/// Servers that are out of action, each in a way of its own.
pub struct Disabled(Vec<(usize, FailureMode)>);

impl Disabled {
    /// Disables F servers in every set, and more in one that is to be `lost`. Returns those that are
    /// left, too.
    pub fn all_but_a_majority(
        cluster: &Arc<Cluster>,
        lost: Option<usize>,
    ) -> (Disabled, Vec<usize>) {
        count(match lost {
            None => "fault: F servers of each set out of action permanently",
            Some(_) => "fault: a set without a majority permanently",
        });
        let (victims, sound) = split(cluster, lost, &mut cluster.world.with_rng(SimRng::fork));
        (Disabled::new(cluster, &victims), sound)
    }

    pub fn new(cluster: &Arc<Cluster>, victims: &[usize]) -> Disabled {
        use FailureMode::*;
        let all = [Down(End::Kill), Down(End::PowerCut), Paused, Deaf, Mute, Isolated, FullDisk];
        let afflict = |&id: &usize| (id, cluster.world.with_rng(|rng| rng.pick(&all)));
        let disabled: Vec<_> = victims.iter().map(afflict).collect();
        say(format_args!("out of action: {disabled:?}"));
        for &(id, mode) in &disabled {
            cluster.start(id);
            match mode {
                Down(end) => {
                    cluster.stop(id, end);
                    cluster.server(id).holds += 1;
                }
                Paused => {
                    cluster.process(id).into_iter().for_each(|(pid, _)| cluster.world.pause(pid))
                }
                Deaf | Mute | Isolated => cluster.network.cut(&links(cluster, id, mode)),
                FullDisk => {
                    cluster.server(id).may_stop = true;
                    cluster.server(id).disk_failures += 1;
                    cluster.limit_disk(id, 0);
                }
            }
        }
        Disabled(disabled)
    }

    pub fn restore(self, cluster: &Arc<Cluster>) {
        use FailureMode::*;
        say(format_args!("back in action: {:?}", self.0));
        for (id, mode) in self.0 {
            match mode {
                Down(_) => cluster.server(id).holds -= 1,
                Paused => {
                    cluster.process(id).into_iter().for_each(|(pid, _)| cluster.world.resume(pid))
                }
                Deaf | Mute | Isolated => cluster.network.heal(&links(cluster, id, mode)),
                FullDisk => {
                    cluster.server(id).disk_failures -= 1;
                    cluster.disk(id).set_capacity(None);
                }
            }
            cluster.start(id);
        }
    }
}

fn links(cluster: &Cluster, id: usize, mode: FailureMode) -> Vec<Link> {
    let ends = cluster.ids().filter(|&peer| peer != id).flat_map(|peer| [(id, peer), (peer, id)]);
    let is_cut = |&(from, _): &(usize, usize)| match mode {
        FailureMode::Deaf => from != id,
        FailureMode::Mute => from == id,
        _ => true,
    };
    ends.filter(is_cut).flat_map(|(from, to)| LANES.map(|lane| Link { from, to, lane })).collect()
}

/// Gives F servers of every set gray faults that last, and often restarts all servers into that. The
/// others must serve within the time that promise 4 allows, and go on doing so.
pub async fn outlast_gray_minorities(cluster: &Arc<Cluster>) {
    let mut rng = cluster.world.with_rng(SimRng::fork);
    cluster.ids().for_each(|id| cluster.start(id));
    if rng.chance(0.5) {
        check::serves(cluster, &cluster.present()).await;
    }
    let (mut faulty, sound) = split(cluster, None, &mut rng);
    let (voters, subscribers) = sound.split_at(cluster.shape.threshold());
    if rng.chance(0.7) {
        count("fault: a restart of all, with F servers of each set permanently faulty");
        faulty.sort_by_key(|&id| !cluster.leads(id));
        if faulty.first().is_some_and(|&id| cluster.leads(id)) {
            let minority =
                Vec::from_iter(faulty.iter().copied().filter(|&id| cluster.set_of(id) == 0));
            if crash_with_longest_logs_on(cluster, &minority, &voters[..rng.below(2)]).await {
                count("fault: faulty voters have the longest logs");
            }
        }
        cluster.present().into_iter().for_each(|id| cluster.stop(id, End::PowerCut));
    } else {
        count("fault: F servers of each set get permanent gray faults");
    }
    say(format_args!("{faulty:?} are permanently faulty"));
    let active = ActiveGrayFaults::at_random(cluster, &faulty, &mut rng);
    cluster.ids().for_each(|id| cluster.start(id));

    for _ in 0..2 {
        let gateways = [rng.sample(voters.to_vec(), 3), rng.sample(subscribers.to_vec(), 2)];
        check::writes_within(cluster, &gateways.concat(), check::MAJORITY_LIMIT).await;
        cluster.sleep(rng.millis(500..=7000)).await;
    }
    check::serves(cluster, &sound).await;
    active.heal().await;
}

/// Divides every set into F servers and the majority that is left, set by set. The harmed servers are
/// among the former, since they count anyway, and half of the time the leader is. A set that is to be
/// `lost` is left with less than a majority.
fn split(cluster: &Cluster, lost: Option<usize>, rng: &mut SimRng) -> (Vec<usize>, Vec<usize>) {
    let leader = cluster.leader().filter(|_| rng.chance(0.5));
    let (mut victims, mut sound, majority) = (Vec::new(), Vec::new(), cluster.shape.threshold());
    for set in cluster.sets() {
        let mut members = rng.sample(cluster.members(set).collect(), usize::MAX);
        members.sort_by_key(|&id| (cluster.is_harmed(id), Some(id) == leader));
        let left = if Some(set) == lost { rng.below(majority) } else { majority };
        victims.extend(members.split_off(left));
        sound.extend(members);
    }
    (victims, sound)
}

/// Cuts the power of all voters just after a minority of them, with the leader first, has appended
/// entries that the others never write. The `runners_up` get the first of those entries. Returns
/// whether the logs have ended up in that order.
pub async fn crash_with_longest_logs_on(
    cluster: &Arc<Cluster>,
    minority: &[usize],
    runners_up: &[usize],
) -> bool {
    let ahead = [minority, runners_up].concat();
    let behind = Vec::from_iter(cluster.members(0).filter(|id| !ahead.contains(id)));
    // A leader appends only while a majority answers it, so the others' disks hang instead.
    let delays =
        Vec::from_iter(cluster.members(0).map(|id| cluster.server(id).timing.lock().disk_delay));
    for hung in [&behind, runners_up] {
        hung.iter().for_each(|&id| cluster.server(id).timing.lock().disk_delay = HANG);
        // A delete has no shares, so it reaches the leader's log without the help of those disks.
        let key = Key { bucket: PERMANENT_BUCKET.into(), key: "last".into() };
        let delete = Request::Write(Command::Delete { key, condition: Condition::Always });
        Client::prompt(cluster).ask(minority[0], delete, Duration::from_millis(250)).await;
    }
    for (id, delay) in cluster.members(0).zip(delays) {
        cluster.stop(id, End::PowerCut);
        cluster.server(id).timing.lock().disk_delay = delay;
    }
    let groups = [minority, runners_up, &behind].into_iter().filter(|group| !group.is_empty());
    let longest = groups.map(|group| group.iter().map(|&id| cluster.last_entry(id)).max());
    longest.is_sorted_by(|longer, shorter| longer > shorter)
}

/// Wipes more than F disks of a set at one instant.
pub fn lose_too_many_disks(cluster: &Arc<Cluster>, set: usize) {
    count(if set == 0 {
        "fault: more than F disks lost"
    } else {
        "fault: more than F disks lost, of subscribers"
    });
    let victims = cluster.world.with_rng(|rng| {
        let count = rng.within(cluster.shape.threshold() as u64..=cluster.shape.servers() as u64);
        rng.sample(cluster.members(set).collect(), count as usize)
    });
    for id in victims {
        cluster.stop(id, End::PowerCut);
        replace_disk(cluster, id, &DiskImage::default());
        cluster.start(id);
    }
}
