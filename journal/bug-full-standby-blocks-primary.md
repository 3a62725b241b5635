# A standby that was far ahead stopped the primary on its publisher

- **Found by** a model that followed up the leads of other testers.
- **Symptom.** Two locked encoders shared a publisher, and the standby was 26 s ahead at 96 Mbit/s. The live playlist stood still for 9.7 s, and the standby took over.
- **Cause.** The origin holds 256 MiB of a session. The publisher repeated the refused upload at the head of the channel's one queue, ahead of the primary's uploads, which alone would have made room.
- **Fix.** After that refusal, the records of other sessions move to the front. A session that the origin has not seen passes nothing: at the limit of sessions, a first version let later encoders pass earlier ones (`TestSessionsBeyondTheLimitAreStillUploaded`).
  One queue for each session would also lose the order between sessions in a backlog, on which the origin relies.
- **Test.** `TestSessionOnAirPassesAStandbyForWhichTheOriginHasNoRoom`.
