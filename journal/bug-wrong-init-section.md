# Segments were saved with another process's initialization section

- **Found by** a model that tested ingest independently.
- **Symptom.** Nothing decoded after a packager restarted with continued timestamps, or after a publisher restarted beside a standby with the same file names.
- **Cause.** A run kept its first section whenever timestamps continued, and the catalog had one section per path.
- **Fix.** `init_sections.go` keeps up to four versions of a path, each with its encoder's sequence number and timestamp origin. A run keeps its section only while its playlist continues.
- **Cost.** While two encoders use different sections under one name, the state is written with each segment. A publisher that has never seen one of the two sections can still take the other.
- **Test.** `TestRestartedPackagerThatContinuesTimestampsKeepsItsInitSection`, `TestEncodersWithTheSameNamesKeepTheirInitSectionsAfterAPublisherRestart`.
