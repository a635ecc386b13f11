# A form's user could store metadata that its policy did not allow

**Found by** a model, as a tester.

**How it showed.** The header `x-amz-meta-shardwright-note` of a form's POST was stored with the object.

**Cause.** For the sake of a proxy's write id, every header whose name contained `shardwright-` was passed on to the put.

**Fix.** Only the headers of a write's id and of steering are passed on, by name.

**Cost.** None.

**Test.** `a_header_of_the_post_is_not_stored`.
