# The ingest guide's commands let anyone go on air

- **Found by** a model that read the documents.
- **How it showed.** The RTMP and SRT commands listened on all addresses without a credential.
- **Cause.** They were written for a remote sender.
- **Fix.** They listen on loopback, and the guide says how to admit a remote sender.
- **Cost.** None.
- **Test.** `TestIngestGuideListensOnlyOnLoopback`
