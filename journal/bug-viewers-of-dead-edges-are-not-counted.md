# The dashboard hid the viewers of dead edges

## Problem

A model compared the dashboard with benchmark reports. A viewer without an edge counted only while some node refused it, and each edge's last audience was summed by itself.

| Run with 120 viewers | True | Before | After |
|---|---|---|---|
| Two of three edges die under HLS players. | 50 never resume. | Amber: "70 viewers are playing smoothly" | Red: 50 of 120 frozen |
| An edge dies, and then the one to which its viewers moved. | 120 frozen | "Missing edges had 181 viewers" | 120 of 120 |
| Room returns after 20 s. | 120 play. | 35 of 153 frozen | 5 of 120, and 2 s later none |
| Two edges die 3 s apart. | The second has about 60. | 41 | "60 to 100" |

## Options

1. **Steering counts the apps that wait for dead edges.** 60 frozen apps then read as 58 to 63, against 17 to 19. This stays, but no node sees an HLS player that has given up.
2. **State each missing edge's last audience.** That sentence also appeared after a complete failover, and counted a viewer once for each of its edges.
3. **Subtract the failovers.** We first rejected this: an edge does not learn where an arrival comes from, a player that joins again is a new viewer, and `status` has no history.
   None of that matters for a lower bound on the whole deployment. Every failover is credited, and so is growth, which covers those that join again. Steering keeps the history, 2 minutes of
   differences between reports, so `status` and a dashboard that has just started agree.
4. **Follow each session ID.** Not built. It would be exact, but reports would grow with the audience.

## Limits

- Joins and routine HLS moves hide a small loss in a large audience.
- A viewer that leaves during its failover looks frozen, so 5% of a loss is ignored. No server learns when a frozen one leaves, so we assume 2 minutes. Neither value was measured.
- An edge that only steering has lost would look like a total freeze, so the dashboard asks such an edge itself.
