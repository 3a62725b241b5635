# Firefox froze over WebTransport

- **Found by:** A model that compared two versions with real players.
- **Symptom:** On a clean link Firefox was frozen for 4 to 8 s of 30, at the lowest rendition.
- **Cause:** A trace in the worker showed 10 or 11 datagrams of every burst, whatever its length. The QUIC library of Firefox limits its queue of incoming datagrams (mozilla/neqo, pull request 3761), and the node sends a burst with one system call. The edge took the rest for loss.
- **Fix:** A session whose `User-Agent` names Firefox gets 5 datagrams every 2 ms.
- **Cost:** At most 24 Mbit/s, and more system calls, for those viewers.
- **Test:** `TestFirefoxGetsBurstsThatFitItsQueue`.
