# Bug 706: `volume list` and `volume delete` misjudged which members vote

**Found by** an independent tester, a model. The two further cases were found by reading, and then reproduced in tests.

**Symptom.** With UDP blocked to a majority, `volume list --without-primary` said `free`, and `volume delete` removed volumes whose servers
ran. Their next creation gave a second ID. During a change of the map, healthy cells were reported as `no_majority`, or by `status` as `unavailable`.

**Cause.** A member counted as a voter if it said so over TCP. And one survey can fall between two members' writes of a new map.

**Fix.** The commands probe UDP, as `status` does. `RepeatWhileMapIsAdopted` repeats a survey for up to 5 s while only members with an older map
keep a cell from its majority. A deletion had two more ways to forget a volume in use:

- It accepted an idle majority although a minority knew a standby, which is the state of a server that is cut off from that majority. Every voter
  must now agree. A minority gets 1 s to receive a release.
- It asked the cell that an older map gave a moved volume ([bug 862](bug-862-deletion-uses-outdated-map.md)).

**Tests.** `TestMembersWithoutUDPAreNoEvidenceOfFreeVolume`, `TestCheckWaitsForMembersThatLackNewMap`,
`TestVolumeIsKeptWhileItsStandbyReachesOnlyMinority` and `TestDeletionWithOldMapAsksCurrentCellOfMovedVolume`.

**Cost.** The commands and the controller's check need UDP, and take 1.5 s longer if a member does not answer on it. A voter that has missed a
release blocks the deletion until its record expires. No acceptor can know of a server that reaches none of them.
