#!/usr/bin/env bash
# Founds and fills a small network with a released program, and packs it with that program's own answers.
# released_test.go opens every archive in this folder. An archive is made once, at its release, and never again.
#
#	./make.sh PATH/TO/lanternpost RELEASE.tar.xz
set -euo pipefail
program=$(realpath "$1") archive=$(realpath "$2")
work=$(mktemp -d)
cd "$work"
mkdir files proofs unstamped answers
export HOME=$work
unset LANTERNPOST_HOME

"$program" up --dir network --peers 10 --listen 127.0.0.1:0 >/dev/null &
up=$!
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
until [ -f network/network.json ]; do kill -0 $up; sleep 0.2; done

as() { "$program" "${@:2}" --home "$1" --genesis network/genesis.json; }
owner=network/home
collection=$(as $owner key)

# write HOME NAME SIZE [FLAGS] saves random bytes, and keeps them under the name and the revision.
write() {
	head -c "$3" /dev/urandom >bytes
	revision=$(as "$1" put "$2" bytes --proof proof --json "${@:4}" | jq -r .revision)
	mv bytes "files/$2@$revision"
	mv proof "unstamped/$2@$revision"
}

write $owner letter 300
write $owner letter 40000
write $owner empty 0
write $owner withdrawn 100
as $owner delete withdrawn

for writer in colleague dismissed; do
	as $writer accept "$(as $owner grant "$(as $writer key)")"
	write $writer minutes 200 --collection "$collection"
done
as $owner revoke "$(as dismissed key)"

as neighbour register "$(as $owner invite collection --quota 1MB)"
as neighbour put notes - <<<"a neighbour's notes"

mkdir -p "album/plates and maps"
echo 'A list of the plates.' >album/index.txt
head -c 20000 /dev/urandom >"album/plates and maps/one.bin"
first=$(as $owner add album album --json | jq -r .revision)
cp -a album album-first
echo 'Bücher' >album/später.txt
as $owner add album album

# A peer that restarts begins new terms, so that the histories span several.
mapfile -t argv < <(jq -r '.nodes[-1].argv[]' network/network.json)
peer=$(jq '.nodes[-1].pid' network/network.json)
kill "$peer"
while kill -0 "$peer" 2>/dev/null; do sleep 0.2; done
"${argv[@]}" 2>/dev/null &
sleep 10
write $owner letter 500

# Two peers die for long enough to lose their seats to stand-ins, so that the ledger's blocks have more than a quiet network's.
kill -9 $(jq '.nodes[-3:-1][].pid' network/network.json)
sleep 75
write $owner letter 700
for node in -3 -2; do
	mapfile -t argv < <(jq -r ".nodes[$node].argv[]" network/network.json)
	"${argv[@]}" 2>/dev/null &
done
sleep 20

write $owner diary 100
write $owner diary 100
write $owner diary 100
rm $(ls -v files/diary@* | head -2)
as $owner prune diary --keep-from "$revision"

# The wait lets the proofs get their stamps, and the stewards make a checkpoint.
until ls network/steward-1/consensus/checkpoints/*-* >/dev/null 2>&1; do
	as $owner put filler /dev/null >/dev/null
	sleep 2
done
sleep 15
for file in files/*; do
	kept=${file#files/}
	as $owner get "${kept%@*}" --revision "${kept#*@}" -o /dev/null --proof "proofs/$kept"
done
as $owner receipt album --revision "$first" -o proofs/album-first
as $owner receipt album -o proofs/album
for name in letter empty withdrawn minutes diary album; do
	as $owner log $name --json >answers/log-$name
done
for proof in proofs/*; do
	as $owner verify "$proof" --json >"answers/verify-${proof#proofs/}"
done

# The stewards and four of the peers lose their power, and the other peers are stopped in good order.
kill -9 $(jq '.nodes[:8][].pid' network/network.json)
jq '[.nodes[].argv[1:]]' network/network.json | sed "s|$work/||g" >commands.json
kill $(jobs -p)
wait
rm -r network/logs network/network.json
tar --sort=name --owner=0 --group=0 --numeric-owner -cf - * | xz -9e >"$archive"
