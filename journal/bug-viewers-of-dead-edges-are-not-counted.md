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

## A second failure, and a surge

A model that used the dashboard as an operator killed two of four edges 3 to 4 s apart. 30 of 110 HLS viewers were cut off, and the headline said "80 viewers are playing smoothly". In a surge it showed 15 of 24.

- **Cause.** The account moved every failover 3 s later, to allow for a player that two edges count. The first loss was then closed by the growth, and the same arrivals closed the second as failovers.
- **Fix.** Each arrival is credited once, at its own time. Only arrivals that no earlier loss has taken can reduce a loss of the next 3 s. Each loss has two bounds: one subtracts the growth too, and one only the failovers. While the upper one is open, the headline states it.
  The cause "no other has room" now follows the free slots, and not the refusals that a node happens to see.
- **Not built.** Subtracting the rate of joins from before the loss would give one figure, but a surge that ends at the failure would raise a false red alarm.
- **Tests.** `TestSecondFailureIsCountedAtAnyInterval`, and `TestAccountBoundsTheStoppedViewers`, which compares both bounds with a model's true count in 600 random schedules.

## The alarm followed a timer

The same model saw the headline turn to "80 viewers are playing smoothly" after 2 minutes while 30 had no room, and stay red for 2 minutes after the edges had returned and those viewers had gone.
Steering now keeps the 60 largest changes of the last hour, and the time of each edge's return. A viewer that has not taken a free slot by then has left or stopped for good, and counts only in the upper bound. Fixed buckets of a minute would have let the audience's earlier growth cancel a loss. `TestAlarmFollowsTheRoomAndNotATimer` shows both cases.

A model that tested this change found that the upper bound stayed for the hour in which an edge was down, although all its viewers had joined again. After 2 minutes the free slots now reduce it too (`TestUpperBoundEndsOnceThereHasBeenRoomForTwoMinutes`).
