# Viewers per whole core

## Problem

`spillway bench peer hls` runs a closed loop on loopback, and divides by the process's CPU time. It gave an edge 7 Gbit/s per core.
On links with a rate and a delay, most of the cost is the kernel's pacing timers and the acknowledgements. They run in interrupts, mostly while the process sleeps.

## Method

`spillway bench peer core` plays the same modelled viewers, on the same links, from an edge and from nginx.

- The server has one core. Receive packet steering brings the acknowledgements there, and those of each 524 µs arrive together.
- A loop with `SCHED_IDLE` counts its uninterrupted time on that core. The rest, less the hypervisor's stolen time, is the cost.
- nginx 1.22 with OpenSSL 3.0 serves files that a packager writes on other cores. It has no access log, tokens or sessions.
- The publisher, the players and the checker are those of `spillway bench`, so every byte is verified.
