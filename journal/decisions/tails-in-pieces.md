# Tails in pieces

**What holds now.** From level 13, a tail of over 32 KiB is pulled in pieces that are named by their hashes. [The design](../../docs/design/catching-up.md#a-large-tail) has the steps.

## The problem

[A failover behind a large tail](../bugs/availability/large-tail-slows-failover.md) took over 20 s in 2 of 1,500 seeds, and once had not ended after 40. Three patches had each held back some copies.
All left the same loop. A tail was one frame, so a copy filled a link for seconds. Pings waited behind it, voters lost contact and recovered, and recovery fetched the tail again, from every holder.
The work grew with the time that it took, so there was no bound.

## The options

| option | what is wrong with it |
|---|---|
| Ask one holder at a time. | Each faulty holder spends some of the deadline on which safety rests. Rejected by reading. |
| Give the simulator a queue for each connection. | That hides the loop, and real servers have it too: see below. |
| Let a holder win before anybody fetches. | It does nothing for inquiries, and a leader's link is the slowest way to spread a tail. Rejected by reading. |
| Send prefixes of the tail, each a tail by itself. | Each would end a candidacy, and one record may be a megabyte. Rejected by reading. |
| Stop the deadline while pieces come. | A faulty holder that drips them would have a veto. |
| **Pull pieces by hash, beneath the protocol, and give their sender half a deadline more.** | Three new messages. A tail of 1 MB takes about four more round trips. |

A piece is asked of a second holder only when all have been asked for. So every holder is still asked at once, as safety needs, and yet about one copy arrives.
Pieces end where the entries' indexes and sizes say, so logs with different commits share them, and a voter finds in its own tail what it need not fetch.
Hashes, and not positions, name them, since beyond the fault bound two entries may have one term and index. A mixture of those would be an entry that nobody wrote.

The size of a request follows its delay beyond that holder's own shortest round trip. A fixed target would have kept a sound but late holder at 16 KiB a round trip, and so have brought back [the loss](../bugs/data-loss/tail-put-off-loses-a-write.md).
The round trips that pieces add could do that too, hence the 7.5 s. An inquiry needed no change, as it gives 10 s to a voter that pings.

The 7.5 s [once outlasted the patience of a voter's fellows](../bugs/availability/dripping-holder-has-a-veto.md).
Until a holder has answered a request for pieces, that is repeated every second. The only round trip known by then may include an outage, and one of 2 s made the asker wait 8 s before it asked again.

**What went.** From level 13 a holder no longer takes turns for clear links, spares the members of wide elections, or cuts a tail down to its rest.
Level 12 has no pieces, and keeps all three (`runtime/src/rpc/peers/whole_tails.rs`). They can go with that level. We first removed them there too, which broke promise 4 for a cluster that is being upgraded:

| the scenario below, at level 12 | seeds | over 20 s | median, s | 90th percentile | runs with a loss of contact |
|---|---|---|---|---|---|
| whole tails, one copy at a time for each voter | 158 | 2 | 5.5 | 11.6 | 123 |
| **with the three patches** | 200 | 0 | 0.76 | 3.8 | 4 |

## The bound

Nothing is sent again because of an election, and no queue grows with the tail. A failover therefore takes its usual time, at most one wait for a holder, and L/B.
B is the rate of the leader's link. L is what its followers lack: at best those of a quorum and the client's server, and at worst all of them, once each.

That assumes that the link carries any one record in about a second. [On slower links it goes in parts](../bugs/availability/large-record-holds-up-pings.md).

So 20 s still need a link that carries L in about 15. For a tail of T that one of 25 holds, L is 12 or 13 T. Ordinary traffic keeps T near 0.5 MB, and one DeleteObjects of the longest keys adds 1 MB.
Only spreading entries among the followers could beat that, and it was not built. The pieces would allow it, since any voter can serve those that it has.

## Figures

These are for `megabytes_that_are_uncommitted_hold_up_no_failover_on_slow_links`: nine voters, up to 4 MB of keys, and links of 1 MB/s. The times are seconds until a write.

| each row adds to the last | seeds | median | 90th percentile | 99th | slowest |
|---|---|---|---|---|---|
| `502aa036`, with an unrelated commit | 10000 to 10599 | 0.76 | 4.7 | 8.4 | 16.9 |
| pieces | the same | 0.15 | 1.9 | 6.9 | 16.9 |
| servers with clients are fed first, unless their last append took 0.6 s | the same | 0.15 | 1.9 | 6.9 | 14.6 |
| the same | 1,950 more | 0.15 | 2.0 | under 9 | 19.4 |
| **unless it was lost**; a large entry gets more time, which [was not kept](../bugs/availability/large-record-holds-up-pings.md); [votes overlap their syncs](../bugs/data-loss/slow-disks-elect-nobody.md#overlapping-the-syncs) | 10000 to 10599 | 0.15 | 2.0 | 5.6 | 9.2 |

Of that last row, only the first change is in the product. The figures for level 12 above were also taken with the overlap.

In none of the runs with pieces did a voter lose contact. The slowest ones sent about 1.05 MB for each second, so they were the leader's link and nothing else.

`benchmarks/large-tail` has nine real servers, of which three hold one record of 1 MB when the leader and its gateway die. The machine was busy, and the new build is not optimized. These are all the runs.

| links | `502aa036` | pieces | the last row above |
|---|---|---|---|
| 8 Mbit/s | 4.3, 5.8, 6.1, 23.0 | 4.2, 4.9, 5.7, 11.6 | 1.0, 1.1, 5.8, 7.9 |
| 4 Mbit/s | 18.8, 19.4, 23.5 | 18.5, 18.6, 24.7 | 4.8, 4.9, 8.0, 19.0 |

So real servers do lose contact behind a tail, though their lanes are separate connections. A leader's appends share the connection of its pings.

## Wrong guesses

- We expected the pieces to cure the slowest seeds. In the first 600 they removed every loss of contact, and left the five slowest runs unchanged to the millisecond. Those were the leader's link, feeding three followers in turn while the client's server waited.
  A leader that has committed now feeds first the servers that have passed on a client's request.
- That preference first spared a follower whose last append had been slow. But one large entry makes an append slow, and a follower that is not fed is never measured again. Seed 21406 took 19.4 s so.
- On real servers at 4 Mbit/s the pieces gained nothing by themselves. The leader was sending one record to several followers at once, having presumed each copy lost after a second.
- A leader whose link is full still hands over as slow, every five seconds. We meant to stop that. But the slowest run sent 18.2 MB in 16.9 s, so its leaders' links were never idle for long, and it was left alone.

## Tests

The model's searches take a tail for one message that may be late, and a longer wait only removes runs from them. `core/tests/model/pieces.rs` checks that the real collector is no more than that.
`the_round_trips_for_pieces_do_not_count_against_a_late_holder` is for the longer wait, and catches the flaw `RushPieces`.

The two scenarios that cut a leader off from most followers seldom leave a tail, since it can then confirm no round. Of three seeds that we traced, none fetched a piece.
`a_record_that_three_followers_hold_is_fetched_without_a_loss_of_contact` slows those links instead, and checks that pieces were collected.
