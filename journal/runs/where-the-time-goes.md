# Where the time goes, at the customer's size

## The questions

One machine cannot carry the customer's load, and has no links and no slow hosts. So:

1. At 1.9 GB/s of `live` on four sets and their voters, how far is a request from the least time that these machines allow, and where is the rest spent?
2. Are the machines busy, is it a tail of a few, or do they wait for each other?
3. What ends first at 30,000 writes and 100,000 reads a second, when the leader and four servers of each set are away?

The design's size for that load is four sets, so no smaller cluster answers them.
