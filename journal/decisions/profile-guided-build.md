# A build that is optimized with a profile

**What holds now.** `cargo build --release` is optimized with a profile that is kept in `.cargo`. `scripts/make-profile` renews it, and the package holds that same build.
The [last section](#a-profile-for-every-release-build) has that design. The others describe its forerunner, in which only `deploy/build-program` made a profile, and built with thin link-time optimization (LTO).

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

## A profile for every release build

Most people build with `cargo build --release`, and that had hardly gained. Nor did the suite run what shipped. So we reversed the last two choices, as Go does with its `default.pgo`. The profile takes 8 MB, or 2 compressed.

- **Cargo cannot name a profile by a relative path,** since it compiles each dependency in that one's directory. So a small wrapper adds the option. Whoever sets `RUSTC_WRAPPER`, or builds incrementally, gets a build without a profile.
- **The wrapper also fixes the symbols' hashes,** which Cargo would change with any dependency. So an edit costs the profile of the functions that it changes, and perhaps of private ones.
- **Private functions go by their code generation unit,** which an edit may renumber. They are 29% of those that ran. With one unit that could not happen, but each large crate would then be optimized by one thread, so the default stays.
- **A third silent trap:** an incremental build names its units otherwise. Our first profile came from one.
- **It does not go stale silently.** `deploy/build-program` fails unless the profile names a fifth of the functions of each of eleven parts.
- Code that never ran is no longer made small, since a changed function would count as such. Cold blocks leave their functions, and the busiest code lies together in 1.4 MB. Neither was measured by itself.

Two builds that differ only in a fresh profile ran in turn, on 32 cores of a Zen 3. They were built side by side, in 279 s without it and 288 with. The first run of `live` was on cold memory, and in the second pair the host took over a core.

| the servers' core-seconds a GB | without | with |
|---|---|---|
| `live` at 750 MB/s | 39.9, 30.3, 28.5; held in none | 27.1, 28.7, 25.6; held in one |
| `mix` at 8,000 | 44.4, 48.6, 43.5; held in two | 39.2, 41.9, 38.6; held in all |

## A fourth silent trap

The first time that `deploy/build-program` ran after a fresh profile, it failed: that named only 250 of the 1,332 functions of `s3`. In a clean build of nearly the same code it named 549 of 1,346.
The target directory was older than the wrapper, and **Cargo does not rebuild when only its wrapper changes.** So the libraries had kept their old symbols, and a function's symbol depends on every type in its signature.
Anyone who updated a checkout of the last release would have had such a build. The release profile now spells out one of its defaults, which makes Cargo build the libraries again. After a change to how the wrapper names symbols, run `cargo clean --release`.

The first profile had gone stale within the release: it named 15% of `node::read` and 31% of `steering`. The second named 41 and 78%. Its training also steers, by itself and through failures, and puts `live` and `mix` through a front.
