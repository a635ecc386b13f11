# Separate machines, with shorter waits

## The questions

On one machine a PUT now [waits less, for more processor time](waiting-less.md). One machine has no tunnels that cost a core, and no hosts that starve it. One set and ten clients are the smallest cluster that answers these:

1. In turn with `f2a1a64e`, what do a PUT and a GET take at 380 MB/s? Do the added rounds and packs cost more there than their shorter waits gain?
2. Does a set hold 380 and 600 MB/s through fronts? If not, what waits?
3. Does it still carry 7,500 writes and 25,000 reads a second with its leader and four more away, now that work needs permits?
