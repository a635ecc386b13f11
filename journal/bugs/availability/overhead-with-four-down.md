# With 4 of 25 down, overhead took the disk over 2.5 times

**How it showed.** With four servers down, values of 64 KiB with 300 bytes of key and metadata settled at 2.69 times: shares 2.388, index 0.165, archive 0.094 and Raft log 0.034. With 400 bytes, shares and index alone took 2.565.

**The cause.** The code itself then takes 21/9 = 2.333 times, and the servers spent what is left as if all were up.

**The fix.** The bound is *tight* while the shares alone take from 2.3 to 2.5 times (`core/src/maintenance/compaction.rs`). `settled` then also waits for these:

| what took room | what is done |
|---|---|
| Checksums and two entries for each of a small pack's five layers, and its row, which repeats the key | Once no client has written for 2 s, the small packs of the outage are merged, without waiting for `merge_after_ms` (`node/src/maintenance/compactor/tighten.rs`). |
| Pruned layers in the segments, such as those that were written while a server was slow. An idle store kept 1/128 of its size and 512 KiB of them, which took a small cluster to 2.57 times. | It keeps a sixteenth of that. |
| Rows that the index has replaced | Once it is idle, it compacts its fresh runs unless they are under 1/128 of it. |
| The archive, which was kept up to the size of the index | With over 1 GiB of values it may take 1/256 of those. Beyond that it goes after 30 s, unless `log_grace_ms` has been raised. |
| The last 30 s of the Raft log | `settled` waits until they have gone, if they are larger than that. |

With 300 bytes of key and metadata, 1.3 GB now settled at 2.472 times in all, in one run. With 400 bytes, shares take 2.341 and the index 0.156. [Longer keys](long-keys-with-four-down.md) still break the bound.

**The cost.** Only with exactly four of 25 absent, or the like in other sets. Small values that were written then are copied once more, an idle store copies more to free its waste, `settled` comes later, and the four may need snapshots when they return.

**The tests.** `small_packs_are_merged_and_the_index_is_compacted_with_four_servers_away`, `a_frugal_store_frees_the_waste_that_an_idle_one_keeps`, and `with_four_of_twenty_five_down_the_archive_adds_almost_nothing_to_a_few_gigabytes`.

**Tried against it.** With two of nine down, which is as tight, values were overwritten and all servers killed just as the merging of small packs fell due. The set settled each time, and every value could be read with four down.
