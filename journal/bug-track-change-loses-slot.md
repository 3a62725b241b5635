# A change of tracks or position lost the slot on a full edge

- **Found by:** A long fault campaign, in which the browser played 5 to 6 s without the selected track.
- **Symptom:** In a simulation whose steering has no room, a viewer that selected another track got a refusal. In a later campaign, every change of tracks moved the page to another edge.
- **Cause:** `Select` closes the session and joins again. Steering learns of the free slot only from the next load report.
- **Fix:** After a change of tracks the viewer attaches to the same edge with its previous ticket. After a seek it does so if steering refuses the join or is silent.
- **Cost:** None measured. Another viewer can still take the slot within those round trips.
- **Test:** `TestChangeOfTracksOrPositionKeepsTheSlot`, `TestChangeOfTracksKeepsTheEdge`.
