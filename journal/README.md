# Journal

Each file records [a decision](#decisions), [a bug](#bugs) or [a series of runs](#runs), in the folder of that name. `patches` has the code of tries that were not kept.
**An entry opens with what holds now.** Keep that true when you change the mechanism, and its steps in [the design](../docs/design.md) too. The rest of an entry tells of its own time, in the words of that time, and may describe a mechanism that has since been removed.
For an overview of the system, read [the architecture](../docs/architecture.md) first.

## Decisions

Each file has the problem and how we knew, the options with their numbers, the choice, and what went wrong on the way.

### The ten that matter most

In this order, they explain why the system is as it is.

1. [Shares first, order second](decisions/shares-first.md). Why values never pass through Raft.
2. [The pruning rule](decisions/pruning-rule.md). How a write can be safe with servers down, and still end up at 1.92 times its size.
3. [The layered code](decisions/layered-code.md). The erasure code that lets a share grow by a twelfth instead of doubling.
4. [Who codes, and what a pack is](decisions/who-disperses.md). Why every server codes its own clients' writes, and not the leader.
5. [Recovering before voting](decisions/recovering-before-voting.md). How a server that restarts on an old copy of its disk is kept from losing data.
6. [A queue in front of each link](decisions/link-queue.md). What sets the tail latency on real networks.
7. [One order over many sets](decisions/sets.md). How a cluster grows beyond 25 servers with one Raft group.
8. [The index](decisions/index.md). Why it is an LSM tree of our own, and what a year of keys costs.
9. [Merging old packs into volumes](decisions/merging.md). How a year of small values fits in each server's memory.
10. [The simulator](decisions/simulator.md). How all of this is tested.

### Consensus and durability

- [Watermarks go through Raft](decisions/marks-in-the-log.md)
- [Tails in pieces](decisions/tails-in-pieces.md)
- [Quorums that share two voters](decisions/quorums.md), and [how long a frozen server holds writes](decisions/frozen-servers.md)
- [The Raft library](decisions/raft-library.md), [the rules that a voter adds to it](decisions/voting-rules.md), and [the Raft log on disk](decisions/raft-log.md)
- [Shares that are lost before their pack commits](decisions/retractions.md)
- [Shares that cannot be read](decisions/unreadable-shares.md)
- [Many drives in one server](decisions/drives.md)
- [Stamping the history into the batches of shares](decisions/history-stamps.md)
- [Keeping what an overruled voter had logged](decisions/overruled-voters.md)
- [Founding a cluster only once](decisions/founding-once.md), and [cloning one](decisions/cloning.md)
- [What destroys stored bytes, and on what evidence](decisions/destroying-bytes.md)
- Beyond the fault bound: [histories that diverge](decisions/divergence.md), [finding the lost values](decisions/lost-values.md), and [going on after the first set is lost](decisions/losing-the-first-set.md)
- [A bookmark that is ahead of its log](decisions/outdated-logs.md)
- [Which known issues really lie beyond the fault bound](decisions/beyond-the-fault-bound.md)
- [Catching up in time for a majority](decisions/catching-up-in-time.md)
- [Quorums of 19 of 25, built and not kept](decisions/wider-quorums.md)

### Latency and throughput

- [The path of a read](decisions/read-path.md), and [one cache owner for each small value](decisions/homes.md)
- [Reads while servers are down: memory, rows and admission](decisions/reads-in-an-outage.md), and [interleaving](decisions/interleaving.md)
- [Reads in fewer rounds](decisions/read-rounds.md), and [where a write's time goes](decisions/write-rounds.md)
- [A request's own path, quick refusals, and one setting for memory](decisions/request-path.md)
- [One rule for batches](decisions/batching.md), [batching rounds of Raft](decisions/beat.md), and [what limits the rate of mutations](decisions/order-rate.md)
- [A slow server steps aside](decisions/stepping-aside.md), and [a slow leader is replaced](decisions/takeover.md)
- [Avoiding a slow server](decisions/strain.md), [giving up on stragglers sooner](decisions/stragglers.md), [levels by lateness](decisions/levels-by-lateness.md), and [a budget for hedged requests](decisions/hedge-budget.md)
- [Writing with twelve servers down](decisions/lending.md)
- [The network between servers](decisions/network.md), and [what ten sets cost beyond one](decisions/ten-sets.md)
- [What grows with the number of sets](decisions/forty-sets.md), and [a write whose relay is late](decisions/late-relay.md)
- [One event loop, and more only while work waits](decisions/event-loops.md)
- [Fewer threads and wake-ups while processors are scarce](decisions/calm-loops.md)
- [What a GB costs in the bursts](decisions/cost-in-the-bursts.md), [a build that is optimized with a profile](decisions/profile-guided-build.md), [the cipher between servers](decisions/cipher.md), and [huge pages that no loop waits for](decisions/huge-pages.md)
- [Reusing the block that was freed last](decisions/warm-blocks.md)
- [The paths beside the main job](decisions/side-paths.md)
- [Rounds by what is in flight](decisions/rounds-in-flight.md)
- [A PUT's waits before its cover](decisions/packs-in-flight.md)
- [The tail of the largest segments](decisions/largest-segments.md)
- [Packs that follow their size and the processors' use](decisions/packs-by-size.md)

### Overload

- [Refusing only when that helps, and starved gateways](decisions/useful-refusals.md)
- [Late covers: starved holders, or overloaded ones?](decisions/late-covers.md)
- [A budget for repeats, and asking before a body is sent](decisions/repeat-budget.md)
- [Admission control, and imports beside live video](decisions/admission.md)
- [Keeping refused bodies off the link](decisions/swamped-links.md)
- [Slow clients](decisions/slow-clients.md), and [clients that try to exhaust a server](decisions/exhaustion.md)
- [What bounds each kind of request](decisions/bounded-requests.md)
- [Refusing requests when cut off](decisions/isolation.md)
- [Work that escaped admission](decisions/escaped-work.md)
- [One rule for admission](decisions/permits.md)
- [Holding unasked bodies back with TCP's window](decisions/narrow-windows.md)

### Disk space and repair

- [The share store](decisions/share-store.md), [reusing its dead files](decisions/spare-segments.md), and [not waiting for blocks to be freed](decisions/freeing-blocks.md)
- [Cold memory, and writing past the page cache](decisions/cold-memory.md)
- [Hash tables for young packs](decisions/young-packs.md)
- [Verifying bytes before they are committed](decisions/verified-bytes.md)
- [Compaction](decisions/compaction.md), and [the tables of contents that it reads](decisions/tables-of-contents.md)
- [Full and unequal disks](decisions/unequal-disks.md), and [voters that fill](decisions/full-voters.md)
- [Repairing a wiped server](decisions/healing.md)
- [Repair through every helper, with one decoding for all](decisions/repair-by-helper.md)
- [A quiet return: counting again, repair that yields, and remembered links](decisions/quiet-return.md)
- [Writes and cold reads while many servers are down](decisions/degraded-service.md)
- [Waiting for the links while many servers are down](decisions/turnstile.md)
- [Checking every byte by a hash](decisions/hash-trees.md)

### Keeping a year of data

- [Packs of 64 MiB](decisions/volumes.md), [20 million packs in memory](decisions/pack-ledger.md), and [a share store with 1.5 million files](decisions/many-segments.md)
- [Applying in lanes](decisions/lanes.md), and [remembering write ids at a high rate](decisions/write-id-pages.md)
- [The index's processor time at 300,000 mutations a second](decisions/index-cpu.md)
- [Voters that hold no values](decisions/dedicated-voters.md), and [lookups ahead of applying](decisions/lookahead.md)
- Catching up: [from the Raft log on disk](decisions/log-archive.md), [from a snapshot](decisions/snapshots.md), and [as a subscriber](decisions/subscriber-reload.md)
- [The catalog in pages](decisions/catalog-pages.md), and [expiry at the order's rate](decisions/expiry-rounds.md)
- [Expiry's schedule in the index](decisions/expiry-schedule.md), and [what else grew with the keys](decisions/bounded-upkeep.md)

### S3 and its clients

- [Versions and locks](decisions/versions.md), [quotas](decisions/quotas.md), and [tags](decisions/tags.md)
- [The S3 front end](decisions/s3-front-end.md), [everyday S3](decisions/everyday-s3.md), and [multipart uploads and copies](decisions/multipart.md)
- [Ignoring what S3 ignores](decisions/ignoring-parameters.md), and [reading XML strictly](decisions/strict-xml.md)
- [Rotating certificates, and expiry without a clock](decisions/certificates.md)
- [Keys and revocation](decisions/keys.md), [a token for each stream](decisions/tokens.md), [temporary keys](decisions/temporary-keys.md), [forms and directories](decisions/forms.md), and [administration in the replicated order](decisions/administration.md)
- [Expiry, open buckets and encoders](decisions/lifecycle.md), and [reads that wait for a put](decisions/waiting-reads.md)
- [Redundant encoders, and blocking reloads](decisions/redundant-ingest.md)
- [A log that says when, who and why](decisions/log-stamps.md)
- [Rewinding a bucket](decisions/rewind.md)
- [Reading a segment while it is written](decisions/reading-while-writing.md)
- [A proxy of our own for encoders](decisions/front.md), [load balancers](decisions/load-balancers.md), and [which writes the client repeats](decisions/client-retries.md)
- [Steering by load, and hedging](decisions/steering.md)
- [Steering among starved servers](decisions/steering-among-starved-servers.md)
- [Many fronts behind slow links](decisions/many-fronts.md)
- [Removing the contest between redundant encoders](decisions/no-contest.md)
- [Joining redundant encoders in a client of the log](decisions/join.md)
- [Recording playlists, and cutting clips from the record](decisions/clips.md)
- [Notifications are decided in the log, and sent by a client](decisions/notifications.md)
- [One path for encoders](decisions/one-path-for-encoders.md)
- [One implementation of HTTP](decisions/one-http.md)
- [Merging the kernel's two queues](decisions/two-queues.md)
- [The checksums that S3 added after CRC64NVME](decisions/newer-checksums.md)
- [Dates have two bounds, and clients see the earlier](decisions/dates-with-bounds.md)
- [A line at a front](decisions/line-at-a-front.md)
- [Ordering ffmpeg's writes by the opening of their connections](decisions/order-of-opening.md)
- [One state machine for a request at a front](decisions/course-of-a-write.md)
- [One fold over the log's lines, for `join` and `record`](decisions/fold.md)

### Operations

- [Monitoring](decisions/monitoring.md), and [buckets' sizes and the access log](decisions/usage-and-access-log.md)
- [Stopping a server](decisions/stopping.md), [replacing a machine](decisions/replacing.md), and [the commands for many sets](decisions/cluster-commands.md)
- [Versions of rows and records](decisions/formats.md), and [rolling upgrades by one level](decisions/levels.md)
- [Sets of different sizes](decisions/set-sizes.md), and [moving the voters to another](decisions/moving-the-voters.md)
- [Starting in containers](decisions/containers.md)
- [Hosts, racks and zones](decisions/zones.md)
- [Settings, and who they are for](decisions/settings.md)
- [The mirror](decisions/mirror.md)
- [Backups that never overwrite](decisions/backups.md), and [of any size](decisions/backups-of-any-size.md)
- [Knowing that a disk has not gone back](decisions/bookmarks.md)
- [Restores that are fenced, and that check their result](decisions/fenced-restores.md)
- [Each server empties its own flash](decisions/flash-overflow.md)
- [A front that does not give up](decisions/front-without-deadlines.md)
- [Contests by evidence](decisions/measured-contests.md)
- [Settling every write in the log](decisions/settled-writes.md)
- [What no recovery can know](decisions/limits-of-recovery.md)
- [The stalls and unexplained runs that this journal had left open](decisions/open-stalls.md)
- [Running only at levels 12 and 13](decisions/two-levels.md)
- [Restores in stages](decisions/staged-restores.md)

### Code and tests

- [The layout of the server's code](decisions/layout.md), and [the layers of `core`](decisions/core-layout.md)
- [The simulator's fault budget](decisions/aimed-faults.md), and [model checking restarts and elections](decisions/model-checking.md)
- [A suite that keeps the machine busy](decisions/quick-suite.md), and [tests that fail only for a reason](decisions/steady-tests.md)
- [Failing real servers' disks](decisions/failing-disks-in-tests.md)
- [Assertions, and invalid messages from peers](decisions/assertions.md)
- [The load generator](decisions/load-generator.md), and [one test command](decisions/test-command.md)

### Superseded

These describe earlier versions, and mechanisms that have been wholly or mostly removed.

- [What limits FlexRaft](decisions/flexraft.md), the study that came before this project
- Two earlier defences against old disks: [witnesses](decisions/old-disks.md), and [a stricter election](decisions/restarts.md)
- [Packers](decisions/packers.md), which joined the small writes of many servers
- [The first way of shedding load](decisions/overload.md)
- [The first way of batching rounds and syncs](decisions/rounds-and-syncs.md)

## Bugs

Each file says how a bug showed, what caused it, how it was fixed, what that cost, and which test shows it. Those that are still open are in
the [known issues](../docs/known-issues.md).

- [Earlier bugs, and the tests that guard against them](bugs/earlier.md)
- [Suspects, and what became of each](bugs/suspects.md)

### Lost or altered data

- [A set took writes in old data directories beneath its mount points](bugs/data-loss/used-mount-points.md)
- [Voters took values in old data directories until they had caught up](bugs/data-loss/old-voters-trust-their-labels.md)
- [Voters on old data directories took values if they did not hear each other](bugs/data-loss/old-voters-unheard.md)
- [Servers pruned on the word of more than F whose disks were late](bugs/data-loss/pruned-for-hidden-shares.md)
- [A renewed cover rested on more than F servers whose disks were late](bugs/data-loss/renewed-cover-without-labels.md)
- [`cluster up` deleted the data of a cluster whose creation had been interrupted](bugs/data-loss/cluster-up-deleted-used-directories.md)
- [A copy of a cluster, configured with other addresses, joined the original](bugs/data-loss/a-copy-joined-the-original.md)
- [A failed drive that returned made its server delete the good shares that had replaced its own](bugs/data-loss/rotten-drive-displaces-repair.md)
- [A server deleted the files that an operator copied between its drives](bugs/data-loss/copied-files-deleted.md)
- [A directory of shares that was reached by two paths was emptied](bugs/data-loss/one-directory-two-stores.md)
- [Retiring a drive destroyed the files to which another drive had links](bugs/data-loss/retired-behind-links.md)
- [Two mounts that share no locks let two stores work on one directory](bugs/data-loss/alias-without-locks.md)
- [Shares were written through a link to a drive that had been retired](bugs/data-loss/written-to-retired-drive.md)
- [Retiring a drive destroyed the shares that another disk reached through a mount](bugs/data-loss/bind-mount-between-drives.md)
- [A drive took shares again while it was being marked `retired`](bugs/data-loss/refilled-while-marked-retired.md)
- [A cluster that started on old data directories deleted the newer shares on its drives](bugs/data-loss/old-data-directories-empty-drives.md)
- [Old data directories freed volumes on drives that had taken no share since the backup](bugs/data-loss/old-history-compacts-quiet-drives.md)
- [A cluster that was restored around its `shares/` deleted the newer shares there](bugs/data-loss/restored-around-shares.md)
- [A second set deleted the newer shares if the old history had overtaken its notes](bugs/data-loss/second-set-missed-old-history.md)
- [A drive of another history gave up the shares that had been copied off it](bugs/data-loss/doubted-drive-loses-copied-shares.md)
- [Writes were acknowledged into a file that had lost its name](bugs/data-loss/writes-into-nameless-file.md)
- [A segment that was put back over an older copy of itself was deleted unread](bugs/data-loss/restored-file-deleted.md)
- [A drive was `retired` while unread files on it held the only copies](bugs/data-loss/retired-with-unread-files.md)
- [`drive remove` accepted a drive that was in use](bugs/data-loss/working-drive-removed.md)
- [`drive remove` accepted an empty drive that then took shares](bugs/data-loss/removed-drive-took-shares.md)
- [A file that was being put back was taken for an older copy, and destroyed](bugs/data-loss/slow-restore-undone.md)
- [The manifest of an empty index was overwritten with that of another mount](bugs/data-loss/empty-manifest-overwritten.md)
- [A replaced file that could not be copied at once was closed](bugs/data-loss/failed-rescue-closes-file.md)
- [A file that was replaced on a full disk was lost with the process](bugs/data-loss/no-room-to-rescue.md)
- [A server ended its own process while that had the only copy of a file](bugs/data-loss/ended-with-unsaved-file.md)
- [A drive that was taken out of use dropped a file that waited for room](bugs/data-loss/failed-drive-drops-unsaved-file.md)
- [Writes were acknowledged into a Raft log that had been overwritten with an older copy](bugs/data-loss/log-overwritten-in-place.md)
- [A store deleted its own file because of one that was copied to it](bugs/data-loss/own-file-dropped-for-copy.md)
- [A drive was `retired` while the only copies lay in the wrong directory on it](bugs/data-loss/retired-with-misplaced-files.md)
- [Values were called `gone` because a deployed configuration lacked their drive](bugs/data-loss/drive-missing-from-configuration.md)
- [Full flash was reported as a full index](bugs/data-loss/full-flash-called-full-index.md)
- [A brief absence beside a full minority was called a full cluster](bugs/data-loss/brief-absence-called-full.md)
- [A lone read was shed behind the read-ahead of stalled downloads](bugs/data-loss/lone-read-shed.md)
- [Voters that were still loading were overruled by one old disk](bugs/data-loss/loading-voters-overruled.md)
- [A log that was restored by copying files overruled a voter that started late](bugs/data-loss/copied-log-overrules-late-voters.md)
- [A Raft log that was copied back into its own files was not recognised](bugs/data-loss/log-copied-into-its-files.md)
- [A server that was resumed with its memory was trusted as it was](bugs/data-loss/resumed-server-trusted.md)
- [A resumed gateway acknowledged a write that never happened](bugs/data-loss/resumed-gateway-reuses-ids.md)
- [A fork went unnoticed after 512 elections](bugs/data-loss/old-fork-goes-unnoticed.md)
- [One date matched two values](bugs/data-loss/date-matches-two-values.md)
- [A reused bucket name crossed customers](bugs/data-loss/bucket-name-crosses-customers.md)
- [A restored key got the next bucket of its name](bugs/data-loss/restored-key-gets-next-bucket.md)
- [A resumed leader put other entries in the places of committed ones](bugs/data-loss/resumed-leader-rewrites-its-term.md)
- [A resumed leader that was killed at once kept entries that it should not have made](bugs/data-loss/resumed-leader-killed-at-once.md)
- [A resumed leader committed an entry by finishing a write](bugs/data-loss/resumed-leader-finishes-a-write.md)
- [A follower that went back for a moment helped to elect a leader without an acknowledged write](bugs/data-loss/briefly-resumed-follower.md)
- [A voter that put off its tail let an acknowledged write be lost](bugs/data-loss/tail-put-off-loses-a-write.md)
- [A voter that goes back for a moment could fork the history, or lose a write](bugs/data-loss/brief-resumption-forks.md)
- [With one server down, a short freeze of the rest was a long outage](bugs/data-loss/short-freeze-is-a-long-outage.md)
- [Servers that woke together refused each other's shares](bugs/data-loss/woken-servers-refuse-shares.md)
- [Refusals on a full link are slow](bugs/availability/refusals-on-a-full-link-are-slow.md)
- [Starved holders make writes wait in line](bugs/availability/starved-holders-make-a-line.md) (open)
- [Overload is noticed late, and until then almost nothing is stored](bugs/data-loss/overload-is-noticed-late.md) (open)
- [Starved of CPU, a bare majority lost contact and ordered nothing](bugs/data-loss/starved-voters-stall-the-order.md)
- [If every disk was slow, nobody was elected](bugs/data-loss/slow-disks-elect-nobody.md)
- [A relay that was refusing one lane passed its probes](bugs/data-loss/half-reachable-relay-kept.md)
- [A leader counted on a dead incarnation, and stood again and again](bugs/data-loss/dead-incarnation-widens-quorum.md)
- [Each naming waited 5 s again for a voter that was known to be faulty](bugs/data-loss/namings-wait-for-known-faults.md)
- [A snapshot's source that only pinged held up a bare majority](bugs/data-loss/silent-source-stalls-majority.md)
- [A deposed leader's late append looked like a fork](bugs/data-loss/late-append-looks-like-a-fork.md)
- [A voter that was often paused drew a naming out to 18 s](bugs/data-loss/paused-member-prolongs-naming.md)
- [Voters in a crash loop ended every election before its canvass did](bugs/data-loss/crash-loops-outrun-canvass.md)
- [Two faulty voters kept a sound majority from electing a leader](bugs/data-loss/abstaining-blocks-elections.md)
- [A leader that vanished at once doubled the wait after a restart](bugs/data-loss/brief-leader-doubles-the-wait.md)
- [After a move of the voters, starting servers found damage that was not there](bugs/data-loss/two-saves-of-the-signpost.md)
- [An old request to rejoin retired a disk that had been found](bugs/data-loss/stale-rejoin-retires-a-found-disk.md)
- [A late refusal made the leader send entries again that were acknowledged](bugs/data-loss/late-refusal-moves-a-probe-back.md)
- [`lost` called values `gone` that an absent server might rebuild](bugs/data-loss/gone-while-a-server-is-silent.md)
- [`lost` called values `gone` that could be read](bugs/data-loss/readable-values-listed-as-gone.md)
- [A failed `get` truncated the target of a link](bugs/data-loss/get-through-link.md)
- [A `get` into a named pipe succeeded although its reader had died](bugs/data-loss/get-into-closed-pipe.md)
- [`get` succeeded before its file was on disk](bugs/data-loss/get-does-not-sync.md)
- [A put whose `If-None-Match` did not parse overwrote the object](bugs/data-loss/unparsed-if-none-match.md)
- [A copy onto itself undid a write that had been acknowledged meanwhile](bugs/data-loss/copy-onto-itself-undoes-write.md)
- [An abort that lacked its key deleted the bucket and all its uploads](bugs/data-loss/abort-without-key-deletes-bucket.md)
- [`rm` with an empty key deleted the bucket](bugs/data-loss/rm-of-empty-key-deletes-bucket.md)
- [A virtual host with a final dot wrote to another bucket, or deleted one](bugs/data-loss/host-with-final-dot.md)
- [An append or a part that stated no length was stored as empty](bugs/data-loss/unsized-append-is-empty.md)
- [Behind HAProxy, an upload that was cut short was stored as if whole](bugs/data-loss/haproxy-completes-cut-upload.md)
- [Over HTTPS, ffmpeg lost up to half of its segments with no fault](bugs/data-loss/tickets-cut-segments.md)
- [`mc mv` deleted an object whose copy had failed](bugs/data-loss/mc-move-deletes-uncopied-source.md)
- [An abort without its upload's id deleted the object, and a copy without its source emptied it](bugs/data-loss/missing-argument-changes-operation.md)
- [A misspelt parameter made an abort a delete, and a part an overwrite](bugs/data-loss/misspelt-parameter-widens-write.md)
- [The library stored a pipe or a device as an empty value](bugs/data-loss/library-sends-unsized-file-as-empty.md)
- [A bulk delete, a part or an append ignored its lease](bugs/data-loss/lease-ignored.md)
- [In HTTP/1.0, a read of the log that had failed looked whole](bugs/data-loss/cut-log-looks-whole.md)
- [A copy dropped all but the first line of a condition on its source](bugs/data-loss/second-source-condition-dropped.md)
- [The client library gave a whole value for a range that ends before it begins](bugs/data-loss/backward-range-gets-whole-value.md)
- [`put` stored nothing of a file that has no size](bugs/data-loss/put-of-unsized-file.md)
- [A repeated trim deleted newer appends](bugs/data-loss/repeated-trim.md)
- [Behind a balancer, one paused server undid later writes](bugs/data-loss/balancer-repeats-write.md)
- [Behind a balancer, a copy that named its source in the query undid later writes](bugs/data-loss/balancer-repeats-copy.md)
- [One wrong clock deleted objects that were seconds old](bugs/data-loss/wrong-clock-expires-early.md)
- [The old reading of a wrong clock sided with the next wrong clock](bugs/data-loss/old-clock-reading-votes.md)
- [Writes were dated 40 days ahead while other clocks went wrong](bugs/data-loss/dated-ahead-while-clocks-change.md)
- [Old readings that had never been outvoted outvoted the right clock](bugs/data-loss/unchecked-clock-reading-votes.md)
- [`status --wait-up` vouched for the machine that was being replaced](bugs/data-loss/wait-up-vouches-for-the-old-machine.md)
- [`status --wait-up` and `may-stop` vouched for a drive that had just been taken out](bugs/data-loss/wait-up-vouches-for-a-pulled-drive.md)
- [A set that started before its disks were mounted acknowledged writes that the mounts then hid](bugs/data-loss/late-mount-hides-writes.md)
- [Writes were acknowledged beneath the mount points just after the disks were unmounted](bugs/data-loss/writes-after-unmount.md)
- [A drive was retired into the mount point of a disk that was late](bugs/data-loss/retired-into-mount-point.md)
- [Volumes were written to an old copy of a drive, beneath its mount point](bugs/data-loss/old-copy-of-drive-takes-volumes.md)
- [An old copy of a drive was retired in place of the real one](bugs/data-loss/old-copy-of-drive-retired.md)
- [A former drive beneath a mount point passed for its successor](bugs/data-loss/former-drive-shows-again.md)
- [The original of a `shares/` that was moved under a running server passed for the copy](bugs/data-loss/shares-moved-while-running.md)
- [A label that was left beneath a mount point vouched for a late disk](bugs/data-loss/stale-label.md)
- [One miscoded share gave wrong bytes, and a copy made them permanent](bugs/data-loss/miscoded-share.md)
- [One flipped bit in memory destroyed or altered a value](bugs/data-loss/bit-flip-in-memory.md)
- [Nothing could be moved while a server was down](bugs/data-loss/no-move-with-a-server-down.md)
- [The search around miscoded shares could accept wrong bytes](bugs/data-loss/search-matches-by-chance.md)
- [A canvass could pass over the only voter that still had a write](bugs/data-loss/canvass-passes-over-the-only-holder.md)
- [A repair can spread a change to a pack's dead bytes](bugs/data-loss/repair-spreads-changed-dead-bytes.md)
- [A cut segment ended cleanly through a balancer](bugs/data-loss/balancer-ends-cut-segment-cleanly.md)
- [The balancers repeated a change of tags](bugs/data-loss/balancer-repeats-tags.md)
- [HAProxy lost large segments, and nginx conditional writes](bugs/data-loss/balancers-drop-unkept-writes.md)
- [A delete overtook a pipelined put](bugs/data-loss/delete-overtakes-pipelined-put.md)
- [After growth from 3 to 7, empty indexes elected each other](bugs/data-loss/empty-indexes-elect-each-other.md)
- [A front could not resume a signed range](bugs/data-loss/front-breaks-signed-range.md)
- [A front lost a long recording, and segments after a long outage](bugs/data-loss/front-id-grows-too-old.md)
- [A front reordered the writes of one key](bugs/data-loss/front-reorders-writes.md)
- [A front withheld playlists of byte ranges](bugs/data-loss/front-withholds-byte-ranges.md)
- [A front stored writes in a clone on a removed set's machines](bugs/data-loss/front-writes-to-a-clone.md)
- [A halted voter hid its position once it had restarted](bugs/data-loss/halted-voter-hides-position.md)
- [HAProxy dropped an upload that lasted over a minute](bugs/data-loss/haproxy-drops-long-upload.md)
- [HAProxy answered a DELETE with 101](bugs/data-loss/haproxy-upgrades-delete.md)
- [Voters diverged in a bucket with versions and a quota](bugs/data-loss/lanes-miss-markers.md)
- [A rewind into a closed pipe exited with 0, undone](bugs/data-loss/piped-rewind-succeeds-undone.md)
- [The front and the balancers removed a client's write id](bugs/data-loss/proxy-drops-write-id.md)
- [A rewind deleted keys whose old versions had just expired](bugs/data-loss/rewind-deletes-expired-keys.md)
- [A rewind of `ch1` also rewound `ch10/`](bugs/data-loss/rewind-takes-too-many-keys.md)
- [A rewind to a time kept later writes](bugs/data-loss/rewind-to-time-keeps-later-writes.md)
- [After going back to the last release, an old snapshot can lose a write](bugs/data-loss/rollback-leaves-a-bookmark.md)
- [A reader of one bucket's log got a silent gap](bugs/data-loss/deleted-bucket-leaves-a-silent-gap.md)
- [A bucket's deletion that was trimmed at level 11 stays a silent gap](bugs/data-loss/gap-of-level-11-stays-silent.md)
- [A front sent its whole backlog at once](bugs/data-loss/front-sends-backlog-at-once.md)
- [A front that is killed loses its spool](bugs/data-loss/killed-front-loses-its-spool.md)
- [A front lost a large upload that a server had declined](bugs/data-loss/declined-upload-is-not-resent.md)
- [Old versions expired late, or never](bugs/data-loss/old-versions-expire-late.md)
- [A copy onto itself undid a change of tags](bugs/data-loss/self-copy-undoes-tags.md)
- [A rewind to a time undoes a write that a fast clock dated](bugs/data-loss/rewind-believes-a-wrong-date.md)
- [A rewind to a time went back to an old clock fault](bugs/data-loss/rewind-goes-back-to-a-clock-fault.md)
- [A returning voter could still stall writes, and depose the leader](bugs/data-loss/returning-voter-escapes-the-ration.md)
- [A balancer reorders the writes of a key that is no playlist](bugs/data-loss/balancer-reorders-writes.md)
- [A front could not resume a gzipped playlist or a numbered part](bugs/data-loss/front-breaks-gzip-and-parts.md)
- [A front with a full spool dropped segments at its limit on connections](bugs/data-loss/front-evicts-held-back-writes.md)
- [A front with a full spool lost writes as an outage ended](bugs/data-loss/front-trusts-a-doomed-attempt.md)
- [HAProxy drops a signal that comes just after it has started](bugs/data-loss/haproxy-drops-an-early-signal.md)
- [A second run of a `souphttpclientsink` with one token can get 412](bugs/data-loss/rerun-sink-is-refused.md)
- [GStreamer's `souphttpclientsink` drops its last buffer](bugs/data-loss/soup-sink-drops-its-end.md)
- [A balancer lost a recording of over ten minutes](bugs/data-loss/balancers-id-grows-too-old.md)
- [In a container, a graceful stop of HAProxy lost its front's spool](bugs/data-loss/haproxy-ends-before-its-front.md)
- [HAProxy's front took a burst of one key's writes out of order](bugs/data-loss/haproxy-reorders-passed-connections.md)
- [After a reload of HAProxy, an older playlist replaced a newer one](bugs/data-loss/reload-makes-two-fronts.md)
- [A copy of a wrong index outvoted the sound one](bugs/data-loss/copy-outvotes-a-sound-voter.md)
- [With TLS, HAProxy dropped most of ffmpeg's playlists](bugs/data-loss/haproxy-drops-short-tls-writes.md)
- [On a wildcard address, HAProxy dropped encoders for 30 s after its front ended](bugs/data-loss/haproxy-takes-its-fronts-connections.md)
- [Voters that go back together with their memory can lose a write](bugs/data-loss/voters-resumed-together.md)
- [A busy HAProxy gave up encoders' writes to healthy HTTPS servers](bugs/data-loss/busy-haproxy-refuses-writes.md)
- [With HTTPS servers, HAProxy passed its front by in an outage and at its start](bugs/data-loss/https-haproxy-passes-its-front-by.md)
- [At a front, a DASH manifest waited for a recording beside it](bugs/data-loss/manifest-waits-for-recording.md)
- [Through a front, a persistent ffmpeg's delete passes its put](bugs/data-loss/front-lets-delete-pass-unread-put.md)
- [Two old disks can lose a write after a boot](bugs/data-loss/two-old-disks.md)
- [A front sends a signed write after its client has gone](bugs/data-loss/abandoned-write-is-sent-again.md)
- [A clone can be given the original's directories](bugs/data-loss/clone-on-the-originals-directories.md)
- [A front says nothing of a refused write that has no token](bugs/data-loss/front-hides-a-write-with-no-token.md)
- [A front holds a refusal back until its stream has ended](bugs/data-loss/front-holds-a-refusal-back.md)
- [A full spool that holds rewrites of a key jams](bugs/data-loss/full-spool-jams-on-rewrites.md)
- [An upload that the spool cannot keep undoes a later write](bugs/data-loss/large-upload-undoes-a-later-write.md)
- [A server that had heard no peer trusted its own clock](bugs/data-loss/lone-server-trusts-its-clock.md)
- [A stop drops the writes that wait at the limit on connections](bugs/data-loss/stop-drops-waiting-writes.md)
- [A copy that a front has given up undoes a later write](bugs/data-loss/copy-in-doubt-undoes-a-later-write.md)
- [A large upload behind a slow one of its key is given up](bugs/data-loss/large-upload-tires-behind-a-slow-one.md)
- [A recovery destroyed the backlog of a voter that it did not go on from](bugs/data-loss/recovery-drops-a-backlog.md)
- [An upload that has left the spool waits for an attempt that has ended](bugs/data-loss/left-upload-waits-for-a-dead-attempt.md)
- [An old copy passes for a drive whose number has no record](bugs/data-loss/old-copy-of-an-unrecorded-drive.md)
- [At a front that has stood still, an earlier write undoes a copy or a batch of deletes](bugs/data-loss/copy-and-put-cross-at-a-front.md)
- [A copy behind a 503 on its connection undoes a later put](bugs/data-loss/copy-waits-outside-the-order.md)
- [A flood of empty values with long keys deposed leaders on slow links](bugs/data-loss/empty-puts-depose-leaders.md)
- [An upload that has outlasted its URL cannot be called off, and undoes a later put](bugs/data-loss/expired-url-cannot-be-called-off.md)
- [A server that was short of processor time served clients that had left](bugs/data-loss/line-serves-the-dead.md)
- [The machine's note is not written if shared memory is full](bugs/data-loss/note-needs-shared-memory.md)
- [A put that waits in a busy front's line undoes its key's later put](bugs/data-loss/put-in-line-undoes-a-later-one.md)
- [Slow uploads book the inbound link, and an encoder loses segments](bugs/data-loss/slow-uploads-book-the-link.md)

### Backups and disaster recovery

- [A restore took an expiry on old disks for a later write](bugs/backups/restore-takes-expiry-for-a-write.md)
- [A prune could delete the only sound copy of a value](bugs/backups/prune-deletes-the-only-copy.md)
- [A restore passed over appends in silence](bugs/backups/restore-passes-over-appends.md)
- [A restore could delete the backup that it read](bugs/backups/restore-deletes-the-backup.md)
- [A restore gave a bucket's old objects to the key of its next owner](bugs/backups/backup-mixes-tenures.md)
- [The mirror did not know which stores it joined](bugs/backups/mirror-other-stores.md)
- [The mirror copied a bucket onto itself through a proxy that hid the cluster's name](bugs/backups/mirror-onto-itself-in-disguise.md)
- [The mirror copied a bucket onto itself through a proxy that had a key of its own](bugs/backups/mirror-onto-itself-with-another-key.md)
- [The mirror followed old copies of the disks once their log had been trimmed](bugs/backups/mirror-trimmed-old-disks.md)
- [The mirror followed a source whose voters had all been resumed from snapshots](bugs/backups/mirror-resumed-source.md)
- [A pin that was made again could hide that the voters were resumed](bugs/backups/replayed-pin-hides-resumption.md)
- [A key that could only read could stop another's mirror](bugs/backups/reader-stops-mirror.md)
- [A restore did not notice that a store went back while it ran](bugs/backups/restore-while-a-store-goes-back.md)
- [A mirror that was given other buckets refused the next gap in the log](bugs/backups/mirror-forgets-its-mark.md)
- [A running mirror stopped when its idle source had had 512 leaders](bugs/backups/mirror-idle-source-forgets-mark.md)
- [The mirror called a copy complete whose own disks were old](bugs/backups/mirror-old-destination.md)
- [The mirror could lose its last notes for a restore](bugs/backups/mirror-notes-not-synced.md)
- [After `cluster recover`, the mirror destroyed the only copies of lost writes](bugs/backups/mirror-after-recovery.md)
- [The runbook for restoring put older values over newer ones](bugs/backups/restore-overwrites-newer.md)
- [The restore did nothing for a cluster whose disks were old copies](bugs/backups/restore-after-old-disks.md)
- [Without its state, the restore took old disks for a cluster that had just been recovered](bugs/backups/restore-guesses-the-disaster.md)
- [The restore trusted a state that had been begun again after the disaster](bugs/backups/restore-trusts-a-fresh-state.md)
- [The restore took an earlier cluster that had come back for a new one](bugs/backups/restore-into-an-earlier-cluster.md)
- [Wrong clocks can hide from the restore that an earlier cluster has come back](bugs/backups/restore-trusts-clocks.md)
- [The restore passed over a bucket that its old state did not know](bugs/backups/restore-skips-a-bucket.md)
- [The restore trusted the lines that a recovery had been in doubt about](bugs/backups/restore-trusts-doubtful-lines.md)
- [The restore passed over a repeated value among those lines](bugs/backups/restore-repeated-value-in-doubt.md)
- [The restore guessed from the copy what the mirror had done](bugs/backups/restore-guesses-from-copy.md)
- [After a recovery from another history, the restore put older values over newer ones](bugs/backups/restore-after-a-better-disk.md)
- [The restore missed that two histories parted before the recovery](bugs/backups/restore-misses-an-early-parting.md)
- [The restore can miss that the voters were resumed before the recovery](bugs/backups/restore-misses-a-resumed-source.md)
- [The restore took a lost write for an old one, if old disks had once had its value](bugs/backups/restore-repeated-value-on-old-disks.md)
- [The restore took any value that it did not know for a lost write](bugs/backups/restore-takes-unknown-for-newer.md)
- [The restore could store an object that it had not read in full](bugs/backups/restore-takes-a-short-range.md)
- [The restore passed over lost writes if its state had gone back too](bugs/backups/restore-trusts-old-state.md)
- [The mirror destroyed lost writes if its state had gone back too](bugs/backups/mirror-trusts-old-state.md)
- [An old state directory can still hide a lost write](bugs/backups/mirror-old-state-hides-a-write.md)
- [The mirror stopped if only some buckets of its copy had ETags of their own](bugs/backups/mirror-stops-for-one-buckets-etags.md)
- [The mirror stopped if only some objects of a bucket had ETags of their own](bugs/backups/mirror-stops-for-one-objects-etag.md)
- [The mirror overwrote a lost write in a bucket that had shown nothing about its ETags](bugs/backups/mirror-overwrites-for-unknown-etags.md)
- [The mirror overwrote a lost write that had replaced an object in parts](bugs/backups/mirror-overwrites-a-whole-object.md)
- [Starting over for one bucket gave up the copies of the others](bugs/backups/mirror-starts-over-for-one-bucket.md)
- [A bucket that was given two copies got one](bugs/backups/mirror-drops-a-second-name.md)
- [The restore brought back a key whose delete had been trimmed from the log](bugs/backups/restore-revives-deleted.md)
- [Objects with `café` in a header, or with 100 headers, were never backed up](bugs/backups/mirror-odd-headers.md)
- [A key that could not be copied kept others out of the backup](bugs/backups/mirror-bad-key-holds-others.md)
- [A frozen server of the destination undid the mirror's later writes](bugs/backups/mirror-late-write.md)
- [A write that another store carried out very late stayed in the copy](bugs/backups/mirror-very-late-write.md)
- [Another store's very late write can spoil a key of a copy that is called complete](bugs/backups/mirror-complete-before-late-write.md)
- [A restore took a lost value for the one before, if the two had one MD5](bugs/backups/restore-trusts-md5.md)
- [An append was taken for a repeat of another value with its MD5](bugs/backups/repeat-trusts-md5.md)
- [One silent server of the destination made `mirror --once` fail](bugs/backups/mirror-gives-up-on-one-silent-server.md)
- [A deleted object stayed in the copy, behind a listing](bugs/backups/mirror-put-behind-listing.md)
- [A backup kept a deleted bucket's versions](bugs/backups/backup-keeps-a-deleted-buckets-versions.md)
- [A restore took one version for another with the same bytes](bugs/backups/restore-confuses-twins.md)
- [A rewind kept the wrong tags](bugs/backups/rewind-ignores-tags.md)
- [A restore mistook versions whose tags or locks had changed](bugs/backups/restore-mistakes-changed-versions.md)
- [A resumed restore took its own removals for the cluster's](bugs/backups/resumed-restore-keeps-old-version.md)
- [A restore of many buckets seemed to hang](bugs/backups/restore-creates-buckets-in-turn.md)
- [A killed restore leaves unfinished uploads](bugs/backups/killed-restore-leaves-uploads.md)
- [A rewind failed on a null marker or a dead server, and changed ETags](bugs/backups/rewind-gives-up.md)
- [A write that raced with a change of versioning told the wrong id](bugs/backups/write-tells-wrong-version-id.md)
- [A change of tags that was repeated after `cluster upgrade` told no version id](bugs/backups/repeated-tags-lose-version-id.md)
- [A voter with two lanes could stop applying for good](bugs/backups/lanes-deadlock.md)
- [`mirror --once` exited with 0 when it was stopped](bugs/backups/mirror-stopped-exits-0.md)
- [The mirror did not check an object that it copied in parts](bugs/backups/mirror-unchecked-parts.md)
- [The mirror skipped a value that had the MD5 of the one before](bugs/backups/mirror-trusts-md5.md)
- [A recovery destroyed an intact value, by applying a write that never committed](bugs/backups/recovery-applies-dead-entry.md)
- [A recovery can give a position to a second write](bugs/backups/recovery-reuses-positions.md)
- [A recovery brought back revoked keys and tokens, and opened closed buckets](bugs/backups/recovery-revives-keys.md)
- [A recovery brought back a removed lifecycle rule, which deleted objects](bugs/backups/recovery-revives-lifecycle-rules.md)
- [An expiry could delete a write that waited for its replay](bugs/backups/expiry-deletes-undecided-write.md)
- [A recovery went ahead beside an old majority that was still serving](bugs/backups/recovery-beside-old-majority.md)
- [A recovery lost values that were moved while its source was away](bugs/backups/recovery-loses-moved-values.md)
- [A recovery cannot put together a moved value whose extents have equal checksums](bugs/backups/recovery-confuses-equal-checksums.md)
- [After a recovery, a repeated append was acknowledged although its bytes were gone](bugs/backups/recovery-acknowledges-dead-append.md)
- [After a recovery, a balancer's copy of an undone write was acknowledged](bugs/backups/recovery-acknowledges-balancers-copy.md)
- [A recovery passed over a voter whose disk gave a read error](bugs/backups/recovery-passes-over-unreadable-voter.md)
- [A recovery freed the shares of every write that its source had missed](bugs/backups/recovery-frees-lost-history.md)
- [After a fork, another set acknowledged values and dropped them](bugs/backups/fork-drops-guest-values.md)
- [A server that had followed a history that was given up halted the voters again](bugs/backups/given-up-history-halts-again.md)
- [A voter whose history had been given up halted the others again](bugs/backups/given-up-voter-halts-again.md)
- [A voter whose history was given up halted the kept side, if it returned before that had a leader](bugs/backups/given-up-voter-returns-early.md)
- [Voters whose logs had been emptied began an empty history](bugs/backups/emptied-voters-start-afresh.md)
- [A voter that had halted passed for one that was kept](bugs/backups/halted-voter-passes-for-kept.md)
- [A server that had rejoined in a history that was given up never recovered](bugs/backups/given-up-incarnation.md)
- [Two copies of the directory gave two sets one id](bugs/backups/two-sets-with-one-id.md)
- [Two sets with one id were both admitted if they first started together](bugs/backups/two-newcomers-at-once.md)
- [One voter's index from before a recovery halted the whole cluster](bugs/backups/old-index-after-recovery.md)
- [`cluster recover` counted voters that could not start, and refused to do anything](bugs/backups/recover-counts-old-indexes.md)
- [One 429 ended a backup command](bugs/backups/backup-gives-up-at-429.md)
- [No backup could be written to a bucket that demands `Content-MD5`](bugs/backups/backup-sends-no-md5.md)
- [A proxy's 404 passed for a lost object](bugs/backups/backup-trusts-proxy-404.md)
- [A completion confirmed a lost part, and freed a sound value](bugs/backups/completion-of-lost-parts.md)
- [A drain discarded the shares that a recovery kept](bugs/backups/drain-discards-kept-shares.md)
- [A fill wrote into the mirror's own source](bugs/backups/fill-into-own-source.md)
- [A fill from MinIO leaves out the keys under another key's name](bugs/backups/fill-misses-keys-that-minio-hides.md)
- [A fill replaced an acknowledged write](bugs/backups/fill-overwrites-a-write.md)
- [A fill from SeaweedFS left out objects](bugs/backups/fill-trusts-order-of-listing.md)
- [Shares that turned up after a recovery were never searched](bugs/backups/late-shares-are-not-searched.md)
- [`lost` never ended while releases were mixed](bugs/backups/lost-never-ends-across-releases.md)
- [`lost` left out undecided writes](bugs/backups/lost-omits-undecided-writes.md)
- [A mirror to MinIO never resumed](bugs/backups/mirror-cannot-resume-with-minio.md)
- [The copy kept a temporary `max-age=1`](bugs/backups/mirror-copies-short-lifetime.md)
- [The mirror calls a copy complete although the store has dropped a header](bugs/backups/mirror-misses-dropped-headers.md)
- [A key with `..` or a stray slash changed other keys of the copy](bugs/backups/mirror-joins-keys.md)
- [The mirror deleted a lost write that had been copied in the second of its mark](bugs/backups/mirror-misses-a-write-of-the-same-second.md)
- [The mirror missed that a copy had lost its last writes](bugs/backups/mirror-progress-passes-mark.md)
- [One key's name stopped the mirror](bugs/backups/mirror-takes-object-for-mark.md)
- [The steps for leaving MinIO left a kept film due to expire](bugs/backups/move-from-minio-expires-kept-objects.md)
- [One old snapshot and a late voter lost a write](bugs/backups/old-snapshot-and-late-voter.md)
- [A key that may only add destroyed an undecided write, and quotas ignored one](bugs/backups/put-key-destroys-undecided-write.md)
- [`cluster recover` went ahead while the new voters served](bugs/backups/recover-ignores-new-voters.md)
- [`cluster recover` dropped one of two histories unasked](bugs/backups/recover-picks-a-history.md)
- [After a recovery from a fork, the other side's readers get no 410](bugs/backups/recovery-hides-a-forks-lost-lines.md)
- [A recovery skipped the steps that begin format 11](bugs/backups/recovery-skips-the-upgrade.md)
- [Finishing a restore undid clients' writes](bugs/backups/restore-claims-clients-writes.md)
- [A restore deleted a bucket with acknowledged parts](bugs/backups/restore-deletes-an-upload.md)
- [A restore destroyed the cluster's null versions](bugs/backups/restore-destroys-null-versions.md)
- [A restore left out a bucket's versions and locks](bugs/backups/restore-drops-versions.md)
- [A head's rules removed its locked versions during a restore](bugs/backups/restore-expires-locked-versions.md)
- [An earlier head revived trimmed appends and erased versions](bugs/backups/restore-forgets-an-early-head.md)
- [A leaked admin key made a key that the clean-up missed](bugs/backups/restore-hides-issuer.md)
- [What a revived rule had expired was not restored](bugs/backups/restore-keeps-a-revived-expiry.md)
- [The removal of an old version left a stale value current](bugs/backups/restore-keeps-a-stale-value.md)
- [Deleted objects stayed as readable versions](bugs/backups/restore-keeps-deleted-as-versions.md)
- [A compliance lock stayed in governance mode](bugs/backups/restore-leaves-governance.md)
- [A restore made a later private bucket public](bugs/backups/restore-opens-a-later-bucket.md)
- [A restore left out a value because another had its ETag](bugs/backups/restore-pairs-by-etag.md)
- [A restore left a lost append unmended if another had its ETag](bugs/backups/restore-leaves-an-equal-append-lost.md)
- [A lost object got the head's older tags](bugs/backups/restore-reverts-lost-tags.md)
- [A revoked token worked again](bugs/backups/restore-revives-a-token.md)
- [After a restore, no voter could be given a snapshot](bugs/backups/restore-rows-spoil-snapshots.md)
- [One retention date stopped every restore](bugs/backups/restore-stops-at-a-late-date.md)
- [One damaged page, and nothing was restored](bugs/backups/restore-stops-at-a-page.md)
- [One object made a head unrestorable](bugs/backups/restore-stops-at-long-tags.md)
- [After a trim, a restore undid the cluster's changes](bugs/backups/restore-trusts-a-trimmed-log.md)
- [A restore's writes landed after its end](bugs/backups/restore-writes-late.md)
- [The search of the kept shares ended without an absent server](bugs/backups/search-ends-without-a-server.md)
- [The search ended without a set that the lost history had added](bugs/backups/search-ends-without-a-set.md)
- [The search moved values to a smaller set](bugs/backups/search-shrinks-values.md)
- [A whole encrypted segment was lost with one server](bugs/backups/spare-lost-with-its-server.md)
- [`unapplied/` showed a refused delete as one to repeat](bugs/backups/unapplied-hides-conditions.md)
- [An undecided version could not be deleted](bugs/backups/undecided-version-blocks-its-key.md)
- [A head gave a bucket's objects to the next owner of its name](bugs/backups/backup-reads-later-credentials.md)
- [A restore that got 507 kept the cluster full](bugs/backups/failed-restore-stops-expiry.md)
- [A head had objects that were deleted before its run](bugs/backups/head-has-deleted-objects.md)
- [A head had the tags or the lock of another moment](bugs/backups/head-has-other-tags.md)
- [A prune deleted the only copy of a lost value whose tags or lock had changed](bugs/backups/prune-deletes-a-retagged-value.md)
- [The cure for damage deleted the only sound head](bugs/backups/prune-deletes-the-full-head.md)
- [`verify` beside `prune` reported damage](bugs/backups/prune-passes-for-damage.md)
- [`restore --keep` left an older value on top of the cluster's own](bugs/backups/restore-buries-a-kept-value.md)
- [`restore --keep` removed a version whose tags the cluster had changed](bugs/backups/restore-discards-new-tags.md)
- [A restore could not finish once its renumbered appends were lost or trimmed](bugs/backups/restore-loses-renumbered-appends.md)
- [A restore mixed two buckets of one name](bugs/backups/restore-mixes-buckets.md)
- [A restore removed a value that the head only lacked](bugs/backups/restore-removes-a-lacking-value.md)
- [A new cluster accepted keys that were revoked after the newest head](bugs/backups/restore-revives-later-revocations.md)
- [`cluster upgrade` made a copy of a write take effect again](bugs/backups/write-id-lost-at-upgrade.md)
- [After a recovery, setting `public-read` again shut out the viewers](bugs/backups/acl-after-recovery-shuts-out-viewers.md)
- [One key's name stopped every backup](bugs/backups/key-name-stops-backups.md)
- [One `public-read` bucket stopped the last release's backups](bugs/backups/listable-bucket-stops-earlier-backups.md)
- [A recovery's key was listed as restored](bugs/backups/recovery-key-has-wrong-issuer.md)
- [A backup never ended beside a consumer that trims](bugs/backups/backup-never-ends-beside-trims.md)
- [The mirror overwrote a newer copy that it had said it would spare](bugs/backups/mirror-overwrites-spared-copy.md)
- [Looking again at a key destroyed the copy that the mirror had spared](bugs/backups/mirror-recheck-destroys-spared-copy.md)
- [SeaweedFS changes headers of a copy that is called complete](bugs/backups/seaweedfs-changes-headers.md)
- [A restore destroyed a write that had left the ETag as it was](bugs/backups/restore-destroys-a-rewrite.md)
- [A restore let two owners of a bucket's name at each other's objects](bugs/backups/restore-mixes-two-owners.md)
- [A restore showed objects that had never been public](bugs/backups/restore-opens-too-early.md)
- [A restore revived an erased null version](bugs/backups/restore-revives-an-erased-null-version.md)
- [A restore takes the head before one that the store has lost](bugs/backups/restore-takes-the-head-before.md)
- [A restore trimmed away the appends that it had just restored](bugs/backups/restore-trims-its-own-appends.md)
- [A restore that met damage made old versions current](bugs/backups/restore-uncovers-old-versions.md)
- [A restore revokes a token that only shares a number with the head's](bugs/backups/restore-revokes-a-namesake-token.md)
- [A restore shows old versions in a bucket that stays public](bugs/backups/restore-shows-old-versions.md)
- [A fill from a SeaweedFS bucket with versions left out folders](bugs/backups/fill-trusts-seaweedfs-pages.md)
- [A front did not repeat a write just under its limit](bugs/backups/front-counts-overhead-as-body.md)
- [An expiry in the source deleted a newer value that the mirror had spared](bugs/backups/mirror-expires-a-spared-copy.md)
- [A restore took one append for another, or did not know its own](bugs/backups/restore-mistakes-renumbered-appends.md)
- [A key that waited for a name got an earlier head's bucket](bugs/backups/waiting-key-gets-restored-bucket.md)
- [A crowd's attempts took all the processors' time, and nothing was stored](bugs/backups/attempts-fill-the-cores.md)
- [A recovery waited for ever for a set that had been removed](bugs/backups/recovery-waits-for-a-removed-set.md)
- [A restore kept a deleted object as a recovered cluster's own write](bugs/backups/restore-keeps-an-untraced-object.md)
- [Write ids filled the voters' reserve, and then nothing could be deleted](bugs/backups/write-ids-fill-the-reserve.md)
- [A deleted folder key stayed in a SeaweedFS copy with versioning](bugs/backups/deleted-folder-stays-in-seaweedfs.md)
- [Expiry during a restore's survey fails it, and the writers get the blame](bugs/backups/expiry-fails-a-restore.md)
- [The move from MinIO keeps old bytes](bugs/backups/move-from-minio-keeps-old-bytes.md)
- [`backup run` reports a bad bucket name as "HTTP 400"](bugs/backups/refused-head-names-no-cause.md)
- [Every request of a backup waited 50 ms](bugs/backups/every-request-waits-50-ms.md)
- [A restore onto the last release blamed the writers for rules that it could not keep](bugs/backups/rules-on-the-last-release.md)
- [A restore below level 13 stops halfway at a newer checksum](bugs/backups/checksums-below-level-13.md)
- [A restore's memory grew with the square of a key's equal versions](bugs/backups/equal-versions-take-quadratic-memory.md)
- [A key with 110,000 versions could not be restored](bugs/backups/many-versions-stop-a-restore.md)
- [`verify`, `restore` and `prune` needed memory for heads times buckets](bugs/backups/memory-for-heads-times-buckets.md)
- [Keys with many versions were restored one after another](bugs/backups/playlists-are-restored-in-turn.md)
- [A refused `restore --only` ended the restore that was running](bugs/backups/refused-part-ends-a-restore.md)
- [A resumed fill undoes a client's delete](bugs/backups/resumed-fill-undoes-a-delete.md)
- [A restore in stages leaves out the head's first tokens](bugs/backups/staged-restore-loses-tokens.md)
- [After `restore --only`, restoring the rest brought back nothing](bugs/backups/staged-restore-restores-nothing.md)
- [A restore took another restore's work for a client's, and lost values with exit status 0](bugs/backups/restores-writes-pass-for-a-clients.md)
- [A restore's memory grows with the versions of one key](bugs/backups/a-keys-versions-fill-memory.md)
- [Values that no client had replaced stayed out of a restore, with exit status 0](bugs/backups/left-out-values-pass-for-replaced.md)
- [A restore read the backup once for each version of a key](bugs/backups/restore-reads-the-backup-again.md)
- [An unfinished restore of one bucket stopped the backups of all](bugs/backups/unfinished-part-stops-backups.md)
- [A whole restore undoes a delete that followed a killed stage](bugs/backups/delete-after-a-killed-stage.md)
- [The last stage of a restore brings back a deleted bucket](bugs/backups/deleted-bucket-returns-after-a-stage.md)

### Wrong answers

- [A refused copy onto itself got 503](bugs/wrong-answers/refused-copy-gets-503.md)
- [`lost` named a sound object when only its old version was gone](bugs/wrong-answers/lost-blames-a-sound-object.md)
- [Searches for lost values missed those that passed from table to table](bugs/wrong-answers/searches-miss-moving-versions.md)
- [A lost version that was locked kept servers recovering, although a backup had it](bugs/wrong-answers/lost-locked-version-stays.md)
- [A running backup or mirror stayed with a set that had been drained](bugs/wrong-answers/backup-stays-with-a-drained-set.md)
- [An old voter that was down until its set had been removed never exited](bugs/wrong-answers/removed-voter-never-exits.md)
- [Broken links between sets were not counted as failures](bugs/wrong-answers/links-between-sets-are-not-counted.md)
- [Broken links between two sets were all blamed on one of them](bugs/wrong-answers/blame-fell-on-one-set.md)
- [`may-stop` allowed stopping the only voter that a subscriber reached](bugs/wrong-answers/may-stop-strands-subscribers.md)
- [A server judged `settled` by caps that nobody enforced](bugs/wrong-answers/settled-by-own-caps.md)
- [One voter's `[tuning]` made a retried append happen twice](bugs/wrong-answers/tuning-repeated-appends.md)
- [One voter's `ping_ms` kept all from electing a leader](bugs/wrong-answers/unequal-ping-intervals.md)
- [A conditional read of a range got a 416 that no version justified](bugs/wrong-answers/range-judged-against-another-version.md)
- [Uploads whose keys have a zero byte were left out of listings](bugs/wrong-answers/uploads-with-zero-bytes.md)
- [A listing turned a carriage return into a line feed](bugs/wrong-answers/carriage-return-in-listing.md)
- [A slow clock made an overwrite "not modified"](bugs/wrong-answers/overwrite-not-modified.md)
- [One wrong clock ended tokens early, or kept them alive](bugs/wrong-answers/wrong-clock-ends-tokens.md)
- [A fast clock beside a dead server made a token last 40 days](bugs/wrong-answers/fast-clock-lengthens-token.md)
- [A token outlasted its time while no majority of clocks agreed](bugs/wrong-answers/token-outlasts-its-time-in-doubt.md)
- [A leap of the monotonic clock got good requests refused](bugs/wrong-answers/monotonic-leap-gives-403.md)
- [A copy read the wrong key, and a listing missed keys](bugs/wrong-answers/keys-misread-in-copies-and-listings.md)
- [`rm -r dvr/ch1` also removed `ch10/`](bugs/wrong-answers/rm-removes-neighbours.md)
- [`bucket expire` dropped rules, or misread them, in silence](bugs/wrong-answers/expiry-rules-dropped-or-misread.md)
- [A follower that had missed nothing got 410](bugs/wrong-answers/quiet-follower-gets-410.md)
- [The access log counted bytes that were never sent](bugs/wrong-answers/access-log-counts-unsent-bytes.md)
- [Some SDKs' requests were refused, or their answers lacked a field](bugs/wrong-answers/sdks-refused.md)
- [Changes of locks and tags did not tell their positions](bugs/wrong-answers/lock-and-tag-changes-hide-position.md)
- [Behind a balancer, an older playlist could replace a newer one](bugs/wrong-answers/balancer-reorders-playlists.md)
- [Behind a balancer, an encoder's newest playlist was refused, or replaced by an older one](bugs/wrong-answers/balancer-refuses-newest-playlist.md)
- [One balancer's wrong clock got all of a token's writes refused](bugs/wrong-answers/balancer-clock-shuts-out-token.md)
- [A voter that reached only one peer passed `health`](bugs/wrong-answers/health-of-a-voter-with-one-peer.md)
- [A server that was stopping was `up`](bugs/wrong-answers/a-stopping-server-was-up.md)
- [A server whose data directory hung was `up`](bugs/wrong-answers/a-hung-disk-was-up.md)
- [`may-stop` and `status` did not count broken links](bugs/wrong-answers/broken-links-were-not-counted.md)
- [`status --wait-up` passed although a whole set had never started](bugs/wrong-answers/wait-up-ignores-an-unstarted-set.md)
- [After a pause, an encoder's older playlist replaced a newer one](bugs/wrong-answers/encoder-writes-reordered.md)
- [An encoder's pipelined writes were dropped when it hung up](bugs/wrong-answers/pipelined-writes-dropped.md)
- [HAProxy made no second attempt for an encoder that hung up at once](bugs/wrong-answers/haproxy-skips-retry.md)
- [Behind HAProxy, an object with many headers could not be read](bugs/wrong-answers/haproxy-refuses-many-headers.md)
- [A reload or a graceful stop of HAProxy lost encoders' writes](bugs/wrong-answers/haproxy-reload-drops-writes.md)
- [HAProxy may make no second attempt while it is being stopped or reloaded](bugs/wrong-answers/stopping-haproxy-skips-retry.md)
- [A balancer drops an encoder's pipelined writes when it hangs up](bugs/wrong-answers/balancer-drops-pipelined-writes.md)
- [Over HTTPS, one late answer made a persistent encoder lose its last segment](bugs/wrong-answers/late-answers-cut-last-segment.md)
- [A persistent encoder that closes with an answer unread cuts its own last write](bugs/wrong-answers/unread-answer-cuts-last-write.md)
- [After nginx's clock was set back, it got writes on reused connections refused](bugs/wrong-answers/nginx-clock-set-back.md)
- [A graceful stop cut a few requests](bugs/wrong-answers/requests-cut-by-a-stop.md)
- [Just after a bucket was opened, another server could call its objects private](bugs/wrong-answers/open-object-called-private.md)
- [A value that miscoded shares kept from being read was in no report](bugs/wrong-answers/undecodable-value-unreported.md)
- [`log trim` said more than it did](bugs/wrong-answers/trim-overstates.md)
- [A challenged piece of a stream was stored before the earlier bytes](bugs/wrong-answers/challenged-piece-stored-first.md)
- [Commands read and changed the wrong files](bugs/wrong-answers/commands-use-wrong-files.md)
- [A cut listing or a web page passed for a whole listing](bugs/wrong-answers/cut-listing-passes-for-whole.md)
- [An empty prefix opened a whole bucket](bugs/wrong-answers/empty-prefix-opens-bucket.md)
- [An interrupted `put` kept its quota, and an interrupted `get` its file](bugs/wrong-answers/interrupted-transfers-leave-remains.md)
- [`bucket keep` said that nothing expires, and left rules that delete](bugs/wrong-answers/keep-leaves-rules.md)
- [One bucket kept the others' streams from ending](bugs/wrong-answers/one-bucket-holds-all-ends.md)
- [A write that a front or a balancer had refused took effect later](bugs/wrong-answers/proxy-refusal-takes-effect.md)
- [Small ways in which commands did or said the wrong thing](bugs/wrong-answers/small-untruths-of-commands.md)
- [A tail gave heartbeats as lines, dropped `was_latest`, and refused a bucket's key](bugs/wrong-answers/tail-misreports-the-log.md)
- [The example transcoder skipped segments after a trim](bugs/wrong-answers/transcoder-skips-after-trim.md)
- [A front's backlog ended a stream, and erased an event's beginning](bugs/wrong-answers/backlog-taken-for-silence.md)
- [A command's write landed after the command had ended](bugs/wrong-answers/commands-write-late.md)
- [A copy told a date that it did not have](bugs/wrong-answers/copy-tells-another-date.md)
- [A moment's doubt about the time did lasting harm](bugs/wrong-answers/doubt-about-the-time-lasts.md)
- [A bit that flips in a write's key is stored](bugs/wrong-answers/flipped-key-is-stored.md)
- [A healthy cluster began a new branch](bugs/wrong-answers/killed-run-begins-a-branch.md)
- [A server's old copy of the configuration decided who may do what](bugs/wrong-answers/old-configuration-decides-rights.md)
- [One sender's clock shut out other senders' writes](bugs/wrong-answers/one-sender-shuts-out-others.md)
- [A recording ended up empty at a server](bugs/wrong-answers/overtaken-put-empties-recording.md)
- [A panic could travel from server to server with its request](bugs/wrong-answers/panic-travels-with-its-request.md)
- [A redundant encoder that starts again from 0 is ignored](bugs/wrong-answers/restart-from-0-is-discarded.md)
- [A restart was taken for a sliding window](bugs/wrong-answers/restart-taken-for-a-slide.md)
- [After a restart, the default history lost lines that were minutes old](bugs/wrong-answers/restart-trims-the-last-hour.md)
- [Runs built on a head whose parent had been pruned](bugs/wrong-answers/run-builds-on-a-broken-head.md)
- [A quota, and a bucket with tags, could be set by half](bugs/wrong-answers/settings-happen-by-half.md)
- [Removing one paused rule put the others in force](bugs/wrong-answers/keep-resumes-paused-rules.md)
- [A silent upload held its viewers](bugs/wrong-answers/silent-upload-holds-its-viewers.md)
- [Tests that had been loosened, could not fail, or never ran](bugs/wrong-answers/tests-that-forgave.md)
- [The test of a long tail depended on the number of cores](bugs/tests/test-failover-on-few-cores.md)
- [A planted fork was caught only by chance](bugs/tests/fork-was-caught-by-chance.md)
- [The upgrade from format 10 replayed an expiry differently](bugs/wrong-answers/upgrade-replays-expiry-with-a-suffix.md)
- [Copies of a write took effect twice, or got different answers](bugs/wrong-answers/write-id-ignored.md)
- [Listings repeated versions, and markers were misreported](bugs/wrong-answers/wrong-answers-about-versions.md)
- [An audit could overwrite right shares from wrong bytes](bugs/wrong-answers/audit-trusts-a-checksum.md)
- [The example cache ignored a range of a growing segment](bugs/wrong-answers/example-cache-ignores-ranges.md)
- [A killed Kubernetes script left founding on](bugs/wrong-answers/killed-script-leaves-founding-on.md)
- [An outvoted voter's writes were freed before the runbook could save them](bugs/wrong-answers/outvoted-write-is-freed.md)
- [With three encoders, a whole encrypted segment was thrown away](bugs/wrong-answers/promotion-frees-a-third-spare.md)
- [A sender that had been silent for a week shut out senders with slow clocks](bugs/wrong-answers/silent-sender-shuts-out-slow-clocks.md)
- [After 15 s, a server let an encoder's writes change places](bugs/wrong-answers/timer-reorders-pipelined-writes.md)
- [A date that was given in doubt stays ahead](bugs/wrong-answers/date-in-doubt-stays-ahead.md)
- [A few keys could shut out every other upload](bugs/wrong-answers/few-keys-take-all-uploads.md)
- [A stream can end without the last segment of an end that had to wait](bugs/wrong-answers/ignored-end-is-forgotten.md)
- [A restore could not mend a large value from before level 11](bugs/wrong-answers/large-old-value-cannot-be-mended.md)
- [A marked gap stays, although an encoder has filled it](bugs/wrong-answers/marked-gap-stays.md)
- [Filling a gap could break the playlist](bugs/wrong-answers/filled-gap-breaks-the-playlist.md)
- [A finished stream got no end if a lagging spare died](bugs/wrong-answers/lagging-spare-loses-the-end.md)
- [A lagging spare's stop shortened a finished manifest with no timeline](bugs/wrong-answers/lagging-spare-shortens-manifest.md)
- [A name that was reused before format 11 is open to its former owner](bugs/wrong-answers/name-reused-in-format-10.md)
- [Five small wrong answers in plain use](bugs/wrong-answers/small-wrong-answers.md)
- [`status` did not name the way on](bugs/wrong-answers/status-hides-the-way-on.md)
- [A server that was frozen while a bucket was opened turned its viewers away](bugs/wrong-answers/thawed-server-turns-viewers-away.md)
- [Of two machines with one id, the one at the address sometimes exited](bugs/wrong-answers/both-twins-exit.md)
- [`may-stop` said yes just after a link had broken](bugs/wrong-answers/may-stop-misses-a-fresh-cut.md)
- [An old copy of a drive is written to](bugs/wrong-answers/old-copy-of-drive-is-written.md)
- [A wrong share that keeps its CRC-32C is served](bugs/wrong-answers/share-with-same-crc-is-served.md)
- [More servers are marked slow than the limit allows](bugs/wrong-answers/too-many-servers-are-slow.md)
- [Some copies of a write got another answer than the first](bugs/wrong-answers/copies-get-other-answers.md)
- [The copy of an ACL that changed nothing got 409](bugs/wrong-answers/copy-of-needless-acl-is-refused.md)
- [A completion that lost to another encoder was told that a part had been replaced](bugs/wrong-answers/losing-completion-blames-a-part.md)
- [Before `cluster upgrade`, another document under one write id was taken for a copy](bugs/wrong-answers/another-document-taken-for-a-copy.md)
- [Completions of uploads pushed out appends' idempotency keys](bugs/wrong-answers/completions-push-out-appends-keys.md)
- [Two lines of `Content-Type` were both served](bugs/wrong-answers/doubled-content-type.md)
- [A voter with no room for a second index waits for an operator](bugs/wrong-answers/no-room-for-a-second-index.md)
- [A voter waited for room to copy the others' garbage](bugs/wrong-answers/stranded-voter-waits-for-garbage.md)
- [Ever-new senders of write ids filled the voters' reserve](bugs/wrong-answers/new-senders-fill-the-reserve.md)
- [Write ids can still fill the voters' reserve, in two cases](bugs/wrong-answers/write-ids-outgrow-the-reserve.md)
- [A long history told 1,025 epochs, not 1,024](bugs/wrong-answers/one-epoch-too-many.md)
- [A copied part of under 1 MiB was a live write](bugs/wrong-answers/small-copied-part-is-live.md)
- [The access log filed a download by position under `shardwright`](bugs/wrong-answers/access-log-misses-reads-by-position.md)
- [A bucket took 300 MB before its quota of 1 kB refused them](bugs/wrong-answers/quota-takes-whole-body.md)
- [Commands took slips in a hosts file, and ignored the cluster's variable](bugs/wrong-answers/slips-in-hosts-file.md)
- [Harmless requests got 403 or 501](bugs/wrong-answers/viewers-refused-too-much.md)
- [`rm -r --versions` brought deleted objects back, and forms mishandled users' text](bugs/wrong-answers/rm-versions-revives-objects.md)
- [A retry appended twice after a million other keys](bugs/wrong-answers/idempotency-keys-forgotten-by-count.md)
- [A slow clock holds dates back](bugs/wrong-answers/slow-clock-holds-dates-back.md), and [still does after an outage](bugs/wrong-answers/slow-clock-after-an-outage.md)
- [A new leader dated writes from before its own pause](bugs/wrong-answers/stale-ping-dates-writes-early.md)
- [A date depended on the clocks that its reader had heard](bugs/wrong-answers/date-depends-on-its-reader.md)
- [A put that another server stores is logged as failed](bugs/wrong-answers/declined-put-is-logged-as-failed.md)
- [`get BUCKET/dir/ out` writes an empty file](bugs/wrong-answers/get-saves-a-folder-marker.md)
- [A key is taken for the front's report](bugs/wrong-answers/key-is-taken-for-fronts-report.md)
- [The manual's quota was refused](bugs/wrong-answers/manuals-quota-is-refused.md)
- [One lost disk makes sound servers `recovering`, and `spare_failures` negative](bugs/wrong-answers/one-lost-disk-counts-as-several.md)
- [A start on an overlay counted sound shares as damaged](bugs/wrong-answers/overlay-calls-shares-damaged.md)
- [Positions go back at a restore that soon follows a restore and a recovery](bugs/wrong-answers/restore-after-a-restore-and-a-recovery.md)
- [A resumed rewind names a position that undoes only part of it](bugs/wrong-answers/resumed-rewind-names-a-later-position.md)
- [After a restore, `sequencer` went back](bugs/wrong-answers/sequencer-goes-back-after-a-restore.md)
- [A slow clock that was heard first dated writes early](bugs/wrong-answers/slow-clock-heard-first.md)
- [A starting server took the lowest level for the cluster's](bugs/wrong-answers/starting-server-guesses-the-level.md)
- [`notify --from-listing` announces no delete that was trimmed](bugs/wrong-answers/listing-announces-no-delete.md)
- [Two operators both get a yes from `may-stop`](bugs/wrong-answers/two-operators-get-a-yes.md)

### Security, and clients that harm others

- [A second restore published what the first had left out](bugs/security/second-restore-fills-an-open-bucket.md)
- [A token could read or destroy a deleted version](bugs/security/token-reads-deleted-version.md)
- [Abandoning a history brings back the keys that it revoked](bugs/security/abandoned-history-revives-keys.md)
- [A recovery brings back a revoked key that is still in the cluster's file](bugs/security/recovery-trusts-the-cluster-file.md)
- [Nothing cancels an undecided append](bugs/security/undecided-append-stays.md)
- [At its limit of connections, a server could take more than 1 GiB](bugs/security/memory-at-the-connection-limit.md)
- [Four kinds of connection still kept memory that no budget counted](bugs/security/connections-kept-uncounted-buffers.md)
- [Steady uploads were cut for newer ones, and for strangers](bugs/security/steady-uploads-were-cut.md)
- [A crowd of honest requests was cut at 512, while the places for uploads were empty](bugs/security/honest-crowd-was-cut.md)
- [Tokens that could not write took every upload's place](bugs/security/readers-took-upload-places.md)
- [A URL that was signed for the SHA of an empty body took any body](bugs/security/url-for-empty-body-took-any.md)
- [While no relay answered, a subscriber kept the lookups of clients that had hung up](bugs/security/abandoned-lookups-pile-up.md)
- [Each DeleteBucket scanned all of the bucket's deleted uploads on the applier](bugs/security/delete-bucket-rescans-uploads.md)
- [Abandoned bulk deletes piled up in front of other writes](bugs/security/abandoned-deletes-pile-up.md)
- [One bucket's many rules held up every other bucket's expiry](bugs/security/rules-starve-expiry.md)
- [A lifecycle rule could make the leader propose for ever](bugs/security/rule-proposes-for-ever.md)
- [One bucket's CORS rule took every server out of nginx](bugs/security/cors-rule-downs-nginx.md)
- [Keys with one hash stalled every voter's applier](bugs/security/colliding-keys-stall-applier.md)
- [`ls` printed the control characters of keys](bugs/security/keys-reach-the-terminal.md)
- [Secrets in a request's path reached the log at the level debug](bugs/security/secrets-in-debug-log.md)
- [The example's cache kept private objects](bugs/security/example-caches-private-objects.md)
- [A token could replace another stream's segments in a cache](bugs/security/dots-poison-caches.md)
- [An escaped bucket name stripped the headers that keep a cache's answers apart](bugs/security/escaped-bucket-loses-headers.md)
- [A follower of the log outlived its presigned URL](bugs/security/follow-outlives-url.md)
- [A waiting read returned what was put after its token was revoked](bugs/security/waiting-read-outlasts-revocation.md)
- [Anyone could read a private bucket that had the name of a deleted open one](bugs/security/private-bucket-read-as-open.md)
- [A forged token went on reading after the leaked signing key was discarded](bugs/security/forged-token-outlives-its-key.md)
- [`bucket open --prefix` left all of a public bucket open](bugs/security/open-prefix-leaves-acl.md)
- [One token made a server stop accepting connections](bugs/security/woken-reads-stop-accepting.md)
- [Each open download kept hundreds of KiB that no budget counted](bugs/security/download-memory.md)
- [Listings queued without bound, in front of the Raft log's writes](bugs/security/abandoned-listings-stall-voters.md)
- [The runbooks sent private keys to the wrong machines](bugs/security/runbooks-sent-keys-to-wrong-machines.md)
- [A rolling restart that stopped half way exited with 0](bugs/security/rolling-restart-exits-0.md)
- [One key's downloads took all the memory for reads](bugs/security/read-memory-taken-by-one-key.md)
- [One key's unread downloads got another key's reads shed](bugs/security/reads-shed-for-another-key.md)
- [Deleting empty buckets stopped a cluster that had many tokens](bugs/security/deleting-buckets-reads-every-token.md)
- [`--endpoints` signed with the admin key](bugs/security/endpoints-sign-with-admin-key.md)
- [A presigned DELETE or copy acted long after its expiry](bugs/security/expired-url-still-acts.md)
- [A revoked admin key worked again after a recovery](bugs/security/old-revocation-lists.md)
- [The ACL `public-read` opened every object](bugs/security/public-read-opens-objects.md)
- [A `put` key overwrote while versioning was suspended](bugs/security/put-key-overwrites-while-suspended.md)
- [One bad request made HAProxy drop other encoders' segments](bugs/security/stranger-drops-segments-in-haproxy.md)
- [A client with no credential stopped a front's writes](bugs/security/stranger-holds-up-front.md)
- [A token that old disks have forgotten outlives its bucket](bugs/security/forgotten-token-outlives-its-bucket.md)
- [A key that could only write could test guesses at a value](bugs/security/write-only-key-tests-guesses.md)
- [A cut-off server names the buckets to a revoked key](bugs/security/cut-off-server-names-buckets.md)
- [`bucket close` said "private", and the bucket stayed open](bugs/security/closed-bucket-stays-open.md)
- [An expired temporary key did not get `ExpiredToken`](bugs/security/expired-key-is-not-named-so.md)
- [A bucket's admin whose tokens had all expired could not create one](bugs/security/expired-tokens-keep-an-admin-out.md)
- [`${filename}` stayed in a form's redirect, and two escapes were refused in its policy](bugs/security/form-differs-from-s3.md)
- [A stranger's forms in chunks of one byte stalled the cluster](bugs/security/form-in-tiny-chunks-stalls-servers.md)
- [A form's user could store metadata that its policy did not allow](bugs/security/form-stores-unsigned-metadata.md)
- [Forms of many small fields took memory before their signatures](bugs/security/forms-of-many-fields-take-memory.md)
- [`get` of a directory changed owners and modes, and could leave a file set-user-id root](bugs/security/get-of-a-directory-changes-owners.md)
- [`join` gave an encoder's token to every viewer](bugs/security/join-publishes-a-token.md)
- [The mirror puts a new owner's objects into the former owner's copy](bugs/security/mirror-joins-two-owners.md)
- [`notify` printed its receiver's password](bugs/security/notify-prints-its-password.md)
- [One bucket's tokens could take away the alert for another's encoder](bugs/security/one-buckets-tokens-silence-an-alert.md)
- [One channel could stop another, or have its files published](bugs/security/one-channel-changes-another.md)
- [A temporary key's id filled a server's memory, or got another key's uploads refused](bugs/security/porch-trusts-temporary-ids.md)
- [Files with a quote in their names overwrote each other](bugs/security/quoted-file-names-overwrite-each-other.md)
- [Unsigned forms took three times a server's memory](bugs/security/requests-wait-for-the-keyring-uncounted.md)
- [Keys that were revoked before the first backup work again after a restore](bugs/security/revocations-before-the-first-backup.md)
- [AssumeRole with a restore's header panicked](bugs/security/sts-panics-for-a-restorer.md)
- [After a restore, a temporary key reached the next bucket of its name](bugs/security/temporary-key-reaches-the-next-owner.md)
- [A temporary key reached what a restore is putting into its bucket from another](bugs/security/temporary-key-reads-during-a-restore.md)
- [A key that could only put tested guesses at a value, and measured it](bugs/security/write-only-key-learns-of-values.md)
- [Half a megabyte of puts with a forged token stopped every encoder of a server](bugs/security/forged-tokens-stall-encoders.md)
- [Long heads took several times a server's memory, or its processor](bugs/security/long-heads-are-not-counted.md)
- [One customer's refused requests for tokens held up everybody's writes](bugs/security/refused-tokens-stall-all-writes.md)
- [With a copy of an earlier release's head, `--overwrite` revokes newer keys](bugs/security/copied-head-revokes-newer-keys.md)
- [A restore brings back a credential that was revoked after the newest head](bugs/security/revocation-after-the-newest-head.md)
- [The last stage of a restore gives one customer's objects to another](bugs/security/later-stage-fills-a-customers-bucket.md)
- [A mirror with its state intact joins two owners](bugs/security/mirror-forgets-whose-copy-it-is.md)

### Hangs, and repair that does not end

- [A stream of slow uploads into another set failed completely](bugs/availability/live-guest-is-fenced.md)
- [The end of a drain failed the uploads that had begun in its set](bugs/availability/drain-fails-uploads.md)
- [An upload that outlasted a drain by a minute got 503](bugs/availability/drain-fails-long-uploads.md)
- [A drain that waited for an upload made `status --wait-up` wait too](bugs/availability/waiting-drain-blocks-restarts.md)
- [At the end of a drain, the set's servers drop the requests that they have taken](bugs/availability/drained-server-drops-requests.md)
- [With one server of three frozen, the balancers lost writes or held them for minutes](bugs/availability/balancers-run-out-of-servers.md)
- [GStreamer's `souphttpclientsink` dropped its stream when a server froze](bugs/availability/soup-sink-gives-up.md)
- [Two `souphttpclientsink`s on one key spliced their streams](bugs/availability/soup-sinks-splice.md)
- [A swamped server lost every segment of a `souphttpclientsink`](bugs/availability/swamped-server-drops-soup-sink.md)
- [A completion without its upload's id replaced the object](bugs/availability/posted-completion-replaces-object.md)
- [A flood of requests for the status made `may-stop` refuse](bugs/availability/flood-blocks-may-stop.md)
- [A pack that could no longer commit kept other writes out](bugs/availability/dead-pack-holds-the-window.md)
- [Bulk uploads were refused halfway for newer ones, and none ended](bugs/availability/bulk-uploads-refuse-each-other.md)
- [One slow or hung disk kept all returning servers `recovering`, and stopped pruning](bugs/availability/repair-waits-for-idle-server.md)
- [A bad sector in the index or the Raft log stopped its server at every start](bugs/availability/unreadable-index-stops-server.md)
- [A server that waited for a leader said only that it was starting](bugs/availability/start-without-leader-unexplained.md)
- [Bad sectors in 16 files of shares stopped their server at every start](bugs/availability/bad-sectors-stop-server.md)
- [A server that pinged but moved nothing kept its part of compaction and merging](bugs/availability/idle-server-keeps-its-packs.md)
- [An import sometimes takes a long network for a queue](bugs/availability/import-pauses-on-a-long-network.md)
- [A set that was down while all voters moved did not find them](bugs/availability/set-down-while-voters-moved.md)
- [A leader that could not read its index kept the lead, and nothing expired](bugs/availability/leader-cannot-read-its-index.md)
- [A drain never ended if one server could not reach the other sets](bugs/availability/drain-waits-for-one-server.md)
- [`rotate-ca check` passed keys with which no server could start](bugs/availability/check-passed-unusable-keys.md)
- [Rotating the CA from an old copy of the directory shut out a set](bugs/availability/rotation-from-a-stale-directory.md)
- [A server that lost its disk never recovered once the others had moved](bugs/availability/lost-disk-after-moves.md)
- [A server that lost its disk never recovered, if its peers' addresses had been edited before they first ran](bugs/availability/address-edited-before-first-start.md)
- [A subscriber went back early to a relay that it had twice had to leave](bugs/availability/search-returns-to-weak-relay.md)
- [A drive that hung while it was opened kept its server down for 60 s](bugs/availability/hung-drive-delays-start.md)
- [Servers that probed their links together found no rate](bugs/availability/probes-mislead-each-other.md)
- [Values kept in free memory got a server killed](bugs/availability/kept-values-get-a-server-killed.md)
- [A drive that replaced one that hung was never used](bugs/availability/hung-drive-never-replaced.md)
- [Retiring every drive filled the flash](bugs/availability/retiring-fills-flash.md)
- [A sound majority never served, because a large tail took no detour](bugs/availability/large-tail-without-detour.md)
- [HAProxy drops a read whose server freezes and then dies](bugs/availability/haproxy-drops-a-read.md)
- [Returning voters stalled every write](bugs/availability/returning-voters-stall-writes.md)
- [A holder that dripped its tail kept a sound majority from electing](bugs/availability/dripping-holder-has-a-veto.md)
- [A record that takes seconds on the link can stretch a failover past 20 s](bugs/availability/large-record-holds-up-pings.md)
- [One large new record deposes leader after leader on slow links](bugs/availability/large-record-deposes-leaders.md) (open)
- [A lookup waited for a stalled disk, since it asked only one other voter](bugs/availability/lookup-hedged-once.md)
- [With megabytes uncommitted on slow links, a failover could take over a minute](bugs/availability/large-tail-slows-failover.md)
- [After a recovery, `status --wait-up` waits for a set that was removed](bugs/availability/status-waits-for-a-removed-set.md)
- [A restart beside a hung disk, and then eleven paused leaders, took over 20 s](bugs/availability/paused-leaders-after-a-restart.md)
- [A voter whose files were copied waits for dead voters, although the copy is current](bugs/availability/current-copy-of-a-log-waits.md)
- [A copied voter was called up before a restart would trust it, and waited for empty voters](bugs/availability/copy-called-up-too-soon.md)
- [On a full btrfs, one election spent the whole ballast](bugs/availability/btrfs-spends-the-ballast.md)
- [A leader whose checkpoint was stuck stopped all writes, and never resigned](bugs/availability/stuck-checkpoint-keeps-the-lead.md)
- [A download hung, and was cut short, if its key was overwritten or deleted](bugs/availability/download-cut-by-overwrite.md)
- [A download waited at every pack for a set that had left, and could be cut short](bugs/availability/download-waits-for-drained-set.md)
- [Behind a slow or busy link, repair and merging timed out for ever](bugs/availability/repair-times-out-behind-a-link.md)
- [Behind a slow link that was not paced, repair stood still](bugs/availability/repair-stalls-on-an-unpaced-link.md)
- [A server that counted as a failure got only a tenth of a busy link](bugs/availability/recovering-server-got-a-tenth.md)
- [A link of under 21 Mbit/s was sent more than its rate](bugs/availability/slow-links-were-not-paced.md)
- [A clone that nobody could dial outlived the original](bugs/availability/unreachable-clone-survives.md)
- [A disk that was mounted late went unnoticed, and its set stayed closed](bugs/availability/late-label-is-not-noticed.md)
- [A late disk went unnoticed if it hid a copy that had a label](bugs/availability/late-label-over-a-copy.md)
- [A voter went on copying its snapshot from a sick one](bugs/availability/snapshot-sticks-to-slow-source.md)
- [Two slow moments of its source, however far apart, restarted a snapshot](bugs/availability/two-slow-moments-restart-a-snapshot.md)
- [A wiped voter copied a checkpoint from before it had rejoined](bugs/availability/snapshot-predates-rejoin.md)
- [A restarted voter that was too full to catch up freed nothing on its drives](bugs/availability/full-voter-keeps-dead-volumes.md)
- [One byte written each second kept dead space for ever](bugs/availability/trickle-keeps-dead-space.md)
- [A kept share that was set aside was never freed](bugs/availability/kept-share-set-aside.md)
- [`settled` was said while the index was still being flushed and compacted](bugs/availability/settled-before-the-index.md)
- [A cluster said `settled` a moment before its archive was removed](bugs/availability/settled-before-the-archive-was-removed.md)
- [A full server was `recovering` for ever after a restart](bugs/availability/full-server-never-up.md)
- [A full server could be `up` without a share that the others counted on](bugs/availability/forgiven-share-was-announced.md)
- [Two full servers could each be forgiven on the other's claim](bugs/availability/forgiven-on-a-withdrawn-claim.md)
- [After a restart of the voters, new values waited for the whole pack table](bugs/availability/values-wait-for-pack-table.md)
- [A new server did not start while the voters were full](bugs/availability/newcomer-and-full-voters.md)
- [Beside one broken link, every write waited for its fan-out to fail](bugs/availability/fan-out-over-broken-link.md)
- [With a short request timeout, one slow disk could make every write late](bugs/availability/straggler-wait-outlasts-attempt.md)
- [A subscriber's requests waited behind its relay's merging](bugs/availability/subscriber-behind-upkeep.md)
- [Many deletes at once left voters with a tiny reserve full for good](bugs/availability/deletes-outgrow-tiny-reserve.md)
- [A nearly full follower joined two records into a checkpoint that did not fit](bugs/availability/joined-checkpoints-do-not-fit.md)
- [A follower with room fell behind while the others had little](bugs/availability/follower-refuses-for-kept-tail.md)
- [With the least memory for writes, every large upload was refused](bugs/availability/least-write-memory.md)
- [Many miscoded shares of one pack can keep it from being read](bugs/availability/many-miscoded-shares-of-one-pack.md)
- [With 4 of 25 down, overhead took the disk over 2.5 times](bugs/availability/overhead-with-four-down.md)
- [With 4 of 25 down, a few overwrites took the disk over 2.5 times](bugs/availability/dead-bytes-with-four-down.md)
- [With 4 of 25 down and long keys or headers, disk settles over 2.5 times](bugs/availability/long-keys-with-four-down.md) (a limit, with its proof)
- [Commands gave up beside frozen servers](bugs/availability/commands-give-up-beside-frozen-servers.md)
- [With `wait_for_all_voters`, one crash in a hand-over stopped the cluster](bugs/availability/crash-stops-a-hand-over.md)
- [Expiry's delete markers filled the voters, and nothing could be deleted again](bugs/availability/expiry-fills-the-voters.md)
- [With F servers down, or one dead drive, the flash was never emptied](bugs/availability/flash-fills-during-an-outage.md)
- [A front held a viewer at a frozen server](bugs/availability/front-holds-viewer-at-frozen-server.md)
- [One server's full drives stopped every write of its set](bugs/availability/full-drives-stop-a-set.md)
- [A flipped bit in `number-of-drive-*` makes a drive pass for an old copy](bugs/availability/rotten-number-outdates-a-drive.md)
- [A full spool cut an encoder's other segments](bugs/availability/full-spool-cuts-segment.md)
- [One frozen server stopped ffmpeg behind HAProxy](bugs/availability/haproxy-hangs-ffmpeg.md)
- [A disk that hung during its refill stopped other servers' refills](bugs/availability/hung-disk-stops-refills.md)
- [Idempotency keys outlasted a trim, and took the disk over 2.5 times](bugs/availability/idempotency-keys-outlast-a-trim.md)
- [An overwrite cut a download that was slow, or that met a rolling restart](bugs/availability/leases-lapse-too-soon.md)
- [With 4 of 25 down, 400 bytes of key and headers take the disk over 2.5 times](bugs/availability/long-keys-over-the-bound.md)
- [One long upload stopped a front for all encoders](bugs/availability/long-upload-stops-front.md)
- [A steering client with few requests never asked before it sent a body](bugs/availability/light-client-never-asks-first.md)
- [A key's writes left a late server that could refer no reader](bugs/availability/keys-left-servers-without-reports.md)
- [`may-stop` counted on a disk whose reads hung, or that was frozen](bugs/availability/may-stop-counts-a-hung-disk.md)
- [A move to reused machines made the cluster's directory unreadable](bugs/availability/move-to-reused-machines.md)
- [Moved voters could be formatted again](bugs/availability/moved-voters-formatted-again.md)
- [One nearly full voter had every put refused](bugs/availability/one-full-voter-stops-keys.md)
- [Voters that are installed afresh found an empty cluster](bugs/availability/reinstalled-voters-found-a-cluster.md)
- [Removed voters on old snapshots serve a second history](bugs/availability/removed-voters-serve-again.md)
- [A rewind gave up under its own load](bugs/availability/rewind-gives-up-under-its-own-load.md)
- [A steady slow download was cut](bugs/availability/slow-download-is-cut.md)
- [A track of thumbnails stalled the takeover](bugs/availability/slow-track-stalls-takeover.md)
- [With a small reserve, deletes in a full cluster freed nothing](bugs/availability/small-reserve-stays-full.md)
- [With 3 of 25 down, the disk settled at 2.64 times](bugs/availability/three-down-over-the-bound.md)
- [The alert for unreachable data could not fire](bugs/availability/unreachable-data-raises-no-alert.md)
- [One flipped bit forked a voter, and nobody noticed](bugs/availability/voters-are-never-compared.md)
- [The voters moved to full servers](bugs/availability/voters-move-to-full-servers.md)
- [After a recovery from an heir's index, the voters could never move again](bugs/availability/voters-never-move-again.md)
- [Behind a balancer, reads wait at a frozen server](bugs/availability/balancer-holds-reads-at-frozen-server.md)
- [Both balancers hung ffmpeg 4.4](bugs/availability/balancers-hang-ffmpeg-4.md)
- [Merging could rewrite the same values for ever](bugs/availability/merging-part-of-a-pack-never-ends.md)
- [Servers with few cores stored almost nothing for a crowd](bugs/availability/overload-on-few-cores.md)
- [A busy cluster's objects were never compared, and a restart forgot a tie](bugs/availability/busy-voters-are-never-compared.md)
- [After a move, `status` forgot the writes that a restart had dropped](bugs/availability/move-hides-dropped-writes.md)
- [Under systemd, every restart counted as a boot](bugs/availability/systemd-removes-the-bookmark.md)
- [`put` gave up on a part before its turn had come](bugs/availability/put-gives-up-before-its-turn.md)
- [With a short request timeout, a merge was written and abandoned again and again](bugs/availability/short-timeout-abandons-moves.md)
- [The shares of abandoned volumes kept a set full for ten seconds](bugs/availability/abandoned-volumes-keep-a-set-full.md)
- [The last repairs of a full server freed nothing on the others](bugs/availability/last-repairs-are-not-vouched-for.md)
- [Flash that has just been emptied makes the cluster "full"](bugs/availability/emptied-flash-seems-full.md)
- [A fast ffmpeg with persistent connections stalled at a server, and its deletes came before their puts](bugs/availability/persistent-ffmpeg-stalls.md)
- [A move of the voters forgot that one had been outvoted](bugs/availability/move-forgets-an-outvoted-voter.md)
- [Upgrading a voter while F others are down stops the cluster](bugs/availability/upgrade-beside-dead-voters-waits.md)
- [A starting voter throws away `cluster go-on`, which reports success](bugs/availability/go-on-is-thrown-away.md)
- [A new `cluster up` that is stopped at once waits as after a boot](bugs/availability/up-leaves-no-bookmark.md)
- [A comparison counted a silent voter, and one copy made a tie](bugs/availability/comparison-counts-the-silent.md)
- [Orphans of a history that was given up keep a set from settling](bugs/availability/orphans-of-a-given-up-history.md)
- [Second copies of shares stayed on flash](bugs/availability/second-copies-stay-on-flash.md)
- [One customer's batch deletes failed others' writes, and deposed leaders](bugs/availability/batch-deletes-crowd-out-everything.md)
- [After a short overload by boto3, a cluster stored next to nothing](bugs/availability/bodies-crowd-out-shares.md)
- [A cluster that was serving failed every readiness probe](bugs/availability/busy-cluster-fails-its-probes.md)
- [A clone's other sets never find voters that have moved](bugs/availability/clone-after-an-unnoted-move.md)
- [A move of the voters in a clone stops the original at its next restart](bugs/availability/clone-retires-the-originals-voters.md)
- [A crowd can keep an encoder out of a front](bugs/availability/crowd-turns-encoders-away.md)
- [Dead servers use up the tries of nginx and of a front](bugs/availability/dead-servers-use-up-the-tries.md)
- [Deletes fill the one full voter to its last byte, and it stays out](bugs/availability/deletes-strand-a-full-voter.md)
- [A front whose clock was once ahead refuses signed writes](bugs/availability/front-clock-once-ahead.md)
- [A front that is a little over its capacity serves nothing](bugs/availability/front-collapses.md)
- [A front never exits while the log is followed through it](bugs/availability/front-never-exits-while-followed.md)
- [Behind a deep queue, a front sends each write three times](bugs/availability/front-swamps-its-uplink.md)
- [On a full disk, `cluster go-on` hung and failed, although the voter had obeyed](bugs/availability/go-on-hangs-on-a-full-disk.md)
- [A server was killed for memory if its limit was set above its container](bugs/availability/hidden-limit-gets-server-killed.md)
- [Servers whose disks hung were still sent every pack](bugs/availability/hung-disks-get-every-pack.md)
- [An import on a quiet set got errors, and made an encoder fail](bugs/availability/import-gets-errors.md)
- [A leader never measured its link again](bugs/availability/leader-keeps-a-slow-pace.md)
- [A long upload with a temporary key fails after its last byte](bugs/availability/long-upload-with-temporary-key-fails.md)
- [A majority waits while a voter that it needs copies what it has missed](bugs/availability/needed-voter-copies-too-much.md)
- [After a recovery, no new queue of `notify` got going](bugs/availability/notify-never-passes-a-recovery.md)
- [New segments were read more slowly than old values](bugs/availability/old-reads-do-not-give-way.md)
- [One small write a second held repair at 1 MB/s](bugs/availability/one-write-holds-repair.md)
- [An overload of ranges failed writes, and outlasted its readers](bugs/availability/overload-of-ranges-stops-writes.md)
- [A returned server counted only after its backlog, if another had died meanwhile](bugs/availability/owed-packs-wait-behind-the-backlog.md)
- [After the upgrade, a few ranges of existing values made most writes fail](bugs/availability/ranges-of-old-values-stop-writes.md)
- [A drive never retired if the server's other drives were full](bugs/availability/retiring-beside-full-drives.md)
- [A majority waited until a returned voter had applied all that it had missed](bugs/availability/returned-voter-stalls-the-majority.md)
- [`rm --recursive` could not free a full voter](bugs/availability/rm-cannot-free-a-full-voter.md)
- [One flipped bit froze a sound drive, while `status` said `settled`](bugs/availability/rotten-number-freezes-a-drive.md)
- [With slow syncs a paced link stood idle, and writes took 9 s](bugs/availability/slow-disks-idle-a-paced-link.md)
- [A follower on a slow link kept a sound one from catching up](bugs/availability/slow-follower-holds-others-back.md)
- [A copy of the index over a slow link never ended](bugs/availability/snapshot-over-a-slow-link-never-ends.md)
- [Slow links elsewhere took a sound gateway to three times its memory](bugs/availability/waiting-shares-keep-their-packs.md)
- [A rush on values without hash trees can change the leader](bugs/availability/whole-extents-move-the-lead.md)
- [At a front, an upload that was still arriving held up copies from its key](bugs/availability/open-upload-holds-copies-up.md)
- [A server from a plain `cargo build` aborted](bugs/availability/debug-build-aborts-on-an-empty-read.md)
- [Cached values, listings and single deletes escaped admission](bugs/availability/answers-had-no-permits.md)
- [A front gives a download up after one failed try to resume it](bugs/availability/download-is-resumed-only-once.md)
- [At a front, an idle upload holds its key for a minute](bugs/availability/idle-put-holds-its-key.md)
- [One refused event held up other keys' events](bugs/availability/refused-event-holds-up-others.md)
- [The slowest links were never measured, and so not paced](bugs/availability/slowest-links-were-not-measured.md)
- [A crowd's own queue passed for a slow disk, and every write was too late](bugs/availability/standing-queue-passes-for-a-slow-disk.md)
- [An empty disk beside a voter with a backlog stopped every put](bugs/availability/empty-disk-beside-a-backlog.md)
- [A voter that had missed the raise to level 14 kept no backlog](bugs/availability/missed-raise-stalls-the-majority.md)
- [A restarted survivor of a set with no majority knew no time](bugs/availability/survivor-knows-no-time.md)
- [Stalled imports booked the inbound link](bugs/availability/stalled-imports-book-the-link.md)
- [A leader stood again for a follower that had just stalled](bugs/availability/renewal-for-a-stalled-follower.md)
- [Long downloads on a full link get their credential's other reads refused](bugs/availability/long-downloads-shut-out-reads.md)
- [An idle server refused a burst of old values](bugs/availability/burst-of-old-values-is-refused.md)
- [An election soon after a long inquiry took 11 s more](bugs/availability/election-after-a-long-inquiry.md)
- [A leader that needed one returned voter fed nine at once](bugs/availability/leader-feeds-a-whole-zone.md)
- [Small puts with long headers left the leader's link idle](bugs/availability/long-records-leave-the-link-idle.md)
- [A small put waits 60 ms for company beside a slow batch](bugs/availability/small-puts-wait-for-slow-batches.md) (open)
- [A subscriber behind a slow link never got a large reply](bugs/availability/subscriber-throws-late-replies-away.md)

### Live video

- [A streamed upload through a balancer was lost if its server died](bugs/live-video/streamed-put-has-one-attempt.md)
- [nginx lost segments when its front was stopped](bugs/live-video/nginx-loses-segments-without-its-front.md)
- [An upload just after `bucket stream` was not streamed](bugs/live-video/new-mode-misses-first-upload.md)
- [A stream got no end if one encoder died just before the other stopped](bugs/live-video/stream-without-an-end.md)
- [A stub whose frames could not be counted was never replaced](bugs/live-video/opaque-stub-stays.md)
- [A cache could keep a stub that was then replaced](bugs/live-video/cache-keeps-a-stub.md)
- [Some stubs of audio, and some encrypted ones, were never replaced](bugs/live-video/audio-and-encrypted-stubs-stay.md)
- [A DASH manifest's window shrank, and its first number went back](bugs/live-video/dash-window-goes-back.md)
- [A manifest with no timeline never came back from an end](bugs/live-video/ended-manifest-never-resumes.md)
- [An event's playlist lost its beginning](bugs/live-video/event-loses-its-beginning.md)
- [Merged playlists broke two rules of HLS](bugs/live-video/merged-playlist-breaks-hls.md)
- [After ten minutes, an old playlist replaced the final one](bugs/live-video/old-playlist-outlasts-its-series.md)
- [An outage ended a stream while one encoder ran](bugs/live-video/outage-ends-redundant-stream.md)
- [A streamed stub could be cached for an hour](bugs/live-video/streamed-stub-is-cached.md)
- [A stub replaced a whole encrypted segment](bugs/live-video/stub-replaces-whole-segment.md)
- [A stopped encoder of a VOD playlist ends the stream](bugs/live-video/vod-encoder-ends-the-stream.md)
- [The cure for damage failed if the newest manifest was damaged](bugs/live-video/damaged-manifest-ends-a-branch.md)
- [A gap erases the beginning of an event that does not say it is one](bugs/live-video/gap-erases-an-untyped-event.md)
- [A finished DASH event had a restarted encoder's length](bugs/live-video/manifest-has-restarted-encoders-length.md)
- [A reload of nginx cuts a persistent encoder off](bugs/live-video/nginx-reload-cuts-persistent-encoder.md)
- [An encrypted stub stays if its playlist overtakes it, and a server dies](bugs/live-video/overtaken-stub-outlives-a-server.md)
- [An encrypted stub stayed if its playlist overtook it](bugs/live-video/playlist-overtakes-its-stub.md)
- [Removing an old version of a playlist caused a false 409](bugs/live-video/removed-version-overtakes-playlist.md)
- [A manifest's edge was misread](bugs/live-video/manifest-edge-misread.md)
- [A stream ended if both encoders restarted during one outage](bugs/live-video/two-restarts-end-a-stream.md)
- [A stream's last encrypted segment stays a stub if a server dies](bugs/live-video/last-stub-outlives-a-server.md)
- [An encoder could not replace its own stub, and restarted VOD encoders ended the stream](bugs/live-video/own-stub-is-refused-as-reuse.md)
- [On a long network, a few large writes at a time went at half their pace](bugs/live-video/turnstile-halves-distant-streams.md)
- [A stream is ended while an encoder runs that the cluster cannot see](bugs/live-video/unseen-encoder-is-ended.md)
- [A late challenge cuts off the start of `curlhttpsink`'s stream](bugs/live-video/late-challenge-cuts-curl-sink.md)
- [A cache that fetches in slices cut off live viewers](bugs/live-video/slicing-cache-cuts-viewers.md)
- [A cache's slice is told from an HLS part only by its shape](bugs/live-video/slice-is-told-by-its-shape.md)
- [A close hides a write's time, so that it undoes a later one](bugs/live-video/close-hides-a-writes-time.md)
- [A write on a kept connection passes an earlier one on a new connection](bugs/live-video/kept-connection-passes-new-one.md)
- [`join` did not copy DASH that finds its segments by the clock](bugs/live-video/dash-by-the-clock-is-not-copied.md)
- [`join` missed an init segment that came late](bugs/live-video/late-init-segment-is-missed.md)
- [Joined renditions gave one run different discontinuity numbers](bugs/live-video/joined-renditions-number-a-run-differently.md)
- [A player stalls on a stream that is joined from Shaka Packager](bugs/live-video/dash-js-stalls-on-joined-shaka.md)
- [`join` logs a false error for a rendition that comes before its multivariant playlist](bugs/live-video/join-blames-an-early-rendition.md)
- [`clip` guessed at holes and at files](bugs/live-video/clip-guesses.md)
- [A clip had no discontinuity at a quick restart](bugs/live-video/clip-hides-a-quick-restart.md)
- [A clip gave its audio and video different discontinuity numbers](bugs/live-video/clip-numbers-renditions-differently.md)
- [ffmpeg's stream with subtitles could not be clipped](bugs/live-video/clip-refuses-ffmpegs-subtitles.md)
- [Clips of a joined fMP4 stream were refused, some for good](bugs/live-video/clips-of-a-joined-stream-are-refused.md)
- [Copied I-frames of MPEG-TS lacked their tables](bugs/live-video/copied-i-frames-lack-tables.md)
- [Date ranges were dropped, and many of them stalled every channel](bugs/live-video/date-ranges-are-dropped.md)
- [A deleted or expired show was published again](bugs/live-video/deleted-show-comes-back.md)
- [Some valid dates stopped a channel](bugs/live-video/iso-dates-are-refused.md)
- [`join` dropped stored segments after an outage, without a word](bugs/live-video/join-drops-a-backlog.md)
- [`join` changed between healthy encoders whose parts were byte ranges](bugs/live-video/join-flaps-on-ranged-parts.md)
- [A joined manifest's clock and events were frozen](bugs/live-video/join-freezes-events.md)
- [One change of encoder shifted all later dates](bugs/live-video/join-shifts-dates.md)
- [`lag_seconds` could pass a write that had not been acted on](bugs/live-video/lag-hides-a-write.md)
- [With `--epoch-locked`, two dead encoders' last segments were replayed without end](bugs/live-video/locked-join-replays.md)
- [With `--epoch-locked`, `join` stood still beside a healthy encoder](bugs/live-video/locked-join-stands-still.md)
- [A long name in another script stopped a joined stream](bugs/live-video/long-names-stop-join.md)
- [Lost packets hide a write's place, so that it undoes a later one](bugs/live-video/lost-packets-hide-a-writes-place.md)
- [After lost packets, ffmpeg's earlier write undid its later one](bugs/live-video/lost-packets-undo-a-playlist.md)
- [A second show could not be clipped from its start](bugs/live-video/next-show-cannot-be-clipped.md)
- [One small file aborted `join` or `record`](bugs/live-video/one-file-kills-every-channel.md)
- [A playlist passes a segment whose packets were lost](bugs/live-video/playlist-passes-a-lost-segment.md)
- [`record` swamped itself at each start](bugs/live-video/record-swamps-itself.md)
- [An allowed rule deleted a running channel's multivariant playlist](bugs/live-video/rule-deletes-a-running-master.md)
- [A slow track held up joined DASH, and its takeover](bugs/live-video/slow-track-holds-up-join.md)
- [Subtitles from a file put joined periods far ahead of the clock](bugs/live-video/early-subtitles-delay-a-period.md)
- [Two fronts with one host name refuse each other's playlists](bugs/live-video/fronts-share-a-name.md)
- [`join` published an earlier run's segment in place of one whose upload had failed](bugs/live-video/join-publishes-an-earlier-run.md)
- [After a restart in an outage, `join` and `clip` published the next run's video](bugs/live-video/backlog-passes-its-playlists.md)
- [A clip that ended with a late segment was published without it](bugs/live-video/clip-leaves-out-a-late-segment.md)
- [One lost segment stopped its track of a joined manifest for good](bugs/live-video/dash-track-stands-still.md)
- [A growing clip stopped at a segment that was stored](bugs/live-video/growing-clip-stops-at-a-stored-segment.md)
- [`join` dropped the end of a run, and a backlog that two encoders had stored](bugs/live-video/join-drops-the-end-of-a-run.md)
- [After an outage, a front stores a restarted encoder's files before the playlists of its last run](bugs/live-video/later-run-passes-earlier-playlists.md)

### Tests that failed by chance

- [A test assumed that every voter halts at a fork](bugs/tests/test-assumed-every-voter-halts.md)
- [A test's fault struck a note instead of the Raft log](bugs/tests/test-fault-spent-on-a-note.md)
- [A test damaged tables that were about to go](bugs/tests/test-damage-compacted-away.md)
- [A test took an earlier refusal for word of a shortage](bugs/tests/test-stale-word-of-shortage.md)
- [The benchmark's tests needed luck within two seconds](bugs/tests/test-bench-window-too-empty.md)
- [Tests of admission blamed the server for a stalled disk](bugs/tests/test-real-disk-stalls.md)
- [Tests assumed that no server is slow for a second](bugs/tests/test-slow-server-counts-as-down.md)
- [A test forked the history that it meant to keep](bugs/tests/test-forked-its-own-history.md)
- [The shim crashed a server that synced a file in memory](bugs/tests/test-shim-crashed.md)
- [Three checks misread a sign that something had ended](bugs/tests/test-misread-signs.md)
- [A test stopped a voter that had applied writes, but not logged them](bugs/tests/test-survivor-had-not-logged.md)
- [A test took a value for lost that one fragment held](bugs/tests/test-value-in-one-fragment.md)
- [Tests that outlived what they assumed](bugs/tests/test-outdated-assumptions.md)
- [The tests of crowds shared a disk with all the others](bugs/tests/crowds-shared-a-disk.md)
- [A scenario watched covers of the wrong depths](bugs/tests/test-read-covers-in-hash-order.md)
- [A test of snapshots got none](bugs/tests/wiped-voter-needed-no-snapshot.md)

## Runs

[Performance](../docs/performance.md) and [Scaling](../docs/scaling.md) have the latest figures.

### Speed and size

- [The new data plane and order on separate machines](runs/separate-machines.md)
- [One set of separate machines, through failures and beside slow ones](runs/one-set-through-failures.md)
- [Where the time goes, at the customer's size](runs/where-the-time-goes.md)
- [One set of separate machines, at the round's end](runs/one-set-at-the-end.md)
- [One set behind paced links](runs/paced-links.md)
- [Many sets, and a year of data](runs/scaling-runs.md)
- [The figures of the release with level 13](runs/figures-of-level-13.md), beside `ef3e5266`, the first working version and SeaweedFS
- [The main job, measured against `16c6663`](runs/main-job.md), and [a fair comparison with SeaweedFS and the roofline](runs/seaweedfs.md)
- [Batches of a fixed length](runs/fixed-batches.md), and [cheaper syncs at a low rate](runs/idle-syncs.md)
- Profiles: [25 small machines](runs/small-machines.md), [CPU for each request](runs/cpu-per-request.md), [the cost of a byte](runs/cost-of-a-byte.md), and [memory](runs/memory.md)
- [What the fixes of level 12 cost](runs/cost-of-level-12.md)
- [What the fixes of level 13 cost](runs/cost-of-level-13.md)
- Earlier versions: [the baseline](runs/baseline.md), commit `d21590e`, and [the versions up to `80c4248`](runs/earlier-figures.md)
- [What the first fixes of level 14 cost the main job](runs/cost-of-level-14.md)
- [What shorter waits gain on one machine, and cost](runs/waiting-less.md)
- [Twice the peak, behind slow links and disks](runs/overload-at-twice-the-peak.md)
- [Separate machines, with shorter waits](runs/separate-machines-at-level-14.md)
- [Where the processor time of the shorter waits went](runs/where-the-processors-went.md)

### Compatibility

- [The core of ceph/s3-tests](runs/ceph-s3-tests.md)
- [Documents that disagreed](runs/documents-that-disagreed.md)

### Faults

- [Overload, once the processors are not the limit](runs/overload-on-free-cores.md)
- [Failing real servers under load](runs/fault-tests.md)
- [Trying to break the faster paths](runs/speed-under-faults.md)
- [Checking every promise from outside](runs/checking-the-promises.md), and [again with level 12](runs/checking-the-fixes.md)
- [Checking a record of requests against the promises, with level 13](runs/checking-level-13.md)
- [A search of fresh seeds, with level 13](runs/seeds-of-level-13.md)
- [Trying to break the last changes of level 13](runs/breaking-the-last-changes.md)
- [Searching for bugs, before and after the first fixes of level 14](runs/searching-level-14.md)
- [Searching for bugs, before and after the permits, the front's state machine and the fold](runs/searching-the-redesigns.md)
- [Promise 4 when a zone returns just as four more fail](runs/a-needed-zone.md)
- [The closing checks of `join`, `record` and `clip`](runs/closing-the-followers.md)
- [The main job, with everything going wrong at once](runs/ordeal.md)
- [Which of the tests that were loosened before `f2a1a64e` are still weaker](runs/reading-the-loosened-tests.md)
- [A third search: fronts, followers and staged restores](runs/searching-fronts-and-stages.md)
