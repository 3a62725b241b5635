# Advertisements evicted the program's initialization sections

- **Found by** a model that tested ingest independently.
- **Symptom.** After 10 advertisements in 7 tracks, no segment of the program reached a viewer.
- **Cause.** The table had 64 sections, and evicted by upload time.
- **Fix.** It has 1,024 within the same 4 MiB, and evicts by last use.
- **Cost.** The state file can be larger.
- **Test.** `TestInitSectionOutlastsThoseOfAdvertisements`.
