# A crowd of honest requests was cut at 512, while the places for uploads were empty

**How it showed.** On one server, with each request in two pieces under a second apart. TLS made no difference to the first three.

| cut | at `678a4b7` | before | after |
|---|---|---|---|
| of 2,000 reads with a head in two pieces | 0 | 1,341 | 0 |
| of 1,000 bulk deletes | 0 | 340 | 0 |
| of 1,500 uploads without `x-amz-content-sha256`, as curl signs them | 0 | 940 | 0 |
| of 20 such uploads, while strangers stalled at 700 addresses | 0 | 20 | 0 |

**Cause.** [Giving uploads their own places](steady-uploads-were-cut.md) left 512 for everything else that waits for its client, however briefly. And an upload whose signature needs its body counted as a stranger,
so its address, which had 20, gave way to those that had one each.

**Fix.** The others borrow the places that no upload has, and lose them when uploads come. The total is still 3,584. Bodies that await their signatures' check name a key that exists, so together they count as a credential of their own.

**Cost.** A stranger can now make a server keep buffers for all 3,584, which took a key before: 5,000 long unfinished heads took a server to 291 MiB, against 136 before and 417 at `678a4b7`.
A stranger who knows a key's id, and has thousands of addresses, can still get such an upload cut. `678a4b7` allowed that too, through the limit on the memory for those bodies.

**Tests.** `other_connections_that_stall_borrow_the_places_that_no_upload_has` and `strangers_who_know_no_key_get_no_upload_cut_whose_signature_needs_its_body`.
