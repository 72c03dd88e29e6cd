# Bug 1040: during a re-election, a handover waited behind the standby's other prepares

- **Found by:** a developer (a model), when `fleet-reelection-low-bandwidth` failed after unrelated changes of the datagrams.
- **How it showed:** A handover took 1.014 s in the simulator. The standby had one promise after 170 ms, and a majority only after 950 ms.
- **Cause:** It asked the other members again (S6), but those prepares had the priority of the registrations for all its expired terms, and left up to 650 ms later.
- **Fix:** In a mass change, a waiter that has a promise and knows of a released term asks with the priority of a propose.
- **Test:** `TestAcceptanceScenarios/fleet-reelection-low-bandwidth`. It has one such handover, so it does not show how often the case remains.
- **Remainder:** At 60 handovers a second, a tester's real processes still had 6 to 8 late ones (15 and 11 before). Those belong to the open [bug 57](../open/bug-57-narrow-links.md).
- **Cost:** Such prepares can share fewer datagrams. Outside a mass change the rule made a handover late in `TestLookupsLeaveRoomForLeasesOfMajorityOnNarrowLinks`, so it does not apply there.
