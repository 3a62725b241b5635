# Each section below applies to every node of one role and shows the defaults. Any key may be omitted.
# A reload applies a change, unless the comment says "Restart".

origin:
  # The replay window: a saved segment is kept for at least this long. Restart.
  retention: 2h
  # Other replay windows for some channels, such as {final: 6h}. Restart.
  # channel_retention: {}
  # Free disk space below which a replica refuses uploads. Restart.
  min_free_space: 512MiB
  # Pause between two verifications of all of a replica's segment files. Restart.
  scrub_interval: 10m

shield:
  # Fetch the lowest rendition of every channel before an edge asks, so that a first viewer does not wait for the origin.
  prefetch_lowest_rendition: true
  # Segments in memory. Replay never evicts live. Restart.
  cache:
    # Memory for live segments, and the time that one is kept after its fetch.
    live_size: 1GiB
    live_lifetime: 40s
    # The same for replayed segments.
    replay_size: 1GiB
    replay_lifetime: 5m
    # Concurrent upstream fetches for replay. Further ones wait up to 1 s and are then refused.
    max_replay_fetches: 32
    # Concurrent misses of one segment share one fetch. Set to false only to measure a stampede.
    merge_misses: true

steering:
  # bounded_rings, or a baseline for comparison: textbook, two_choices or weighted_random.
  algorithm: bounded_rings
  # An edge above (1 + epsilon) times the region's utilization gets no new viewers. 0.1 may be written as 10%.
  epsilon: 0.1
  # A ring's share of the region's capacity, as a multiple of its channel's share of joins.
  # A higher value evens out load and costs shield traffic. Lower values make rings overflow.
  ring_factor: 4
  # Avoid an edge whose round-trip time or loss to a client network is worse than its peers'.
  network_quality: true
  # Demand, as a share of the region's capacity, above which new viewers go to a region with headroom.
  spill_utilization: 90%
  # Joins per second at which one steering node lets refused viewers return.
  retry_rate: 20000
  # Rate at which one steering node may send media: a third for the first picture with its tickets, and the rest for the
  # start pathway of HLS. Beyond it, joins start on their edges, which takes longer.
  media_budget: 3Gbps
  # Spread a small channel over one ring per rendition. Useful only if viewers keep one rendition.
  draw_rendition: false

edge:
  # UDP sockets, each with its own thread. 0 means one per 5 Gbps of capacity, up to the number of cores. Restart.
  workers: 0
  # If not 0s, workers wake only at this period, which delays joins. For dozens of edges on one core. Restart.
  wake_interval: 0s
  # How symbols reach the kernel: auto, or zerocopy, splice or copy. Restart.
  send_method: auto
  # Time for viewers to move to other edges after SIGTERM.
  drain_timeout: 10s
  # Repair symbols sent in advance: tail, or a baseline for comparison: sized, fixed or feedback.
  repair: tail
  # Count repair against each viewer's share and the edge's capacity. Set to false only to reproduce a repair spiral.
  shared_budget: true
  # Lower the limits to what the CPU allows. Set to false only to measure a saturated core.
  cpu_budget: true
  # The keys have the same meaning as in shield.cache. Restart.
  cache:
    live_size: 512MiB
    live_lifetime: 6s
    replay_size: 256MiB
    replay_lifetime: 30s
    max_replay_fetches: 16
    merge_misses: true
  # The log lines "session continues" and "session ended", with one viewer's bytes and playback. They ignore log_level.
  session_log:
    # Share of token subjects whose sessions are logged. All edges choose the same subjects.
    sample: 100%
    # Time between two records of a session, and so what a crash can lose. 0s leaves only the last.
    interval: 1m
    # Leading bits of the viewer's address that are logged. 0 logs none.
    ipv4_prefix_length: 24
    ipv6_prefix_length: 48

# Countries and autonomous systems of viewers' addresses, for a region's client_countries and client_asns.
geoip:
  # Files in the MaxMind DB format, such as [GeoLite2-Country.mmdb, GeoLite2-ASN.mmdb]. Nodes follow their changes.
  databases:
  # The only countries in which a channel may be watched, such as {final: [GB, IE]}.
  channel_countries:

# A CDN for the HLS viewers that the edges have no room for. It needs cdn-signing.key and cdn-pull.key in the secrets directory.
overflow:
  # Host and HTTPS port of the CDN, such as cdn.example.com:443. Empty means none.
  address: ""
  # Several CDNs, such as [{name: alpha, address: "alpha.example.com:443", weight: 3}], with cdn-NAME-signing.key and cdn-NAME-pull.key.
  cdns:
  # Share of HLS joins that go to the CDNs even while the edges have room.
  share: 0%

# How the network learns that a service address has moved. The defaults suit machines that share an Ethernet link.
takeover:
  # Interface on which viewers' packets arrive. Empty means the one whose subnet contains the service addresses.
  interface: ""
  # true if the network ignores ARP and neighbour discovery, as with BGP and in most clouds. It needs a command.
  routed: false
  # Program and arguments, such as [/usr/local/bin/move-route]. It also gets "acquire" or "release", and the address.
  command:
  # Where each machine records who votes on an address. Empty means "leases" in systemd's $STATE_DIRECTORY, or else beside this file.
  state_directory: ""
