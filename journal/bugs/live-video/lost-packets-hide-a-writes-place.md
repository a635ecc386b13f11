# Lost packets hide a write's place, so that it undoes a later one

**Open.** `another_clients_unanswered_write_that_is_held_up_undoes_no_later_one` is an expected failure. A model found these cases while it fixed [the common one](lost-packets-undo-a-playlist.md).

**How it shows.** A client that is not ffmpeg writes a key on two connections, and awaits no answer in between. The first write's packets are lost and sent again. Both writes are stored, and the first value stays.

**Why it is open.** A server sees just the same from a client that opens two connections, uses the second, awaits its answer, and then uses the first. Any pool may do that, and must not be refused (`another_client_may_write_to_a_connection_long_after_it_has_opened_that`).

**What is left for ffmpeg.** With a round trip of 1 ms and 12% of packets lost, its rule misjudged 1 of 9,574 pairs of writes at a bare listener. Over plain HTTP on a network, [the time of a SYN](../../decisions/order-of-opening.md) is evidence, and no proof:

- A handshake that was held up for under 10 ms keeps its place in the order of accepting. If it was held up for longer, and the other write lost packets too, two SYNs that came within 20 ms may be taken in the wrong order. The later write may then be the one that is refused.
- The kernel has no such time with SYN cookies and no TCP timestamps. Before Linux 6.7, it has none without timestamps once it has repeated its answer to the SYN.

Over HTTPS too, a key is forgotten once ffmpegs have written 65,536 to 131,072 others. A write that arrives later still is stored, since it is most likely a segment that nothing has replaced.
