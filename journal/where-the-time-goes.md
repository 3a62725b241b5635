# Where the time goes

## The questions

One machine of 32 cores saturates at about 5,000 viewers of `cup-final-broadcast.yaml`, so these need several machines.

1. In a quarter of a region with the cup final's 2,700 viewers for each edge, 65% of them on HLS: which role takes the machines' time, and who are the slowest joins? 13 machines of 8 cores carry that.
2. At full size, with 2,643 nodes and 6.5 million viewers: does anything saturate that a region does not show? A pilot with an eighth of the audience gives the smallest number of machines, and the share of HLS viewers that they carry.
3. What does a cheaper request change in both?
