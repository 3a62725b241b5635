# Filler, and one clock across restarts

Stock players failed at the encoder's holes and restarts. Behind a plain web server, all 15 failing combinations played once they had filler and continuous timestamps.
`internal/publisher/continuity` makes both, between ingest and the spool.
