# Steering logged a signed CDN URL

- **Found by** a model that tested the access checks independently.
- **Symptom.** The warning about a failed probe held a URL that played the channel `probe` for a minute.
- **Cause.** The errors of `http.Client` quote the URL.
- **Fix.** The probe returns the inner error.
- **Cost.** None.
- **Test.** `TestProbeErrorOmitsTheSignedURL`.
