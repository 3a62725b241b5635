# The write timeout cut a long blocking reload before its refusal

- **Found by** a model that reviewed the use of dependencies.
- **Symptom.** With segments over 10 s, a blocking reload of a late stream ended with a closed connection instead of status 503.
- **Cause.** The 30 s write timeout began with the request, and the wait was longer.
- **Fix.** `httplimit.LimitFinalWrite` starts it again when the handler returns.
- **Cost.** None measured.
- **Test.** The case "slow handler" of `TestRequestEndsOnlyWithoutProgress`.
