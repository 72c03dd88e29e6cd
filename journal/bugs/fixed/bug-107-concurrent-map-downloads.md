# Bug 107: concurrent downloads of the map timed each other out

- **Found by:** an independent tester (a model).
- **How it showed:** With a 231 kB map on 1 Mbit/s, leases were lost and stayed lost. One run with the second engine did not show it, but the cause was still there.
- **Cause:** A further download began every 100 ms, and each had a fixed timeout.
- **Fix:** Established connections take turns. A silent one loses its turn after 100 ms and two round trips, and a download after 2.5 s, doubled for each concurrent one. A new map cancels the other fetches. A fetch ends after 5 s without data, and a download after 30 s.
- **Tests:** `TestFetchDownloadsOneMapAtATime`, `TestFetchTimesOutOnlyWithoutData`.
- **Cost:** An acceptor that sends slowly delays the next download by 2.5 s.
