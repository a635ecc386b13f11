# `verify`, `restore` and `prune` needed memory for heads times buckets

**Found by** a model, as a tester of `f2a1a64e`.

**How it showed.** With 3,000 buckets, each took 80 MiB at 20 heads, and 370 MiB at 200. `list` had the same fault.

**Cause.** Each manifest repeats all buckets, and the catalog kept every manifest that it had read.

**Fix.** It keeps them without their buckets. Only the head that is restored, continued or made the floor is read whole.

**Cost.** That manifest is read twice. Each head still stores all buckets, so the time to read the heads grows with their product.

**Test.** `many_heads_of_many_buckets_take_little_memory`.
