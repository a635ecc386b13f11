# Not waiting for blocks to be freed

**What holds now.** Under load, neither a commit of the Raft log nor an append of shares waits for a file to be removed or
truncated. That removes one way to stall. It is **not proved** to be the cause of the stalls that began this search, which did not
recur on an idle machine. The reuse of dead files that is described below has [its own entry](spare-segments.md).

## The problem

With 25 servers on one ext4 disk and `live` at 228 MB/s, writes twice stalled in the second minute: for 13 s with the leader killed, and for 4.2 s
with no fault, while another program's syncs stayed under 0.4 s. On tmpfs they never did. That file system has no journal and is mounted with `discard`,
so a call that frees blocks waits for the device, and syncs queue behind it.

## What was measured

`benchmarks/stalls` samples the kernel stacks of waiting threads. All runs are at 228 MB/s, on a 32-core VM.

| run | slowest write | p99 of writes | discarded |
|---|---|---|---|
| `80c4248`, idle machine, 125 s, twice | 199, 193 ms | 113, 88 ms | under 10 MB in each second sampled |
| the same for 76 s, with 20 lasting values a second and the leader killed | 230, 270 ms | 164, 172 ms | 390 to 670 MB/s after 20 s |
| `a891fea`, with these changes and others, likewise | 627, 208 ms | 360, 125 ms | 10 to 350 MB/s, about 200 on average |
| `80c4248`, on a machine that others kept busy, twice | 11 s | 8 and 11 s | |

- The only stalls of seconds came on the busy machine. Its disk was well: no wait exceeded 0.6 s, and in the second run no core was idle. The servers shed writes,
  sent more layers and repaired, and the clients retried. So a shortage of processors is enough to give the symptom.
- A few lasting values change the disk's work entirely. No segment file dies by itself, so each is emptied by copying, and was then removed. Every 4 s the
  reclaimer also gave up its spares, and cut the open segment while it held the appender's lock.
- The worst periods of `a891fea` (541 and 627 ms) are those in which discards waited longest, 1.2 to 1.5 s in each second. Its threads were waiting in syncs.
- With removals held up by the tests' shim, `80c4248` stops taking writes, since every voter removes a segment of its log within a commit.

The first guess was a checkpoint after 8 MiB of log, which is about a minute. But checkpoints come every 5 s.

## What changed

- A task of its own removes the Raft log's dead segments, unless room is scarce.
- A segment that is written over a spare is closed only when it covers the whole file, so nothing is cut. A file that has grown by half is removed instead of kept.
- The steady reclaiming under load keeps the spares, leaves open segments alone, and makes spares of the files that it empties.

## What is left

Steady reclaiming empties 16 MiB a second on each server, and this load writes about 23. The rest is emptied when waste reaches its limit, and those
files are removed, by all servers at about the same time. One run of two missed the limits there, where `80c4248` met them in both. That version is no clean
comparison, since it also has packers, and its servers used 10 cores where these use 15. Reusing those files too would take two more segments than the bound on waste under load allows.
