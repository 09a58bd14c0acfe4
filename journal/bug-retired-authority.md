# A retired authority stayed trusted

- Found by: an independent test of the operator's tools.
- Symptom: after `retire-ca`, a node whose key and certificate did not match still accepted the revoked certificate.
- Cause: `Credentials.reload` discarded all three files if one was invalid.
- Fix: the authorities follow `ca.crt` whenever it holds a certificate. Only the key pair falls back.
- Tests: `TestAuthorityIsRetiredDespiteInvalidKeyPair`, `operator/retired_authority_stays_trusted`.
- Cost (reasoned): a wrong `ca.crt` now takes effect, and disconnects that process until it is corrected.
