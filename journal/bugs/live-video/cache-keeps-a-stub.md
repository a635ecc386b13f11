# A cache could keep a stub that was then replaced

No playlist lists a stopped encoder's stub. But a DASH player finds segments by the clock, and can fetch the stub before the other encoder's upload begins. It was served like any segment, so a cache kept it for an hour.

| option | |
|---|---|
| `no-cache` if it is shorter than the segment before it. | A first segment has none before it, and names with `$Time$` do not say which it is. |
| `no-cache` until a second input has put it. | With one encoder dead, every viewer would come to the origin. |
| Store the header with the value. | A segment that is meant to be short would never be cached, and each put would need a lookup first. |
| **Decide at each read: `max-age=1` until a second input has put it, and `no-cache` if it is short too.** | Chosen. |

Both end after a minute, so that a lone encoder's recording is cached. The lookup of the segment before runs beside the fetch, and on a voter is local.
Keys under other prefixes pay nothing.

**Test.** “no cache may keep a stub that is then replaced” (since removed or renamed).
