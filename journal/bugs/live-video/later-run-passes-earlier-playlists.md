# After an outage, a front stores a restarted encoder's files before the playlists of its last run

**Found by** a model, as a tester. `f2a1a64e` has it too.

**How it showed.** ffmpeg, with its default names, is restarted in an outage of 12 s. `join` and `clip` then publish the second run's segments, or its init segment, under the first run's entries. It showed in 12 channels of 12.

**Cause.** No segment waited for a playlist, and a playlist's versions go one at a time. So a drain stored nearly all files of both runs first. A playlist of the first run even waited for the second run's file, since it named that.

**Fix.** A file counts as *replacing* another if an HLS playlist that came over a second earlier still waits, and names it. It follows all earlier playlists that name it, and so does a delete. No playlist that came before it waits for it, or for anything later, so there is no cycle (`order/replacing.rs`).

A tester showed that the first fix missed a frozen front and a full spool. The times are now the kernel's, and a delete needs no second, and also follows a playlist that the spool holds back. A put still passes such a playlist.

We did not make every segment wait for older playlists. A drain would then take two writes in turn for each segment, and behind a slow link would never end.

**Cost.** A playlist that has waited for a second is parsed once. A first upload that comes over a second after a playlist that names it, while that still waits, is stored after it. A DASH manifest has templates, and holds up no file.

**Test.** `an_encoder_that_is_restarted_in_an_outage_replaces_no_file_before_the_playlists_that_name_it`, and a test in `order/tests.rs`.
