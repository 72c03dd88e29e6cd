# Bug 67: a repeated `volume create` gives a second ID

**Found by** a review of the release. Two IDs are two leases, so one disk can get two primaries.

**Cause.** An ID has 80 random bits, and the service stores no list of volumes.

**Why it was open.** Refusing a name needs a durable registry, which is a feature. `volease volume import` keeps such a registry in a file, and gives a listed name its earlier ID.
Deriving the ID from the name was considered twice and rejected, by reasoning:

- The release documents that every call returns a different ID. A program may therefore use one name for several volumes, which would then share a lease.
- A volume that is deleted and created again would get its predecessor's lease and generation. A former holder that still runs would keep the new
  volume frozen and be named by its lookups, and the new copies would be refused as stale.
- The ID contains the home, and the replica location defaults to the caller's. Calls on two replicas in different pods would still give two IDs.

**Tests.** `TestRepeatedVolumeCreateGivesOneID` also runs concurrent commands. The script `volume_import` covers the import.

**Fix:** `volume create` records the name in the [inventory](../../decisions/inventory.md), and an idempotency key gives one ID across hosts.
