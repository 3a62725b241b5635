# A publisher could make a segment share the key of a bundle

- **Found by** a model that audited the security of the protocol.
- **How it showed.** A segment that consisted of a bundle's header and digests had the bundle's digest.
- **Cause.** Both digests were SHA-256.
- **Fix.** A bundle's digest is SHA-512/256.
- **Cost.** During an upgrade, a viewer cannot combine an old node's symbols of a bundle with a new node's, as during a rotation of the ticket key.
- **Test.** `TestPlainSegmentCannotHaveTheDigestOfABundle`
