# Bad sectors in 16 files of shares stopped their server at every start

**How it showed.** By reading, and then in a test. With a bad sector in each of 16 segments in `data_dir`, the server stopped, and did so again before it could repair any. A file that cannot be listed is kept for good, so they also added up over the years.

**Cause.** The count stood for a disk that has failed as a whole, whose other shares should not be vouched for.

**Fix.** From 16 on, the store puts that to the test (`store/src/shares/health.rs`). If the files can be opened, and a new file can be read back from the device, it goes on and their shares are repaired.
A dead disk and a wrong owner still stop the server, with nothing removed, and so do 1,024 such files. A drive still fails at 16, since its server repairs that by itself.

**Cost.** One small file is written for each further failing segment. Bad sectors that nothing has read yet count as unnoticed rot, as they do below 16.

**Test.** `bad_sectors_in_many_files_do_not_stop_a_disk_that_works`.
