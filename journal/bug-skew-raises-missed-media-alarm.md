# The alarm for missed media can be false without shared timestamps (a limit)

- **Found by** the model that ported the takeover tests to [candidates](candidate-uploads.md).
- **Symptom.** A standby with 0.9 s more delay takes over without a hole. The primary's next segment returns from a backlog, and raises the alarm although the channel has its pictures.
- **Cause.** By arrival times, the channel has skipped 0.9 s.
- **Why no rule can fix it.** A standby without delay that cuts its segments 0.9 s later uploads the same candidates at the same times, and then the channel does lack 0.9 s.
  [Only the pictures differ](bug-takeover-misjudges-encoder-delay.md). Any tolerance that silences the first run hides the loss in the second, which is worse than a false alarm.
- **Failed attempt.** A tolerance of 1 s instead of 100 ms silences this alarm. In 121 of 1,000 seeds of `TestRandomBroadcasts`, the channel then lacked media without one.
- **Test.** `TestSkewOfATakeoverRaisesNoAlarm` is an expected failure.
