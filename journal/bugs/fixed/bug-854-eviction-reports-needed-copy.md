# Bug 854: a repeated eviction reported a needed copy as removed

- **Found by:** two independent testers (models).
- **How it showed:** The primary restarted while a replacement was being filled. `evict --remove-copies` then exited with 0, although the evicted server had the only current secondary.
- **Cause:** The first attempt had taken the server out of the placement, and the next searched only there.
- **Fix:** The search includes the removed peers and the primary itself. If it finds nothing although the replica set has a member on none of these, the eviction waits for a complete set.
- **Test:** `TestRepeatedEvictionWaitsForReplacement` in the example.
- **Cost:** None.
