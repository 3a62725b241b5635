# Segments of 4 s arrive over 5 s apart

- **Found by** a model that checked a record of the running cluster.
- **Symptom.** Without a fault, 13 of 60 new native viewers wait up to 6.6 s for a segment, and get 39 false `StreamLate` notices.
- **Causes.** An edge spreads its transfers over the segment interval, and moved a new viewer to its position in one step. All viewers of a channel also have the same deadline, so a queue served them in another order each time.
- **Options.** Each row adds to the one before, and ran the script once.

  | Change | Viewers that waited over 5 s | Longest wait |
  |---|---|---|
  | The planned offset grows by at most 0.4 s at each call | 10 | 6.5 s |
  | It grows from the last transfer's real start, because a join plans several times at once | 6 | 6.0 s |
  | **Steps of 0.3 s, and a queue serves first whoever has waited longest** | 0 | 4.4 s |

- **Cost.** After a surge, the transfers of 4 s segments take about a dozen segments to spread. Segments of up to 2.15 s are scheduled as before.
- **Limit.** By the code, a rise of the rendition on a slow link still lengthens one interval by the difference of the two transfers.
- **Tests.** `TestSegmentsOf4SecondsArriveWithin5Seconds` and the script `segments_of_4_s_arrive_over_5_s_apart.py`.
