//! Faults that last for as long as the checks that follow them.

use std::sync::Arc;

use shardwright_host::DiskImage;

use super::replace_disk;
use crate::cluster::{Cluster, End};
use crate::network::{LANES, Link};
use crate::trace::{count, say};

#[derive(Clone, Copy, Debug)]
enum Affliction {
    Down(End),
    Paused,
    Deaf,
    Mute,
    Isolated,
    FullDisk,
}

/// Servers that are out of action, each in a way of its own.
pub struct Disabled(Vec<(usize, Affliction)>);

impl Disabled {
    /// Disables F servers: the harmed ones, since they count anyway, and as many others as that
    /// leaves room for. Returns the F+1 that are left, too.
    pub fn minority(cluster: &Arc<Cluster>) -> (Disabled, Vec<usize>) {
        use Affliction::*;
        count("fault: F servers out of action for good");
        let mut dice = cluster.world.roll(|dice| dice.fork());
        let mut sound = dice.sample(cluster.ids().collect(), cluster.size());
        let leader = cluster.leader().filter(|_| dice.chance(0.5));
        sound.sort_by_key(|&id| (cluster.is_harmed(id), Some(id) == leader));
        let all = [Down(End::Kill), Down(End::PowerCut), Paused, Deaf, Mute, Isolated, FullDisk];
        let victims = sound.split_off(cluster.shape.threshold());
        let disabled: Vec<_> = victims.into_iter().map(|id| (id, dice.pick(&all))).collect();
        say(format_args!("out of action: {disabled:?}"));
        for &(id, affliction) in &disabled {
            cluster.start(id);
            match affliction {
                Down(end) => {
                    cluster.stop(id, end);
                    cluster.server(id).holds += 1;
                }
                Paused => {
                    cluster.process(id).into_iter().for_each(|(pid, _)| cluster.world.pause(pid))
                }
                Deaf | Mute | Isolated => cluster.wires.cut(&links(cluster, id, affliction)),
                FullDisk => {
                    cluster.server(id).may_stop = true;
                    cluster.disk(id).set_capacity(Some(0));
                }
            }
        }
        (Disabled(disabled), sound)
    }

    pub fn restore(self, cluster: &Arc<Cluster>) {
        use Affliction::*;
        say(format_args!("back in action: {:?}", self.0));
        for (id, affliction) in self.0 {
            match affliction {
                Down(_) => cluster.server(id).holds -= 1,
                Paused => {
                    cluster.process(id).into_iter().for_each(|(pid, _)| cluster.world.resume(pid))
                }
                Deaf | Mute | Isolated => cluster.wires.mend(&links(cluster, id, affliction)),
                FullDisk => cluster.disk(id).set_capacity(None),
            }
            cluster.start(id);
        }
    }
}

fn links(cluster: &Cluster, id: usize, affliction: Affliction) -> Vec<Link> {
    let ends = cluster.ids().filter(|&peer| peer != id).flat_map(|peer| [(id, peer), (peer, id)]);
    let is_cut = |&(from, _): &(usize, usize)| match affliction {
        Affliction::Deaf => from != id,
        Affliction::Mute => from == id,
        _ => true,
    };
    ends.filter(is_cut).flat_map(|(from, to)| LANES.map(|lane| Link { from, to, lane })).collect()
}

/// Wipes more than F disks at one instant.
pub fn lose_too_many_disks(cluster: &Arc<Cluster>) {
    count("fault: more than F disks lost");
    let victims = cluster.world.roll(|dice| {
        let count = dice.within(cluster.shape.threshold() as u64..=cluster.size() as u64);
        dice.sample(cluster.ids().collect(), count as usize)
    });
    for id in victims {
        cluster.stop(id, End::PowerCut);
        replace_disk(cluster, id, &DiskImage::default());
        cluster.start(id);
    }
}
