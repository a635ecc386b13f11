# A test took a value for lost that one fragment held

`a_full_run_and_a_prune_keep_the_only_copy_of_a_value_that_the_cluster_has_lost` destroys the shares of two servers of three, and expects a restore to write three values. Once it wrote two.

The servers' logs showed three packs for four values. The code is systematic, so of two equal values in one pack, each lies wholly in one fragment. One of them could thus still be read, and the restore was right to leave it.

The test now writes its values one at a time, and also asserts that all are gone.
