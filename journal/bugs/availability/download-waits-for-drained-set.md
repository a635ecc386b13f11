# A download waited at every pack for a set that had left, and could be cut short

**How it showed.** A set was drained while a slow download of one of its values was under way, and its machines were switched off. The download then waited for 4 s or more at each remaining pack.
If the value was overwritten or deleted afterwards, the download was cut short, although [it should outlive that](download-cut-by-overwrite.md).

**Cause.** A download lists its packs at its start. It looked each one up again only after the old set had failed to answer for it, and it went on leasing the old packs, never the new ones.
Each such wait also counted as a slow read, which lengthened the next, up to the time of a whole request.

**Fix.** A read does not wait for a set that the catalog shows as removed. A download that has packs there lists all that it has left afresh, and leases that.

**Cost.** One lookup for each such download. A drain still does not wait for downloads, so the dead packs that were kept for one go with their set; [the guarantees](../../../docs/limits.md) now say so.

**Test.** `a_download_neither_waits_for_a_set_that_has_left_nor_relies_on_it_to_outlive_its_value`.
