# `join` did not copy DASH that finds its segments by the clock

With `--epoch-locked`, a manifest with `$Number$`, a `duration` and no timeline was published with only the inputs as its base URLs. An encoder that started again from 0 overwrote what those led to, and one that deleted early removed it.

Players ask for such a segment while it is being written, and the cluster can copy only what is stored. The option was taken as the missing guarantee, but nothing enforced it, and it did not cover the init segment.

| option | |
|---|---|
| Stream each segment to a copy while it is written. | Every byte would pass through `join`, and a copy that breaks off at an encoder's death could not be written again, so players would stall just when `join` is needed. |
| Give it a timeline of the stored segments. | That loses the low delay, which is the only reason for such a manifest. An encoder's own timeline is exact, and costs one option. |
| **Refuse it, and name that option.** | Chosen. It removed the second kind of period from `join`. |

Such a manifest never changes, so one with a base URL for each encoder is written once by hand. [The example](../../../examples/low-latency/run) does that, and plays as before.

The test is `segments_by_the_clock_cannot_be_copied_so_nothing_is_published`.
