# Monitoring

**What holds now.** Every server exports its own Prometheus metrics and its set's totals. Gauges are read from the same state as
`status`, so the two cannot disagree. The one figure for safety is the number of further failures that a set can survive.
[Monitoring](../../docs/monitoring.md) is the guide, and [buckets' sizes and the access log](usage-and-access-log.md) came later.

**Problem.** An operator of 1,000 servers needs one honest answer to "how close are we to losing data?",
and the cluster's throughput and latency, without installing anything. Prometheus needs the detail. Neither
may slow a write, or disturb the simulator, which runs many servers in one process.

## Decisions

- **The `prometheus` crate, without its global registry.** Each server owns its series. Those on the path
  of a request are made once, so counting is atomic adds with no lookup. Gauges are not kept at all: a scrape
  reads them from the state that the status uses, so the two cannot disagree.
- **Each server exports itself, and its set's totals.** That was 347 series and 27 KB on a server of a set of
  25 after the `live` workload. A series for each peer would have been 25 times the cluster's size.
- **Spare failures are F, less the servers down or recovering.** The marks could often prove more, since packs
  written while servers were away have higher floors. But the number must hold for the worst pack, and
  a set that has lost more than F cannot take writes anyway.
- **Pings carry a histogram, not a percentile.** Percentiles cannot be added, and the worst server's p99 is
  not the cluster's. Each report holds the last ten seconds in 32 buckets for each direction, and a set's roll
  holds their sum. In one run of `live` at 20 MB/s on 25 servers, the status said 19.2 MB/s and a p99 of 121 ms for writes;
  the load generator, over a longer time, said 129 ms for segments and 106 ms for playlists.
- **Events are differences between looks at the status,** a second apart. Logging where things happen gave a
  line for each peer and lane, and two for each damaged share.
- **The token is in the configuration,** not the catalog, so it works on a server that has no state. A browser gives
  it by Basic authentication: no form, no cookie, nothing in a URL.
- **Alerts go by the best view of each set.** A server that is cut off says that the other 24 are down.

## Cost

Classifying and counting a request took 141, 181 and 186 ns in a loop on one thread; and 1.6 to 2.3 µs with eight threads
doing nothing else to the same counters, on a machine with a load of 180.

Whole servers, before and after, alternately, on that machine (32 cores, loads of 170 to 270). The noise is far
larger than any difference, so this shows only that nothing gross was added.

| CPU | before | after |
|---|---|---|
| a PUT of 4 KiB, 3 servers, 5,000 a second offered | 262, 342, 234 µs | 243, 295, 369 µs |
| a GET of 4 KiB, the same | 212, 148, 314 µs | 176, 105, 380 µs |
| 25 idle servers, whose pings have grown | 0.21, 0.27, 0.28 cores | 0.23, 0.24, 0.28 cores |

## Wrong guesses

- The line for each damaged share looked like a mere flood, and was removed. The simulator counts it to prove that
  its runs find damage, and failed. It is back, at the debug level.
- Servers that are down were struck through, which made their numbers hard to read in a screenshot. They are circles
  now, which also needs no colour.

The steps of this mechanism are in [the design](../../docs/design/administration.md#monitoring-in-detail).
