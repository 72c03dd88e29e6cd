# Bug 1004: `volume delete` freed the generation of a volume that its second round kept

- **Found by:** an independent tester (a model), after the fix of [bug 988](bug-988-kept-volume-loses-generation.md).
- **How it showed:** A refusal made the command rewrite the inventory again, and a stale copy asked for another volume meanwhile. Its current copy then could not win while its peer was down.
- **Cause:** The deletions of the first round stayed pending during the second.
- **Fix:** A round that ends with a refusal cancels all its deletions.
- **Test:** `TestVolumeAcquiredInSecondRoundKeepsGeneration`.
- **Cost:** Such a round sends all keys once more.
