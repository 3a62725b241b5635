# HLS players that had left counted as audience and as stalled

- **Found by** a model that compared the dashboard with benchmark reports.
- **How it showed.** The audience read 207 to 217 for 200, and a player that vanished during a download added stalled time until the edge gave up.
- **Cause.** A stock player does not announce that it leaves. Between two requests, or during a download that makes no progress, it looks like one that stays.
- **Fix.** Stalled time during a download counts only once the segment is sent or the player asks again. No server can know the current count, so the page and `status` mark it as an estimate. The start p99, which was 15% low in one run with stock players, is unchanged: it has `≥`, because no server sees a lost SYN.
- **Cost.** The last stall of a viewer who gives up during a download is not in the stalled time.
- **Test.** `TestStallDuringADownloadCountsOnceThePlayerShowsThatItIsThere`, `TestPlayerThatMayHaveLeftCountsAsModelled`, `TestAudienceWithStockPlayersIsMarkedAsAnEstimate`; expected to fail: `TestDepartedPlayerLeavesTheAudienceAtOnce`, `TestPlayerThatVanishesDuringADownloadIsNotFrozen`
