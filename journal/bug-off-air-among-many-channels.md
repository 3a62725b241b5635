# Among over 64 channels, one went off air without an alarm

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** With 71 channels and one dead publisher, the dashboard stayed green.
- **Cause.** Steering listed the 64 channels with the newest segments, which drops exactly those that are off air.
- **Fix.** It lists every channel.
- **Cost.** A steering node's status has one entry, and its metrics two series, for each of up to 4,096 channels.
- **Test.** `TestStatusListsEveryChannel`
