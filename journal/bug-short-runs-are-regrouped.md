# Two short runs in turn were taken for simultaneous encoders

- **Found by** a rare failure of `TestChangedEditListIsADiscontinuity` on a loaded machine. In simulated time, 127 of 195 timings failed.
- **Symptom.** Of two ended runs that were uploaded 1.5 to 5 s apart, the timeline had only one, or mixed their segments.
- **Cause.** While the first run still waited for further tracks, the second one's session made both be assigned again, as encoders that have started together. That lost the first one's times and its end.
- **Fix.** A run that has been silent for over 1 s since its end or a burst keeps its session. Without an end, the second run had been refused with status 409.
- **Test.** `TestShortRunsThatEndInTurnKeepTheirOwnSegments`.
