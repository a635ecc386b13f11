# A few keys could shut out every other upload

**Who found it.** [The work on exhaustion](../../decisions/exhaustion.md) left several hostile credentials open, and a model that went through that list reproduced it.

**How it showed.** Eight keys, one after another, began all the uploads that they could, and sent no bytes. A ninth key's only upload got `SlowDown`.

**Cause.** Each may take four fifths of the places that are left. Five leave none of 3,072.

**Fix.** Once all are taken there are 256 more, of which a credential may have only a thirty-second of what is left. By calculation it now takes about a hundred credentials. No number is enough for all, unless uploads that have begun are cut, and their senders may have no other copy.

**Cost.** Up to 16 MiB more of buffers.

**Test.** `keys_that_take_all_the_places_for_uploads_between_them_shut_nobody_out`.

## The rest of that list

Floods, and many hostile URLs of one key, are [stated limits](../../../docs/sharing.md#what-they-do-not-cover): what is promised is that one credential's stalled requests get no other's refused. A rate limit would be a new feature. They were not measured again.

A key with the right `put` can replace a part of another key's unfinished upload. It is offered the abort of that upload too, and no object is touched. The upload's owner names each part's ETag, so its completion fails with `InvalidPart`, and does not store the other's bytes.
