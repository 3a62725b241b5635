# Tunnels of playing viewers counted as unauthenticated

- **Found by** a model that tested the access checks and limits independently.
- **Symptom.** At its connection limit an edge closed all 12 tunnels behind one address, and kept idle connections.
- **Cause.** Only HLS requests named the owner of their connection.
- **Fix.** The engine names the subject for each address that a session has proven, also after a change of transport. Steering does so after a verified join.
- **Cost.** None measured.
- **Test.** `TestOnlyProvenAddressesGetAnOwner`.
