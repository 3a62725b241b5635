# A few HLS joins went to another region although their own had room

- **Found by** the script of an earlier, fixed bug, `hls_viewers_leave_healthy_edges`, on busy cores.
- **Symptom.** 30 viewers join in one region 3 s after the deployment's start. In 5 of 13 runs, one to three were placed in the other region.
  The script then isolates that region's edges, and counts their viewers' moves as moves off healthy edges.
- **Wrong guesses.** Two runs of 0.6.0 placed none there, so it passed for a regression. In twelve more, 0.6.0 did so once. Neither an edge's CPU limit nor an overdue fetch was involved.
- **Cause,** from a build that logged each such decision. A steering node asked for the other region's summary 10 to 60 ms after its start, before that region listened, and repeated the request only after 5 s.
  A region that starts late announces itself by its own request, which schedules a distance probe. But with up to three other regions there are no probes, so nothing followed.
  The first viewers of that region who asked this node were placed locally, until their interest had caused a fetch. For those 5 s the node could not have spilled there either.
- **Options.**

  | Option | Result |
  |---|---|
  | Poll every unmeasured region of a small fleet as a neighbor | It fixes the bug, but asks a region that has never run every second, which `TestDeadRegionDoesNotHideTheOthers` forbids. |
  | Make the summary due when the unmeasured region asks for ours | Chosen. In alternating runs on busy cores, 0 of 16 placed a viewer in the other region, against 4 of 16. |

- **Tests.** `TestSmallFleetFetchesARegionThatStartsLateAfterItsFirstRequest` fails without the fix. The script runs in the stage `time-bounds`.
