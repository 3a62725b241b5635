# The ingest token crossed the network in clear text by default

- **Found by** a model that listed the manual's limits.
- **Symptom and cause.** `publish --listen` served plain HTTP on any address. Whoever read one upload could go on air on every channel of that publisher.
- **Fix.** Without `--tls-certificate`, the command starts only on a loopback or private address, or with `SPILLWAY_CLEAR_TEXT_INGEST=1`.
- **Options.** A refusal of each request comes too late, because the request has the token. An earlier version refuses an unknown flag or configuration key, so neither could be set before an upgrade.
  The first fix refused private addresses too. That stopped every deployment that had deliberately put its encoders on a private network, so naming such an address now counts as the operator's consent, with a warning.
- **Cost.** A publisher that receives plain HTTP on a public or unspecified address needs the variable before its upgrade.
- **Test.** `TestIngestUsesClearTextOnlyOnALoopbackOrPrivateAddressUnlessAllowed`.
