# Bug 701: two of three first copies confirmed each other

- **Found by:** an independent tester (a model).
- **How it showed:** Three directories came from `create`. The primary wrote alone, and everything restarted. The other two served old data, and overwrote the third.
- **Cause:** `create` knows no peers, so `Copy.Initialize` stored one anonymous member.
- **Fix:** While a set has anonymous first copies, it stores the highest number of peers that the copy has had. G4 needs that many answers with a generation, or an answer from every known server. That also covers directories that exist already. An empty third copy may answer, because two first copies with an empty third are valid. So if the primary of three is wiped before any other copy has stored a generation from it, the others begin with the initial data instead of waiting for `Promote`.
- **Test:** `TestTwoOfThreeFirstCopiesWaitForThird` and `TestTwoFirstCopiesFillEmptyThird` in `replica`.
- **Cost:** The first term of such a volume needs all peers. The state has one more number.
