# A fill from SeaweedFS left out objects

**Found by** a model that tested other stores. A fill exited with 0 and half of the objects, or never ended. A new mirror replaced newer copies.

**Cause.** SeaweedFS lists directory by directory, and pages were compared as if in byte order.

**Fix.** A fill follows the store's own continuation tokens, and asks the cluster for each key. A first listing asks the copy for a key before it takes that for absent.

**Cost.** A fill makes three more HEAD requests for each key. After a gap in the log, a listing of such a store may still overlook an object that only the copy has.

**Test.** `a_listing_by_directories_hides_no_key_from_a_fill_or_a_new_mirror`.
