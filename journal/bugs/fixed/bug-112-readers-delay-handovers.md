# Bug 112: a read-only client made a later mass handover late

- **Found by:** an independent tester (a model).
- **How it showed:** The holder notified 224,000 invented watchers together with its standby.
- **Cause:** The first engine used one path for both. In the second, standbys hear from the acceptors. Two loops still grew with what readers had registered: the choice of watchers to notify, and an acceptor's queueing of pushes.
- **Fix:** A holder considers 1,024 terms per burst. An acceptor queues 4,096 pushes per step, for at most 131,072 clients.
- **Tests:** `TestFormerWatchersDoNotDelayMassHandover`, `TestNotifierKeepsBoundedNumberOfTerms`, `TestWaitTableBoundsClientsAndWorkPerStep`.
- **Cost:** In a larger drain, more watchers wait for the next report.
