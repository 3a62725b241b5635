# The headline contradicted the state

- **Found by** a model that compared the dashboard with benchmark reports.
- **How it showed.** A red banner said "playing smoothly", missing figures gave "No viewer is connected", and a past stall was stated in the present.
- **Cause.** The audience's sentence was chosen before the alarms about steering and the origin.
- **Fix.** It is chosen last, and the stall ratio names its period.
- **Cost.** None.
- **Test.** `TestHeadlineAgreesWithTheState`
