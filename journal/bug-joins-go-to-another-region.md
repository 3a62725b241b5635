# A few HLS joins go to another region although their own has room (open)

- **Found by** the script of an earlier, fixed bug, `hls_viewers_leave_healthy_edges`, on busy cores.
- **Symptom.** 30 viewers join in one region 3 s after the deployment's start. In 5 of 13 runs, one to three were placed in the other region, in one traced run two consecutive joins. Two runs of 0.6.0 placed none there, so it is probably a regression.
  The script then isolates that region's edges, and counts their viewers' moves as moves off healthy edges. It has failed only in runs with such a placement.
- **Cause.** Not traced. Busy loops that began after the nodes' start did not show it in two runs.
- **Test.** That script, as an intermittent expected failure. No fix was tried.
