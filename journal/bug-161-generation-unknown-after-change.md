# Bug 161: a two-copy volume loses its failover after `map apply` (open)

- **Found by:** an independent tester (a model), at `eb34a8e`.
- **How it showed:** Three members were replaced by ones 45 ms away, and the holder died later. Up to 40 of 200 volumes never failed over, in 3 of 4 runs; 0 of 4 before `3802c4f`, and 0 of 2 without delay.
- **Cause:** A regression from the fix of bug 137. A new member that lacks the final map refuses the one renewal that carries the generation. The term stays attached there, so it is not sent again.
- **Fix:** Not tried. Detach a term with a generation at a member that refuses it.
- **Test:** None yet.
- **Cost:** None.
