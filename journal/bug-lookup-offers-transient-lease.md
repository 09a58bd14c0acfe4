# A lookup offered a lease that had already ended

- Found by: an independent test of the Go API and the connectors.
- Symptom: two clients called `WriteFile` on one name while others removed it. 5 to 10 calls in 25 s failed with `EIO` ("the write lease expired"), with no fault.
- Cause: a lookup read an absent name, and the name was created while the response waited for its release. The response still carried a lease,
  which was transient because the name was present. The client keeps every offered lease for the new file, so after another unlink
  it buffered writes under a lease that no replica would recall. In an instrumented client, all 4 failures had such an offer.
- Wrong guess: the transient lease that a create requests for a present name. The client does not keep that one.
- Fix: the replica offers a lease only if the name is absent when it responds, so an offer is never transient.
- Tests: `TestLookupOffersNoLeaseOnANameThatWasCreatedBeforeItsResponse`, `connectors/api_racing_creates_lose_writes`.
- Cost (reasoned): one more local read for each offer. A create in this race requests its lease.
