# Many deletes at once can leave voters with a tiny reserve full for good

**This is open.** Nothing is lost, and `status` says what the voters wait for. No fix has been tried.

**How it shows.** In the simulator, voters have disks of 4 MiB, and so a reserve of 512 KiB, and are full. A client deletes 120 keys of 1,000 bytes at once. The voters then wait for room for a checkpoint,
and refuse all writes until their disks grow. With three deletes at a time they recover. It has not been tried on real servers.

**Cause.** The deletes are ordered in one record, whose history is a quarter of the reserve. That is more than the room that is left to compact it in.
A record has at most 256 writes, so by arithmetic this needs a reserve of under a few MiB. The default is 1 GiB, or an eighth of the file system.

**Cost.** None, since nothing has changed.

**Test.** `writes_resume_after_many_deletes_at_once_however_small_the_reserve`, which is expected to fail.
