# Documents that disagreed

A model that listed the promises of `f2a1a64e` found 19 places where two documents seemed to contradict each other. Each was settled by reading, and by what the system does.

| about | outcome |
|---|---|
| a refusal of a write that was sent before | The guarantees now say that it speaks for its own copy, as the page on write ids did. |
| what a front keeps | Every write of an encoder's. A signed write ends with its client. |
| `health` of a slow server | It fails, and both sentences now say so. |
| what a recovery loses | The guarantees now name the survivor's last tenth of a second too. |
| how long the log lasts | The page on notifications had left out that the default grows to an hour. |
| the wait before `SlowDown` | The setting now links to the runbook's figures. Bulk writes have their own. |
| DASH without a timeline, forms, and mixing connections | The changelog had sentences that later changes of the same release had outdated. |
| promise 1 and voters that are resumed together; a flipped bit in a key | Both are real: the promise stands, and [the known issues](../../docs/known-issues.md) break it. |
| writes with no position | Promise 3 names them. |
| positions that are given twice, and further waits for an operator | No conflict. Those take more than F faults, voters that are not sound, or a setting. |
| a hedged write and later ones | No conflict. It never follows a later write through the same front, which is the order that encoders are promised. |
| how long a stalled leader lasts | No conflict. It is noticed after 40 ms and replaced within 0.15 s. An election after a death takes about a second. |
| a silent client | No conflict. A server allows 30 s, and a front a minute. |
| a snapshot's cap, and `settled` with servers down | No conflict. 1 TiB/s is no cap, and `settled` speaks of the running servers. |
