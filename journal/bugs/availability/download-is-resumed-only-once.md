# A front gives a download up after one failed try to resume it

**Found by** a model, by reading.

**How it showed.** A download's server broke off, the others said 503 for a moment, and the client's connection was broken.

**Cause.** Any failure to resume was taken for the value's having been overwritten. A try during an election, while the first server was only silent, also used up the one chance.

**Fix.** Only an answer with another version, or a refusal, ends the tries. After a break they go on for 10 s, which is as long as a silent server is waited for.

**Cost.** In an outage the connection breaks 10 s later.

**Test.** `a_download_goes_on_though_the_first_servers_to_be_asked_cannot_serve`.
