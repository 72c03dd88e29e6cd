# Bug 161: a two-copy volume lost its failover after `map apply`

- **Found by:** an independent tester (a model), at `eb34a8e`.
- **How it showed:** Three members were replaced by ones 45 ms away, and the holder died later. Up to 40 of 200 volumes never failed over, in 3 of 4 runs; 0 of 4 before `3802c4f`, and 0 of 2 without delay.
- **Cause:** A regression from the fix of bug 137. A member that lacked the final map refused the one renewal that carried the generation. The term stayed attached there, and only unattached terms were sent again. A shrinking cell had the same fault.
- **Fix:** A group records the members that have refused one of its attached terms, and sends them its terms when they next accept its renewal. The terms stay attached, so their deadlines do not depend on that.
- **Test:** `TestHolderRestoresGenerationAtMembersThatAdoptMapLate`.
- **Cost:** One more entry per term and refusing member, by reasoning.
