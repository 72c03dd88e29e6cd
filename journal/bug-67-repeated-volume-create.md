# Bug 67: a repeated `volume create` gives a second ID (open)

**Found by** a review of the release. Two IDs are two leases, so one disk can get two primaries.

**Cause.** An ID has 80 random bits, and the service stores no list of volumes.

**Why it is open.** Refusing a name needs a durable registry, which is a feature. Deriving the ID from the name would join two volumes that share a name, and would
still give two IDs for different replica locations. `volease volume import` keeps such a registry in a file, and gives a listed name its earlier ID.

**Tests.** `TestRepeatedVolumeCreateGivesOneID` is marked as expected to fail. The script `volume_import` covers the import.
