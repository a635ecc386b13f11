# At a front that has stood still, an earlier write undoes a copy or a batch of deletes

**Found by** a model, as a tester that recorded clients' requests through fronts.

**How it showed.** A front is paused for half a second. A client gives a write up, and then sends another of that key, which gets 200. The key ends as the first left it. With one on a new connection and one on a kept one, it showed in 25 of 32 pairs that had a copy or a batch. With a signed put of 400 kB first, it showed in 12 of 24. Two puts were always in order.

**Cause.** There were two.

- Only spooled writes were merged by the kernel's times. The others entered the order by another path, with numbers that do not say how new and kept connections interleave.
- A copy or a batch passes a signed upload whose client seems to wait. But a hang-up lies behind the body. The upload then ended within its second of grace, and was sent.

**Fix.** Every write that has a place now takes it by one path, `Gateway::enter`, after the same merge. A batch's keys are in its body, so it cannot be merged with them. Instead, a signed write whose client has hung up loses its grace if a request that it could undo has been seen since it reached the kernel (`order/passing.rs`).

**Cost.** A copy can get the 409 that a put gets where nothing proves their order. A program that hangs up on a signed put, and sends a batch of deletes before the front has read that put, loses the put.

**Test.** `a_write_that_was_given_up_at_a_frozen_front_undoes_no_later_copy_batch_or_put`. The front's simulation has no kernel, so it cannot show this.
