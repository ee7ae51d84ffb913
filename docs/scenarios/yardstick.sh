#!/usr/bin/env bash
# Runs the scenarios by which performance is judged, and prints a line of figures for each.
#
#     sudo docs/scenarios/yardstick.sh SEED [routeless] [returning] [cold] [everyday] [stress]
#
# routeless, returning and cold are the three networks with such readers; everyday is town on an ordinary day; stress is the six scenarios below.
# The default is all of them. Runs go one at a time, each in a network namespace of its own.
# It needs Linux, root, Go, jq and an idle machine with 32 cores. Each of the three networks takes up to five minutes.
# A run whose delay line was late is void, and has no figures.
# Each run's output is left in $OUT, or else in a new temporary folder.
set -euo pipefail
cd "$(dirname "$0")/../.."
seed=${1:?usage: yardstick.sh SEED [routeless] [returning] [cold] [everyday] [stress]}
shift
[ $# -gt 0 ] || set -- routeless returning cold everyday stress
out=${OUT:-$(mktemp -d)}
mkdir -p "$out"
export seed out
go build -o "$out/lanternlab" ./cmd/lanternlab

# play NAME ARGUMENTS… makes one run.
play() {
	local name=$1 began=$SECONDS within=(unshare --net)
	shift
	# Without a wan of its own a run needs loopback, and a siege needs addresses there that count as public.
	"$out/lanternlab" scenario "$1" | grep -qE '^wan|network\.wan' ||
		within+=(sh -c 'ip link set lo up && ip route add local 198.18.0.0/15 dev lo && exec "$@"' sh)
	"${within[@]}" "$out/lanternlab" run "$@" --seed "$seed" --json --out "$out/$name" >"$out/$name.json" 2>"$out/$name.log" || true # it is judged below
	echo $((SECONDS - began)) >"$out/$name.took"
}
export -f play

burst_trace() {
	awk 'BEGIN {
		print "at_us,client,op,key,size"
		for (i = 0; i < 150; i++) print 0 "," i % 64 ",load,large-" i ",1048576"
		for (s = 1; s <= 21; s += 10) for (i = 0; i < 600; i++) print s * 1000000 "," i % 64 ",get,large-" i % 150 ",0"
		for (s = 6; s <= 16; s += 10) for (i = 0; i < 50; i++) print s * 1000000 "," i ",put,large-" (3 * i + s) % 150 ",1048576"
	}'
}

names=()
for group; do
	case $group in
	routeless | returning | cold)
		names+=({town,home,world}-"$group")
		for network in town home world; do play "$network-$group" "$network" --cores 32 --readers "$group"; done
		;;
	everyday)
		names+=(everyday)
		play everyday docs/scenarios/everyday.toml --cores 32
		;;
	stress)
		names+=(burst stall many siege busy-cohort crowd)
		burst_trace >"$out/burst.csv"
		{
			echo 'play burst docs/scenarios/burst.toml --trace "$out/burst.csv"'
			for name in stall many siege busy-cohort; do echo "play $name docs/scenarios/$name.toml"; done
			echo "play crowd crowd"
		} | while read -r run; do .ci/side-by-side 5 <<<"$run"; done # these are sized for five cores
		;;
	*) echo "unknown group $group" >&2 && exit 2 ;;
	esac
done

echo "seed $seed, in $out. Calls are p50/p99 in ms, then !misses/count. A quantile among the misses is 'miss'."
status=0
for name in "${names[@]}"; do
	if [ ! -s "$out/$name.json" ]; then
		echo "$name FAILED: $(tail -n 1 "$out/$name.log" | cut -c 1-160)" && status=1
		continue
	fi
	jq -r --arg name "$name" --arg took "$(cat "$out/$name.took")" '
		def tenths: . * 10 | round / 10;
		def ms: if . >= 1e9 then "miss" elif . < 10 then tenths else round end;
		def calls: "\(.p50_ms | ms)/\(.p99_ms | ms)" + if .misses > 0 then "!\(.misses)/\(.count)" else "" end;
		if .void then [$name, "VOID: \(.void)"] else
		[$name, "reads \(.reads | calls)", "p99.9 \(.reads.p999_ms | ms)", "writes \(.writes | calls)"]
		+ if .wan_lateness and .repair.seconds > 0 and .writes.count > 0 then [
			"small \(.small_reads | calls)", "large \(.large_reads | calls)", "calm \(.calm_reads.p99_ms | ms)",
			"damaged \(.damaged_reads.p99_ms | ms)", "worst \(.worst_window.p99_ms | ms)", "repair \(.repair.seconds | round)s", "left \(.repair.left)",
			"line \(.wan_lateness | calls)"
		] else ["by10s \([.windows[].p99_ms | ms | tostring] | join(","))"] end
		+ ["unconfirmed \(100 * .unconfirmed_share | tenths)%"]
		+ if .three_dead.reads.count > 0 then ["(\(100 * .other_cohorts.unconfirmed_share | tenths)% and \(.other_cohorts.writes.misses) missed writes outside cohorts with three dead)"] else [] end
		+ ["cpu \(.cpu_ms_per_op | tenths)ms", "pss \(.peer_pss_max_mib | round)", "took \($took)s"]
		end
		+ if .violations > 0 or .failures != [] then ["FAILED: \(.violations) violations \([.check.promises[] | select(.violated > 0) | .promise]); \(.failures[0] // "" | .[:80])"] else [] end
		| join(" ")' "$out/$name.json"
	jq -e '.violations == 0 and .failures == []' "$out/$name.json" >/dev/null || status=1
done
exit $status
