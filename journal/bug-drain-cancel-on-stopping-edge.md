# Cancelling the drain of a stopping edge succeeded

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** After SIGTERM and `drain --cancel`, the edge admitted viewers and then exited.
- **Cause.** The handlers overwrote the deadline of the drain before the exit.
- **Fix.** That deadline is final, and both handlers answer 409.
- **Cost.** None.
- **Test.** `TestStoppingEdgeRefusesToChangeItsDrain`
