# One test for every path and denial

**Problem.** Each path had tests of the denials that its author had thought of, so audio alone, renewals and unlisted edges escaped the session limit.

**Decision.** `TestEveryDenialEndsEveryPathAndSparesTheHonestViewer` in `cmd/spillway` crosses 14 paths with 6 denials on one cluster of real processes, with ffmpeg as the encoder. Each of the 84 cells has an honest viewer beside the denied one.
A denied HLS ticket is then presented to every edge. All cells run at once, in 40 s. The test checks outcomes and leaves the deadlines to the simulated fleets, so five copies pass together on two cores.

One cell failed at first because of the test's own WebTransport client, which did not read its session's stream and so seems to have missed the close of an idle connection.

## On 0.6.0

29 cells fail. The CDN's five [expected failures](bug-cdn-applies-no-rights.md) are the same in both versions.

| Denial | Failed cells | What showed |
|---|---|---|
| Renewed limit | 13 | The lower limit was not applied on any path. |
| Session limit | 8 | Audio alone was not counted, and an unlisted edge served each other denied HLS or DASH ticket. |
| Change of network | 8 | The honest viewer's new token kept the old prefixes, which ended it. |

## What the fixes cost

`spillway bench peer steering --prefixes --rights --duration 2s --rounds 1` ran four times for each version, alternately, on two cores of a busy virtual machine. The figures are thousands of joins per CPU second: the median, and the range.

| Steering with | 0.6.0 | With the fixes |
|---|---|---|
| Neither | 107, 88 to 125 | 95, 92 to 108 |
| Prefixes | 105, 99 to 116 | 96, 87 to 109 |
| Rights | 102, 84 to 107 | 100, 77 to 122 |
| Both | 95, 86 to 103 | 97, 87 to 126 |

The ranges overlap in every row, so these runs show no cost, and could not show one under about 15%. An edge's join has no new request or lookup. Only [some moves](bug-denied-ticket-plays-elsewhere.md) have one.
