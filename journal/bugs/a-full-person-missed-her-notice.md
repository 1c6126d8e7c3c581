# A full person missed the reply that a name is unknown

- **Found by** a tester (a model): `full_person_loses_no_such_person_replies`.
- **Cause.** The 429 for a full person is meant for clients, which offer again. The node's own reply got it too, and waited only in memory.
- **Fix.** That reply joins her siding, or overdraws her tray if she is at the same node. It does so while under 128 replies wait, so that she cannot take their whole share.
- **Test.** The script, and `TestAFullPersonsNoticeOutlastsARestart`.
