# Hosts, racks and zones

**What holds now.** A server has a host, and may have a rack and a zone. The commands that choose a set's servers keep more than F of them out of any one of those.
`status` says what may be lost now, and `may-stop` answers for one host, rack or zone. Writes, reads and repair know nothing of the labels.
[The manual](../../docs/deploying.md#hosts-racks-and-zones) has the rules and the runbook.

## The problem

Given 25 hosts, each listed 12 times in a row, `cluster init` put 24 of the 25 voters on two machines and said nothing. A list that was sorted by zone would have put
each set wholly in one zone. And `status` counted only servers, so an operator could not tell whether a rack might be switched off.

## Where the labels act

Most stores choose servers for each object, and so need their failure domains on the write path. Here every server of a set holds a share of every pack, and any F may fail.
A set therefore survives a domain exactly if it has at most F servers there, and one check when the set is made covers all its data.

## Choosing an order

Domains nest, so sorting the servers by zone, rack and host makes each domain one run. Dealing them out to S sets in turn gives each set at most ⌈c/S⌉ of a domain with c servers,
and no order can do better. So no search is needed, and a refusal can say exactly how many servers must move: c − F·S.

An order that is safe is kept, because operators choose which machines vote by listing them first. The list above is such an order, since 12 is not more than F.
It now gets a warning that names `--spread`, which puts one server of each set on each host.

A rack's name is taken within its zone, since sites commonly number their racks from 1. A list in which only some hosts have a zone is refused, because the others would pass the check unseen.

## How a server knows where the others are

Only the last was built, so there are no figures to compare.

| option | why not, or why |
|---|---|
| Only `cluster.json` has the labels. | The status page and clients with `--endpoints` would have none. |
| A record puts them in the catalog. | It would change a stored format, and every server is sent the whole catalog whenever it changes. A server that has never started would have no labels. |
| Each server announces its own in its pings. | After a restart nobody would know where a dead server was, which is when it matters. |
| Pings, with the configuration for peers that have not been heard. | Chosen. It adds the three names to each ping, and nothing that grows with the number of sets. |

Two gaps remain, and both concern only servers that are down, which no verdict counts on. A set in which nobody answers has no labels in the status. And a server
with an old configuration shows a replaced peer at its old place until it hears from it.

## What was left out

`may-stop` takes no lock, so two operators who ask at once can both get a yes. Reads do not prefer their own zone, and the leader is not kept in any.

## Cutting off a zone

`two_zones_go_on_when_the_leaders_zone_is_cut_off` does that to 25 real servers under recorded load. It checks that the other two zones serve every value, that the
third serves nothing, and that the whole history is linearizable after the zone is back.

### On separate machines

There were 25 servers in zones of 9, 8 and 8, with a round trip of 2 ms between zones, and 4 clients outside them. Each was a virtual machine of 4 cores, on hosts that had other work.
Their traffic went through tunnels that used those cores, in packets of up to 60 KB, and links were not held to a rate. `live` measured for 50 s. After 10 s the zone
with the leader was cut off silently, and 20 s later it was reconnected. Each row is a single run, and all used one cluster. [The raw results](../../benchmarks/results/zones.txt) have every class.

| MB/s offered | servers cut off, and from whom | MB/s held meanwhile | put p99 of the run, ms | typical put p99 before, and while cut off | slowest write, ms | all up again after | repaired after |
|---|---|---|---|---|---|---|---|
| 133 | 9, from servers and clients | 133 | 1,024 | 74, 121 | **2,097** | 1.9 s | 7.8 s |
| 247 | 8, from servers and clients | 247 | 561 to 807, by client | 81, 132 | **2,146** | 2.0 s | 8.1 s |
| 133 | 8, from servers only | 133 | 483 | 62, 85 | 1,507 | 1.8 s | 7.9 s |
| 247 | 9, from servers only | 248 | 1,204 | 83, 198 | **2,032** | 1.8 s | 8.0 s |

A typical p99 is the median of the clients' figures for single seconds. It and the rate held leave out the first 4 s of the cut. No answer was wrong, and no request failed.

**The aim of no write over 2 s was missed in three runs of four,** by 32 to 146 ms, and every run missed the limits of `live` on the p99. All the slow writes were in those first 4 s; after them the slowest put took 532 ms.
`status` showed a new leader within 1.0 to 1.8 s. In the first two rows the latencies gather just above 1 s and 2 s, which fits the client: it waits 1 s for a silent server and then tries another, which may be in
the same zone. That is an inference, since single requests were not traced, and the cause in the last row is not known. A client or load balancer that retries in another zone should need only one timeout; that has not been built or measured.

`live` deletes its segments after 6 s, so those runs left little to repair. In a fifth, the zone of 9 stayed away while 8.2 GB of values of 1 MiB were written at 247 MB/s and kept, with a put p99 of 83 ms.
The disks then held 5.2 times the data, of which 1.2 was waiting to be pruned. With the load stopped and the zone reconnected, 5.7 GB were repaired in 16 s, and the cluster had settled at 1.95 times after 18 s.
