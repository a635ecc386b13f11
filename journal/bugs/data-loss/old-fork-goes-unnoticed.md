# A fork went unnoticed after 512 elections

**How it showed.** By reading: the lineage kept 1,024 epochs, and took any history that ended before them for its own.

**Fix.** It keeps all. A summary in a message has the last 512, and 512 from where its receiver was last heard to be. A receiver that falls between says where it is, as one did before whose summary was too short.
Sending all would put megabytes in each request for a vote, after enough elections.

**Cost.** About 30 bytes in each checkpoint for each election. Epochs that an earlier format has dropped cannot be had back. They are marked as forgotten, and a history that ends among them is still believed,
since otherwise no wiped voter could rejoin.

**Test.** `a_fork_is_found_after_any_number_of_elections_by_a_summary_of_bounded_size`.
