# Bug 707: a second controller hid frozen volumes

**Found by** an independent tester, a model.

**Symptom.** A second admin host had an old copy of the inventory. Three of four scrapes and most status pages omitted 50 frozen volumes.

**Cause.** Each acceptor kept one check, and the last controller to publish replaced it.

**Fix.** An acceptor keeps the latest check of each host and path, for up to 16 inventories, and reports the worst. So does the status page, which names the host.
Keeping the file with the newest modification time was rejected: a restored backup has the newest time, and two hosts may both create volumes.

**Test.** `TestCheckOfOldInventoryHidesNoFrozenVolume`.

**Cost.** A copy that still lists a deleted volume raises the alert until it is updated or removed. The message has two new fields, which old acceptors ignore.
