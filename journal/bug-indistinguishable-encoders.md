# Encoders with equal names and timestamps were mixed

- **Found by** a model that listed the manual's limits.
- **Symptom.** Of two fMP4 encoders with equal file names, numbers and timestamps, each entry had whichever segment arrived first.
- **Cause.** Only the uploads' content was compared.
- **Fix.** If a segment continues several runs, the sender's IP address, `User-Agent` and user name decide. They never separate a segment from its only run, so an encoder can change its address.
- **Cost.** Such a pair now changes over with a discontinuity, unless its bytes are equal.
- **Not possible.** If those are equal too, no field of a request identifies its encoder: ffmpeg opens a connection for each file. `TestEncodersWithEqualPathsNumbersAndTimestamps` shows that.
- **Test.** `TestEncodersWithEqualNamesAndTimestampsAreToldApartBySender`.
