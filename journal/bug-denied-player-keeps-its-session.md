# A denied player's session never ended

## How it showed

A model that tested viewers' rights independently revoked a playing Shaka Player, and denied another for its country. Both kept retrying and got no media. 35 s later their
sessions still had records with growing watch time, and `status` counted them as frozen. Whether a player retries often enough varies, so the script passed once without a fix.

## Cause

A session stays open while its viewer acknowledges bytes, because the kernel sends the end of a segment after its request has ended. The connection still belonged to the session,
so the acknowledgement of each response with status 403 counted.

## Fix

A denial detaches the connection from its session, as a steering manifest does. The session then ends 4 target durations after its last admitted request. A request with an invalid or
expired ticket already ends its connection.

## Test

`TestRetriesOfADeniedPlayerDoNotKeepItsSession`. With two real players, 1 or 2 sessions continued in each of three runs before, and none in two runs after.
