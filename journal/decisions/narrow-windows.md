# Holding unasked bodies back with TCP's window

## The problem

At twice the peak behind slow links, clients that send their bodies unasked and repeat at once had 11 to 56% of the peak stored, and an encoder lost segments.
The kernel takes 128 KB of a request before the server has read its head. With five servers, an inbound link carries about 2.3 bytes for each that is stored, of which the body is one.
So if every body of 64 KB crosses it even once, a quarter of the peak is the most that any order of service can store. No refusal, quick or slow, changes that: the bytes must stay with the client.

## Options

| option | verdict |
|---|---|
| Refuse later, so that fewer attempts come | It is [the brake](overload.md). One attempt each is already too many. |
| `SO_RCVBUF` or `TCP_WINDOW_CLAMP` on the listener | Not built. Either also fixes the window's scale in the handshake, so a distant encoder that connected in an overload would be slow for as long as its connection lasted. |
| A narrow first window on every paced link | Not built. It costs each new connection some round trips when all is well. |
| **`SO_RCVBUF`, and then `SO_BUF_LOCK` to unlock it, while unasked bodies wait** | Chosen. The scale stays 10, and 5 KB arrive in place of 128. With a buffer of 2 KiB it was 4 KB, and with 8 KiB it was 10. |
| Serve first the connections whose windows are wide | Not built. Closing each after its upload needs no further order, and costs a handshake. |

Once the link was no longer full of waste, large values showed a second fault. A body booked only 128 KiB of the link at its turn, and more as it arrived. That takes some round trips, in which five or six more were let in.
They all arrived slowly, beside the shares. So we had a body that has waited in a line book up to a whole pack. **That [let slow uploads starve all others](../bugs/data-loss/slow-uploads-book-the-link.md), and is undone.** The servers are those of the column "narrow windows".

## Figures

Five servers, `benchmarks/overload`, clients that never back off, and single runs on a machine with three to five times as many runnable threads as cores. Each cell is the percentage of the peak.

| values | Mbit/s | before | narrow windows | and whole bookings in an overload | and whenever there is a line |
|---|---|---|---|---|---|
| 64 KB | 20 | 15; 8 segments lost | 116 | | |
| 1 MB | 50 | 37 | 67 | 90 | 97 |
| 4 MB | 100 | 56 | 79 | | 90 |

No segment was lost after the first column. "Before" for the larger values is from [an earlier day](permits.md#figures). The peak is that of patient clients in a closed loop, so over 100% is possible.

## What it costs

- Nothing changes until an unasked body has had to wait for a paced link. For 2 s after that, a new connection's body takes a few more round trips, and a signed upload that did not ask first closes its connection.
- A client that leaves while its body is held back is not noticed. The newest go first, so few of those are served.
- A refused client that is still sending sees a reset, and may never read its `SlowDown`.
- Before Linux 5.15 nothing is held back.

**Tests.** `a_body_that_waits_for_a_full_link_stays_with_its_client` and `clients_that_repeat_small_bodies_unasked_have_most_of_the_peak_stored`.
The latter used to carry every body whole, whatever the server did. It now carries 8 KiB of a body that the server holds back, and its load and limit are the same.
