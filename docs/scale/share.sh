#!/usr/bin/env bash
# Plays one machine's share of a large run, and watches where its time goes.
#
#     share.sh LANTERNLAB SCENARIO INDEX HOST,HOST,... START DATA_DIR RESULTS_DIR [FLAG...]
#
# The first four hosts run the stewards alone. RESULTS_DIR gets the share's history, figures, watch and profiles, the end of its log,
# and at last the file exit-code. Then gather all those folders, and give them to lanternlab merge and lanternlab time.
set -u
lab=$1 scenario=$2 index=$3 hosts=$4 start=$5 data=$6 results=$7
shift 7
machines=$(tr , '\n' <<<"$hosts" | wc -l)
mkdir -p "$data" "$results"
rm -f "$results/exit-code"

"$lab" run "$scenario" --share "$index/$machines" --hosts "$hosts" --start "$start" --stewards-apart --history-mib 20 --watch \
	--dir "$data/nodes" --out "$results" "$@" >"$data/lab.log" 2>&1
code=$?
tail -c 20000 "$data/lab.log" >"$results/lab.log"
echo $code >"$results/exit-code"
exit $code
