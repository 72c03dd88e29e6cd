# Monitoring and service management

Problem: operators need metrics, health checks and a watchdog, and none of them may cost a healthy lease (P7). These choices
were made by reasoning and tests; the alternatives were not benchmarked.

## Metrics are snapshots

The engines keep plain integer counters. A scrape runs one task on the event loop and converts the copy. The alternative,
Prometheus counters inside the engines, would put atomic operations on the lease path and the Prometheus client into every
program that imports the library. The cost of snapshots is that there are no latency histograms.

The alert that matters most is "a cell has no majority", and no single acceptor knows that. Having each acceptor survey the
others on every scrape is quadratic. Instead each exports one series per member set that includes it, and the rule sums them.
The limit: a cell with no scraped member has no series.

## The watchdog

A watchdog restart erases an acceptor's votes or ends an agent's leases, so a false alarm is expensive. The check is a round
trip through the event loop in the renewal class. The client's `Stats` first used the lookup class, which a lookup storm can
starve by design; the watchdog could then have killed a healthy holder.

`READY=1` does not wait for `/readyz`. A new acceptor is not ready until the operator pushes the first map, which the runbook
does after `systemctl start` has returned on every host.

Wrong guess: the units first had `RestartPreventExitStatus=2`, so that a bad configuration would not restart in a loop. The Go
runtime also exits with 2 after a panic and after the watchdog's SIGABRT, so exactly those failures would have been final.

The system call filter `~@privileged` includes `chown`, which the agent needs for `--socket-group`. A test now checks a trace of
each daemon against its unit. The units have not been run under a live systemd.

## Logs

A record goes through a token bucket per message into a bounded queue; one goroutine writes. With one bucket for all messages,
40,000 "lease expired" records would hide the single record that names the cause.
