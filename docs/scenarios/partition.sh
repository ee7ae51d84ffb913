#!/bin/bash
# Drops real packets for 35 s between two groups of six network namespaces, and crashes two of
# those meanwhile. The stewards are in the first four, so they are split two and two. It needs root:
#
#     unshare --net --mount --pid --fork --mount-proc docs/scenarios/partition.sh ./lanternlab DIR
set -u
[ $$ = 1 ] || { echo "run this under unshare, as its comment shows" >&2; exit 2; }
lab=$1 dir=$2 scenario=${0%.sh}.toml
near="0 1" far="2 3 4 5" crashing="4 5"
hosts=$(seq -s, -f 10.9.0.1%g 0 5) start=$(date +%s)

mkdir -p "$dir" /run/netns
mount -t tmpfs none /run/netns
ip link set lo up
ip link add hub type bridge
ip addr add 10.9.0.100/24 dev hub
ip link set hub up

boot() {
	ip netns exec h$1 "$lab" host "$scenario" --share $1/6 --hosts $hosts --start $start --cores 1 --dir "$dir/$1" >>"$dir/$1.log" 2>&1 &
}
# Packets for a false hardware address vanish, and their sender is told nothing.
drop() { ip -n h$1 neigh replace 10.9.0.1$2 lladdr 02:00:00:00:00:99 dev eth0 nud permanent; }
heal() { ip -n h$1 neigh del 10.9.0.1$2 dev eth0; }
across() { for a in $near; do for b in $far; do $1 $a $b; $1 $b $a; done; done; }

for i in $near $far; do
	ip netns add h$i
	ip link add port$i master hub up type veth peer name eth0 netns h$i
	ip -n h$i addr add 10.9.0.1$i/24 dev eth0
	ip -n h$i link set eth0 up
	ip -n h$i link set lo up
	boot $i
done
"$lab" run "$scenario" --outside $hosts --start $start --cores 1 --out "$dir/out" 2>"$dir/run.log" &
run=$!
until grep -qs "the load starts" "$dir/run.log"; do
	sleep 0.2
	kill -0 $run || exit 1
done

sleep 4
across drop
sleep 12
for i in $crashing; do kill -9 $(ip netns pids h$i); done
sleep 3
for i in $crashing; do boot $i; done
sleep 20
across heal
wait $run
