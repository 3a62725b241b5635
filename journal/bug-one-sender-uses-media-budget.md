# One sender could use up steering's media budget and proofs

- **Found by** a model that audited the security of the protocol.
- **How it showed.** After 100 joins from one address, another got no first part.
- **Cause.** Both were first come, first served.
- **Fix.** An address that has just had a first part can use only half of each.
- **Cost.** Under pressure, viewers behind one NAT get fewer first parts.
- **Test.** `TestJoinsOfOneAddressLeaveMediaForAnother`, `TestProofsOfOneAddressLeaveRoomForAnother`
