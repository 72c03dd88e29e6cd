# Watches learn of a new holder by a push from the cell

## The problem

With fast failover a dead rack's volumes have new holders after about 550 ms, but in the prototype watches named them only after 3.1 s. There were three causes.

1. Only the old holder notified its watchers. If it was dead, they waited for a relay's report to show it absent: up to one renewal interval, or 4.75 s if the relay had died too.
2. A new watch waited at the cell only after its question to the named holder had timed out. A client sends 100 unanswered datagrams a second, so the
   questions to 80 dead holders took 800 ms to leave, and those to their successors queued behind them.
3. Acceptors postponed their pushes until a burst of acceptances had ended, for up to 1 s. A draining holder postponed its notifications for 700 ms.

## Options

Only the last was built. The figures of the others are estimates, for 60,000 lookup clients.

| Option | Verdict |
| --- | --- |
| Relays broadcast a monitor's report, and watchers then wait at the cell | One server's failure costs 64,000 datagrams, and so does each false report. The relay may be in the dead rack. Drains would still need notifications. |
| The holder deposits its watchers with its record | A holder that fails just after a confirmation has not deposited it. A holder that cannot reach the cell never can. |
| Acceptors give the watchers to the new holder, which notifies them | It needs the fewest datagrams, 3 per pair in place of 6. But a client takes a holder's address and ticket only from an acceptor, and the lease layer's replies would grow tenfold. |
| Watchers wait at the cell, and renew that at each member every 10 s to detect restarts | 168,000 datagrams a second, more than the whole fleet sends. |
| Watchers wait at two members, renew every 10 minutes, and learn of restarts from the relay's log | Chosen. The renewals are at most 5,600 datagrams a second. The log already has positions, mirrors and the detection of gaps. |

A push is only a hint. An answer needs a question, because the holder's time left must count from an instant on the watcher's clock.

Two members in different racks survive any rack's failure and the loss of one datagram. A third would add half again to the pushes.

## What each change gains

MEASUREMENTS
