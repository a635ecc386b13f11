# A front never exits while the log is followed through it

**Found by** a model, as a tester.

**How it showed.** A minute after SIGTERM it still ran, with its port closed. A healthy download, in contrast, was cut within a second.

**Cause.** A read ended after 500 ms in which no byte moved. A busy log is never silent, and a download with a full socket is.

**Fix.** A followed log ends at once. Any other answer that has begun gets 10 s, as at a server.

**Cost.** A stop can take those 10 s.

**Test.** `a_stop_ends_a_followed_log_and_lets_a_download_finish`.
