# A build that is optimized with a profile

**What holds now.** `deploy/build-program` builds the program twice, with thin link-time optimization (LTO). The first build counts its branches under `benchmarks/train`, and the second is laid out by those counts.
The package and the image hold that build. A plain `cargo build --release` has neither a profile nor LTO.

## The problem

[The held rate follows what a GB costs in the bursts](cost-in-the-bursts.md). About half of that is spread over thousands of functions, of which none takes 1.5%. Twenty-five servers take turns on the processors, so that code usually runs from cold caches.

## Options

One commit was built three ways, and each ran on an otherwise idle machine of 32 Zen 3 processors: 25 servers, tmpfs, 4 s after 6 s of warm-up. The plain build had frame pointers. These are the servers' CPU-seconds for each GB.

| build | `live`, 750 MB/s | `mix`, 8,000 writes a second |
|---|---|---|
| plain, one run | 29.4 | 47.0 |
| thin LTO, one run | 28.1 | 47.2 |
| **thin LTO, four code generation units and a profile,** two runs | 26.4, 27.8 | 39.1, 41.9 |

[Three runs of a later commit](cost-in-the-bursts.md#the-result) have both builds beside the last release. An earlier trial on Zen 4 compared a profile with thin LTO alone: it saved 12 and 17% of `mix`, and 7 and 2% of `live`.

**LTO alone is within the noise,** and lengthens the build for which all tests with real servers wait. So the plain release keeps Cargo's defaults. Fat LTO with a profile was not tried.

The script took ten minutes on that machine, while two other builds ran. Its training takes two of them.

## Two silent traps

The first trials fell into both, and an earlier one had found no gain, probably for the same reason.

- **A server that is killed writes no profile.** The trial added a thread that wrote it. The script instead has each process map its file and count straight into it, which needs no code in the program and keeps the counts of the servers that the training kills.
- **Other compiler options give the functions other names,** and the compiler then ignores the profile without a word. Both builds therefore use the profile `dist`. The script fails unless the finished program has a function that ran in the training, in each of eleven modules.

A mapped profile is unreadable ("truncated profile data") unless LLVM's profiling of values is off. So indirect calls are not promoted. We did not measure what that loses.

## Choices

- **The training has faults and side paths,** since the compiler makes whatever never ran small rather than fast. It leaves out `backup`, `mirror`, `join`, many sets, and the merging of old packs. Their speed in this build was not measured.
- **No profile is kept in the repository.** It would go stale with each change, and silently. The price is that two builds of one commit differ.
- **The suite runs the plain build,** since it is too slow already. `SHARDWRIGHT_BINARY=$(deploy/build-program) scripts/test` runs it on what ships.
