#!/bin/bash
# Regenerates docs/rack-failover.svg from two simulated runs, which take a few minutes. Run it in the root after "make build".
set -euo pipefail

directory=out/rack-failover
mkdir -p $directory
# The scenario is written for real machines, so the simulator needs round trips of its own.
sed 's/rtt_ms: .*/rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}/' scenarios/machines/fast-rack-power-loss.yaml >$directory/fast.yaml
grep -v failover_timeout_s $directory/fast.yaml >$directory/plain.yaml

bin/volease-bench run $directory/plain.yaml --mode sim --out $directory/plain >$directory/plain.log &
bin/volease-bench run $directory/fast.yaml --mode sim --out $directory/fast >$directory/fast.log
wait $!
bin/volease-bench chart "Plain leases=$directory/plain" "Fast failover=$directory/fast" --start 8s >docs/rack-failover.svg
grep ^freeze $directory/*.log
