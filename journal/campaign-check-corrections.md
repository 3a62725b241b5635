# Three checks of the campaign misread the record

A model traced these violations, and changed the checks. No limit has changed. `TestBrowser` and `TestHomeRegionOfSteeredPlayerIsThatOfItsJoin` have a passing and a failing record for each.

| Check | Error | Now |
|---|---|---|
| `seek`, seed 13003 | A seek into gaps may start at their end, but the check knew only the gaps that a publisher had sent. | A number that nobody sent before a later save is a gap too. |
| `live_lag`, seed 13001 | A playhead moves through gaps, but a page's skip has no reason, so the check held its playhead. | The uploads say whether a page's skip is a gap. |
| `bystander`, seeds 13003 and 13004 | A steered player that is refused asks the other region, which becomes its home. The record kept the first home, so a return counted as a move without a reason. | Each join records its region. The old records lack that, so this cause is inferred from the refusals and from the moves' time, 34 s after the arrival. |
