# Connections that survive the edge's process

A truncated fMP4 segment stops VLC, mpv, ffmpeg and GStreamer for good, so a restart must not end a connection.
`crypto/tls` exports no state. It keeps the handshake, and `tlsrecord` seals the records from a checkpoint that another process can read.
