# In HTTP/1.0, a read of the log that had failed looked whole

**How it showed.** By reading, and then in a test. A read of more than one page of the log is sent as it is found. If it failed after the first page, because a trim had overtaken it or its server had lost the majority, a client of HTTP/1.0 saw
200, whole lines and a proper end. It would take the last of them for the end of the log. Many proxies speak HTTP/1.0 to a server unless they are told otherwise; the configurations that we print do not.

**Cause.** A failure was signalled by leaving out the last chunk. HTTP/1.0 has no chunks: there the end of the connection is the end of the answer.

**Fix.** While such an answer is under way, its socket is set to close with a reset. That is undone once the answer is whole, so a server that is killed resets it too.

**Cost.** None.

**Test.** `in_http_1_0_a_read_that_is_cut_off_does_not_end_like_a_whole_one`.
