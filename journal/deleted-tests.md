# Tests that were deleted after 0.5.1

43 of the 1,734 names of test and fuzz functions in 9d3e4b67 are not in 293b9ee2; none is a fuzz target. A model that deleted none of them read each beside its successor and the present code.
The verdicts are that model's reading, not a person's, and no mutation confirmed them. It found no behaviour that still exists and has lost its test, so nothing was restored.

## A successor is as strict or stricter (23)

| Deleted | Successor |
|---|---|
| `TestFirstEdgeWithSlowFetchesKeepsItsViewersIfAllFollow`, `TestLastEdgeWithStalledFetchesKeepsItsViewersAfterShieldsRecover` | `TestFaultOfAllShieldsMovesNoViewerAtItsStartOrAfterItsEnd` requires what both expected to fail. |
| `TestKnownIssuesOfRedundantEncoders` | `TestRedundantEncodersWithCloseTimestamps` requires success in all eight cases. |
| `TestRestartedStandbyReservesGapsInPlaceOfItsEnd` | `TestRestartedStandbyContinuesTheStreamInPlaceOfItsEnd` also requires the case that failed. |
| `TestEndBeforeLiveSegmentsWaitsOnlyForTheReconnectTimeout` | `TestStandbysEndDoesNotDelayItsLiveSegments`: 3 s instead of 6 |
| `TestTakeoverWaitsForBlockedUploads` | The origin now selects. `TestStallOfTheSpoolMakesNoSessionIdle` covers a blocked spool. A new test of the old name covers blocked uploads, with an expected failure. |
| `TestFirstManifestOfShakaPlayerNeedsOnlyItsPrimary` | `TestFirstManifestNeedsNoReserve` |
| `TestOverloadedEdgeAnswersAConnectedViewerWithoutASlot` | `TestShedViewerGetsRetryAfter`, which adds TLS and the listener |
| `TestRemoveDatesAlsoRemovesDateRanges` | `TestChromiumGetsNeitherDatesNorDateRanges` |
| `TestReplayPlaylistOmitsTheEndOfAnEarlierStream`, `TestReplayURLOfThePreviousReleaseKeepsTheNumbersOfTheOrigin` | `TestReplayURLOfThePreviousReleaseContinuesUpToTheStreamOfItsJoin`, `TestReplayURLWithoutAStreamKeepsTheNumbersOfTheOrigin` |
| `TestReplayKeepsItsNumbersWhenLaterEndsExpire`, `TestReplayKeepsItsNumbersWhenTheNextStreamBegins`, `TestReplayKeepsTheNextStreamWhenItReturnsToItsFirstEdge`, `TestReplayOfATrackEndsWithTheViewersRenditionPlaylist`, `TestReplayOfAnotherRenditionEndsWithTheViewersEndedPlaylist` | A replay's URL names its stream. `TestEndedReplayStaysEndedOnEveryEdgeAndOnTheCDN` requires one listing for every edge, rendition and track. |
| `TestBrowserGetsALongLiveCueUntilItHasPassedItsEnd`, `TestLongCueIsRepeatedAfterAChangeOfRendition` | Long cues are divided, not repeated: `TestBrowserGetsALongLiveCueInPieces`, `TestPiecesOfALongCueAreNotRepeatedAfterAChangeOfRendition`. |
| `TestPrefixDisputesCongestionOnlyWhileItTakesMedia`, `TestPrefixesWithoutATransferDisputeNewCongestionForASegmentInterval` | `TestPrefixesWithoutMediaDoNotDelayACut`, `TestManyPrefixesThatBecomeCongestedTogetherNeedNotWaitForTheOthers` |
| `TestReadmeListsEveryScript` | `TestPageOfKnownIssuesListsEveryScript` checks both directions. |
| `TestStandbyUploadsNothingUntilItTakesOver` | A standby now uploads candidates. `TestStandbyUploadsEachSegmentOnce` requires the same timeline. |

## The code went too (8)

| Deleted | Code |
|---|---|
| `TestInvalidOfferIsRefused`, `TestTableIsBounded` | The origin's table of offers. `TestLimitsRefuseCandidatesAndLoseNone` bounds what replaced it. |
| `TestAudioGapThatPrecedesTheSegmentIsNotTrailingAudio`, `TestBrowserGetsNoDiscontinuityBetweenTrailingAudioAndItsVideo`, `TestChromiumGetsTrailingAudioOnlyInTheSegments`, `TestPlaylistOfTrailingAudioContinuesWithEmbeddedAudio`, `TestScriptPlayerGetsMultiplexedAudioIfItsPlaylistWouldBeginWithAGap`, `TestScriptPlayerGetsTrailingAudioInAPlaylistThatBeginsWithTheVideo` | The gateway's layouts for trailing audio. It now [holds a segment for its audio](gateway-audio-alignment.md), which `TestMultiplexedSegmentHasItsOwnAudioOrSilence` checks. |

## The product now does less (3)

| Deleted | Now |
|---|---|
| `TestStandbyEndsTheStreamOfAFailedPrimary` | Only an operator ends that stream, as the changelog says: `TestOnlyAnOperatorEndsTheStreamOfAFailedPrimary`. A new test of the old name has the old bounds, as an expected failure. |
| `TestEndIsKeptAfterTheOwnerSilenceTimeout` | Likewise, only an operator's end is kept: `TestOperatorsEndIsKeptThroughAnOutage`. |
| `TestBacklogWithAShortSegmentFillsReservedGaps` | A backlog that a standby has covered is [kept as missed media](bug-disconnected-publisher-cannot-fill-gaps.md), and no longer enters the channel's replay: `TestBacklogWithShortSegmentsIsSavedWhole`. |

## An expected failure became a tested limit (7)

The behaviour that these asked for does not exist. Each successor asserts the limit, for which a journal entry gives the reason.

| Deleted | Successor |
|---|---|
| `TestBacklogWithMoreSegmentsThanReservedGaps`, `TestSegmentsOfAPublisherThatIsDisconnectedDuringASkip` | `TestBacklogWithShortSegmentsIsSavedWhole`, `TestSkipLeavesRoomForAnotherPublisher` |
| `TestRestartAfterASpoolDiskRefusedEveryWrite` | `TestSpoolDiskThatRefusesEveryWriteReportsEachSegment` |
| `TestEightTokensWithoutSubjectLeaveRoomForAnotherViewer` | `TestItTakesEightTokensWithoutSubjectToFillAnEdge` |
| `TestSessionEndsSoonAfterItsTokenExpires` | `TestSessionEndsFourHoursAfterItsTokenUnlessRevoked` |
| `TestPublishingResumesWhenOneOfTwoCrashedReplicasReturns` | `TestOneOfTwoCrashedReplicasWaitsForAnOperator` |
| `TestRestoreWithoutAnyWitnessReusesNoSequenceNumber` | `TestRestoreKeepsLostSequenceNumbersOnlyWithAWitness` |

## Beyond those names

- Ingest's `TestKnownIssues` shares its name with another package's test. Its five cases are in `TestSegmentWithoutAnEntryIsKeptAndNamed`, `TestEncodersWithEqualPathsNumbersAndTimestamps` and `TestLaggingEncryptedRenditionOfAJoinedStreamNeedsDates`.
- The four expected failures of `web/test/known-issues.test.js` pass in `outage.test.js`.
- The script `ffmpeg_exits_if_fmp4_starts_without_publisher` has no successor. [No process of Spillway runs](bug-ffmpeg-exits-if-fmp4-starts-without-publisher.md) in that case.
