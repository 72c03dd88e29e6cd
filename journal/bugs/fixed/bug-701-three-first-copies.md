# Bug 701: two of three first copies confirmed each other

- **Found by:** an independent tester (a model).
- **How it showed:** Three directories came from `create`. The primary wrote alone, and everything restarted. The other two served old data, and overwrote the third.
- **Cause:** `create` knows no peers, so `Copy.Initialize` stored one anonymous member.
- **Fix:** While a set has anonymous first copies, G4 needs an answer from every peer, which also covers directories that exist already. An empty peer may answer, because two first copies with an empty third are valid. A candidate that finds more first copies than it has stored raises that number, and each of them stores it before it answers again. A first design stored only the number of peers, and so let a wiped primary answer.
- **Test:** `TestTwoOfThreeFirstCopiesWaitForThird` and `TestFirstTermWaitsForEveryPeer` in `replica`.
- **Cost:** The first term of such a volume needs all peers. With three first copies it takes a second attempt. A request has one more field.
