#!/bin/bash
# pair.sh 'OPTIONS;OPTIONS'...: the nth call runs the nth argument's two configurations side by side.
index=$(cat ../run-index 2>/dev/null || echo 1); echo $((index + 1)) >../run-index
IFS=';' read -ra configurations <<<"${!index}"
for slot in "${!configurations[@]}"; do
	unshare -n bash -c "ip link set lo up; python3 bench/starve/starve.py ./volease-bench $((slot * 16)) 16 ${configurations[slot]}" >../result-$slot 2>&1 &
done
wait
cat ../result-*; rm ../result-*
