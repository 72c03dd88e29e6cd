# Lookups and replica notification

## Problem

A lookup must be confirmed by the holder (R9), and every secondary must learn its primary every 3 s. In the fleet a
server's 500 secondaries have about 370 different holders, so asking each of them is about 900,000 datagrams a
second, most with one entry and each waking a process.

## Options

1. **Ask each holder.** This is the `baseline` commit.
2. **Piggyback confirmations on renewals.** No extra datagram, but the holder's statement precedes the follower's
   request unless the nonce comes from the previous renewal's reply. Answers would be up to 6 s old. Not built.
3. **Relay with one generation per holder,** as first sketched. Any ended term invalidates all of that holder's
   confirmations. At 200 ended terms a second and 370 followers each, that is 74,000 direct questions a second.
   Rejected by this estimate.
4. **Relay with retractions** (commit `d4b855d`). The vouch lists the ended terms by a 32-bit hash, so only their own
   followers ask again. The relay belongs to the holder's pod and sends the same bitmap to every subscriber. Chosen.

Option 4 cut the datagrams of `steady.yaml` from 56,539 to 11,729 a second; see [renewal.md](renewal.md).

## What went wrong

- **The fallback fed itself.** With 4,000 server processes on one machine, adding 2 million standbys made holders miss
  the relay's fixed 250 ms window. Every follower then asked directly, retransmitted after 20 ms, and made more
  holders miss it. The machine reached a load average of 8,000 and did not recover. Three changes followed: a
  follower has a window of confirmations in flight, lookups are retransmitted by measured latency instead of minimum
  round trip, and the relay waits while vouches keep arriving, for up to a third of the interval.
- Making every follower wait that long for a report stretched notifications to 4.2 s when a relay failed. The wait
  now grows only with the latency that the follower has seen.
- A lookup round never ended while calls overlapped and the dead holder stayed silent, and a new holder that had
  denied just before its grant was never asked again. On 22 machines 9% of takeovers were never seen by their VM.
  Denials are now forgotten at each retry.
- A new watch could share a confirmation that had been asked for before the call. A scripted trace found it.
- 3,960 clients on 8 saturated cores stayed in direct confirmation for good: at a second per hop every lookup timed out, so
  no term was ever announced. The window of confirmations now halves on answers slower than 550 ms, and the same run keeps
  its latency near 100 ms. Timeouts cannot be the signal, because dead holders cause them too.
- In a retry storm a CPU-bound VM client sent up to 2,048 requests for every 64 replies that it read, and answered 60% to 100%
  "unknown". It now reads waiting replies first (which alone gave 1.6%), starts rounds only while fewer than 256 datagrams are
  unanswered, and serves the newest call first once a backlog has formed.
