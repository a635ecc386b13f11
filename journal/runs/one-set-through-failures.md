# One set of separate machines, through failures and beside slow ones

## The questions

One machine has shown that a return is quiet, that new values stay in memory, and that fronts steer around stalling servers. It cannot carry a set's full load, and its slow servers are made so by hand. So:

1. Does one set store 7,500 values of 64 KB a second and read 25,000, an eighth of them old, while the leader and four more are away for 20 s? If not, which resource ends first?
2. How much `live` do machines hold that their hosts really starve, through fronts and without, beside `ef3e5266` on the same machines?

The smallest cluster that answers them is one set: 25 servers and 10 clients, of four cores each.
