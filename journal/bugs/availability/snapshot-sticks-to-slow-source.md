# A voter went on copying its snapshot from a sick one

**How it showed.** In a random run of the simulator, one of three voters needed a snapshot, and began to copy it from a voter whose disk was slow by fits. The majority needed it, and it served nothing for over 20 s, although the third voter was sound.

**Cause.** A pass ends when its source is far slower than another voter. The source is then given up once it has given no table for 5 s, or for longer if much has been copied. This one gave a table in nearly every pass.

**Fix.** Of the passes that end for slowness, only one that follows a minute without any renews that wait. At first none did, and one slow moment then threw away a long copy.
Then only the very first did, [and two such moments](two-slow-moments-restart-a-snapshot.md) threw it away.
The tables that arrive between slow moments do not lengthen the wait either. They once did, since it grows with what has been copied.

**Cost.** What has been copied from such a source is copied again from another.

**Tests.** `a_source_whose_disk_is_slow_again_and_again_is_given_up` and `a_source_whose_disk_is_slow_once_late_in_a_copy_is_kept`.
