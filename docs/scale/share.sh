#!/usr/bin/env bash
# Plays one machine's share of a large run, and notes how busy the machine is meanwhile.
#
#     share.sh LANTERNLAB SCENARIO INDEX HOST,HOST,... START DATA_DIR RESULTS_DIR [FLAG...]
#
# The first four hosts run the stewards alone. RESULTS_DIR gets the share's history and figures, load.txt, the end of its log,
# and at last the file exit-code. Then gather all those folders, and give them to lanternlab merge.
set -u
lab=$1 scenario=$2 index=$3 hosts=$4 start=$5 data=$6 results=$7
shift 7
machines=$(tr , '\n' <<<"$hosts" | wc -l)
mkdir -p "$data" "$results"
rm -f "$results/exit-code"

# Each line has the time, the processors' busy and idle ticks, the UDP packets received, dropped and sent, and the free KiB of memory.
while sleep 10; do
	awk -v now="$(date +%s)" '
		$1 == "cpu" { cpu = $2 + $3 + $4 + $7 + $8 + $9 " " $5 + $6 }
		$1 == "Udp:" { udp = $2 " " $4 " " $5 }
		$1 == "MemAvailable:" { print now, cpu, udp, $2 }' /proc/stat /proc/net/snmp /proc/meminfo
done >"$results/load.txt" &
trap "kill $!" EXIT

# The stewards enrol about 600 peers a second, and one that falls behind may never catch up.
[ "$index" -lt 4 ] || sleep "$((index * 35))e-2"

"$lab" run "$scenario" --share "$index/$machines" --hosts "$hosts" --start "$start" --stewards-apart --history-mib 20 \
	--dir "$data/nodes" --out "$results" "$@" >"$data/lab.log" 2>&1
code=$?
tail -c 20000 "$data/lab.log" >"$results/lab.log"
echo $code >"$results/exit-code"
exit $code
