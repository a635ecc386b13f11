# A link of under 21 Mbit/s was sent more than its rate

**How it showed.** In a test of [repair over slow links](repair-times-out-behind-a-link.md), five servers with `link_mbit = 2` sent 21 MB in 7 s.

**The cause.** The queue booked the link for at most 50 ms ahead. On such a link one quantum of 128 KiB takes longer, and the rest of its time was never charged.

**The fix.** The link may be booked for two quanta, if that is longer. Nothing changes above 42 Mbit/s.

**The cost.** A server with such a `link_mbit` now sends no faster than that, and an urgent frame may wait behind two quanta.

**The test.** `a_link_on_which_a_quantum_takes_a_second_is_paced_too`.
