# Voters diverged in a bucket with versions and a quota

**Found by** a model that tested the order and the index, on `6bfd556f`, with no fault.

**How it showed.** A put got 200 through one server, and 404 through the four others. A put that got 403 `QuotaExceeded` was stored on one. From then on the servers gave every write different positions, and `status` saw no problem.

**Cause.** A run stayed in lanes if all that the quota had *granted* to the lanes fitted. Only puts ask the quota. A delete in a bucket with versions adds a marker, which counts as an object and asks nobody.
So a lane saw only the markers of its own keys and took a put, where one thread saw them all and refused it. Rounds begin and end at different entries on each voter, so some went each way.

**Fix.** Lanes are judged by their effects. Every change of a bucket's usage passes through `change_usage`, which now adds each rise to the lane's demand. A later rule that adds to the usage is covered without knowing of lanes.
Counting markers in `add_marker` would have mended this one rule only. No format changed: the result is the one that a single thread always gave.

**Cost.** Large rounds of overwrites in a bucket that is nearly at its quota are applied on one thread. It was not measured.

**Test.** `every_row_is_the_same_with_all_features_together` mixes versions, locks, tags, uploads, expiry, write ids and the servers' own records, keeps the quotas within a dozen objects of the usage, and cuts rounds at random.
It failed at its third seed without the fix. With the fix, 400 seeds showed nothing more. The earlier tests set one quota far below the usage, so every put was refused either way.
