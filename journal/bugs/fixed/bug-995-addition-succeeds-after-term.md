# Bug 995: add-copy succeeded without the placement

- **Found by:** an independent tester (a model), in the fix of [991](bug-991-removal-undoes-added-copy.md).
- **How it showed:** `remove-copy` still undid an `add-copy` if the term ended while that waited (3 of 3 runs), or if the returning secondary ran `d0ca6e42` (4 of 6). A waiting `add-copy` could also add a copy again that a concurrent `remove-copy` had removed.
- **Cause:** The primary took its list of peers, which is empty after the term, for proof that none lacked the placement. `d0ca6e42` ignores a placement in the start of a resynchronization. Each attempt of `add-copy` started anew.
- **Fix:** The primary decides by the results of its own `start-copy` calls, which every release understands, and repeats that call before a resynchronization. Writes carry no placement. `add-copy` fails if a later placement than its own lacks the server.
- **Test:** `TestAdditionFailsAfterEndOfTerm` and `TestAdditionWaitsForCurrentCopyWithoutPlacement` in the example, and `TestDistantCopyGetsPlacementBeforeResynchronization` in `store`. The old secondary was checked only by hand (0 of 6).
- **Cost:** One call before a resynchronization, unless the peer has confirmed the placement.
