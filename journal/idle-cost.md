# The cost of an edge that is mostly idle

With 600 edges on 8 cores and 24,000 viewers, an edge's threads were scheduled 111 times a second. 71 of those were the Go runtime's monitor thread,
which took a quarter of the edge's CPU time. Every Go timer wakes it, and so does every system call that the scheduler is told of.
With a timerfd for the workers and the supervisor, raw reads and writes on a single-threaded node's connections, and no HLS sweep without sessions, it runs 14 times a second.
