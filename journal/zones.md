# Hosts, racks and zones

**What holds now.** A server has a host, and may have a rack and a zone. The commands that choose a set's servers keep more than F of them out of any one of those.
`status` says what may be lost now, and `may-stop` answers for one host, rack or zone. Writes, reads and repair know nothing of the labels.
[Operations](../docs/operations.md#hosts-racks-and-zones) has the rules and the runbook.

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
