# The off-air alert ended when the viewers gave up

- **Found by** a model that compared the documents with each other.
- **How it showed.** By its rule, `SpillwayChannelIsOffAir` needs viewers, while the dashboard, which is said to have the same thresholds, warns for any channel.
- **Cause.** The rule had no counterpart of the dashboard's warning.
- **Fix.** `SpillwayUnwatchedChannelIsOffAir` is a warning for an hour, as on the dashboard.
- **Cost.** A publisher that stops without ending its stream raises it.
- **Test.** A case in `alerts_test.yaml`
