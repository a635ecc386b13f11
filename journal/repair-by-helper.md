# Repair through every helper, with one decoding for all

**The problem.** At `16c6663` an empty server refilled its volumes at a fifth of its link, eight at a tenth each, and every MB cost 80 seeks. The code was not at fault:

- Four volumes were in flight, on random helpers, and the window drained every 5 s. A helper takes in 12 times what it yields, so four can fill only a third of a link.
- A fragment was read in 16 steps of two seeks each.
- Each server that lacked a pack had it decoded separately.

## What was built

| part | how | rejected |
|---|---|---|
| Scheduling | The idlest helper gets the next pack, and at most two volumes. Repairs outlast their rounds. A helper without memory says `Busy`, which balances several askers with no coordination. | A larger `repair_window_bytes`, which leaves the seeks. Making young packs wait for turns on the inbound link: a prototype that did so was slower under load. |
| Whole fragments | The holder reads once, and [sends pieces](../crates/node/src/pieces.rs) as the receiver allows them. Shares go the same way. | One frame of 5 MB, which broke the latency limit in the prototype. A cache at the holder from which pieces are pulled: no timeout suits every link, whereas a sender's task ends with its request. |
| One decoding | The helper *invites* the others, who then ask just as the first did. Each checks its own room, level and window, and the helper checks the pack again for each. | Having one server push shares to the rest. They must then wait for it, 20 s in the prototype, and it must guess their levels and room. |

Memory is bounded at each step: 144 MiB of decoded packs, 64 of shares being sent, 64 of fragments being sent, and 48 of shares being received. Parity and the coder's buffers for two volumes come on top.

## Figures

`benchmarks/failures` prints them for any two builds.

## Wrong guesses

- **Faster repair can starve the clients.** With 25 servers on five cores, the first version made 717 requests fail under load. So a pack counts for its old weight while clients write and processors are scarce.
- **No invitation arrived at first.** The id in a ping's status was always 0. Fan-out had been relying on it too.
- **Servers that start together did not share.** They rejoin 200 ms apart, and a window may hold their whole backlog. So the first waits up to 2 s for peers that lag, and each leaves the others' packs alone for half a second.
