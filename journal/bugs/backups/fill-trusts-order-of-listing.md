# A fill from SeaweedFS left out objects

**Found by** a model that tested other stores. A fill exited with 0 and half of the objects, or never ended. A new mirror replaced newer copies.

**Cause.** SeaweedFS lists directory by directory, and pages were compared as if in byte order.

**Fix.** A fill follows the store's own continuation tokens, and asks the cluster for each key. A first listing asks the copy for a key before it takes that for absent.
Objects that only the copy has are found by a walk of the same kind, after the comparison.

**Cost.** A fill makes three more HEAD requests for each key. A listing of another kind of store goes through both stores twice.

**Test.** `a_listing_by_directories_hides_no_key_from_a_fill_or_a_new_mirror`.
