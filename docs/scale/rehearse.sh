#!/usr/bin/env bash
# Rehearses a run of share.sh on one machine. Each share has a network namespace, with no delay between them. As root:
#
#     unshare --net --mount rehearse.sh LANTERNLAB SCENARIO MACHINES DIR [FLAG...]
set -euo pipefail
lab=$1 scenario=$2 machines=$3 dir=$4
shift 4
[ "$(ip -o link show up | wc -l)" = 0 ] || { echo "run this under unshare --net --mount" >&2; exit 2; }
mkdir -p /run/netns
mount -t tmpfs tmpfs /run/netns
ip link add switch type bridge
ip link set switch up
hosts=$(seq -f 10.9.%g.1 -s , 0 $((machines - 1))) start=$(date +%s)
for i in $(seq 0 $((machines - 1))); do
	ip netns add "m$i"
	ip link add "port$i" master switch up type veth peer name eth0 netns "m$i"
	ip -n "m$i" address add "10.9.$i.1/16" dev eth0
	ip -n "m$i" link set eth0 up
	ip -n "m$i" link set lo up
done
for i in $(seq 0 $((machines - 1))); do
	ip netns exec "m$i" "$(dirname "$0")/share.sh" "$lab" "$scenario" "$i" "$hosts" "$start" "$dir/data/$i" "$dir/results/$i" "$@" &
done
wait
"$lab" time "$dir/results"
"$lab" merge "$dir/results"
