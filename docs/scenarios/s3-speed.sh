#!/usr/bin/env bash
# Times lanternpost-s3, Garage and SeaweedFS in turn, each with seven copies and fsync, on loopback.
#
#     sudo unshare --net docs/scenarios/s3-speed.sh [lanternpost] [garage] [seaweedfs]
#
# It needs Go, jq, and garage and weed in the PATH; conda-forge has both.
set -euo pipefail
cd "$(dirname "$0")/../.."
ip link set lo up
work=$(mktemp -d)
stop() {
	kill $(jobs -p) 2>/dev/null || true
	for _ in $(seq 60); do [ -z "$(jobs -pr)" ] || sleep 1; done
	jobs -r | sed 's/^/did not stop: /'
	kill -KILL $(jobs -pr) 2>/dev/null || true
	wait || true
}
trap 'stop; rm -rf "$work"' EXIT
go build -o "$work" ./cmd/lanternpost
go build -C cmd/lanternpost-s3 -o "$work" .
go test -C cmd/lanternpost-s3 -c -o "$work/speed" .
export AWS_EC2_METADATA_DISABLED=true AWS_ACCESS_KEY_ID=GK$(printf %024d 1) AWS_SECRET_ACCESS_KEY=$(printf %064d 2)

await() { for _ in $(seq 120); do timeout 10 "$@" >/dev/null 2>&1 && return || sleep 0.5; done; timeout -v 10 "$@"; }

start_lanternpost() {
	"$work/lanternpost" up --dir net --peers 7 &
	await test -f net/network.json
	jq -n '{access_key: env.AWS_ACCESS_KEY_ID, secret_key: env.AWS_SECRET_ACCESS_KEY}' >net/home/s3.json
	"$work/lanternpost-s3" --home net/home --listen 127.0.0.1:3901 &
}

start_garage() {
	for i in {1..7}; do
		cat >$i.toml <<-END
			metadata_dir = "meta$i"
			data_dir = "data$i"
			replication_factor = 7
			metadata_fsync = true
			data_fsync = true
			rpc_bind_addr = "127.0.0.1:391$i"
			rpc_public_addr = "127.0.0.1:391$i"
			rpc_secret = "$AWS_SECRET_ACCESS_KEY"
			s3_api = { s3_region = "us-east-1", api_bind_addr = "127.0.0.1:390$i" }
		END
		RUST_LOG=warn garage -c $i.toml server &
		await garage -c $i.toml status
		id=$(garage -c $i.toml node id -q)
		[ $i = 1 ] || garage -c 1.toml node connect "$id"
		await garage -c 1.toml layout assign -z z$i -c 100G "${id%@*}"
	done
	garage -c 1.toml layout apply --version 1
	await garage -c 1.toml key import --yes "$AWS_ACCESS_KEY_ID" "$AWS_SECRET_ACCESS_KEY"
	garage -c 1.toml key allow --create-bucket "$AWS_ACCESS_KEY_ID"
}

start_seaweedfs() {
	weed master -ip 127.0.0.1 -mdir master -peers none -defaultReplication 006 -volumeSizeLimitMB 1000 &
	await curl -sf 127.0.0.1:9333/dir/status
	for i in {1..7}; do
		mkdir $i
		weed volume -ip 127.0.0.1 -port 808$i -dir $i -max 20 -mserver 127.0.0.1:9333 &
	done
	weed filer -ip 127.0.0.1 -master 127.0.0.1:9333 -defaultReplicaPlacement 006 -s3 -s3.port 3901 &
	await curl -s 127.0.0.1:3901
	await curl -sf 127.0.0.1:9333/dir/assign
	timeout -v 60 weed shell -master 127.0.0.1:9333 <<<'fs.configure -locationPrefix /buckets/ -fsync -replication 006 -apply'
}

[ $# -gt 0 ] || set -- lanternpost garage seaweedfs
for system; do
	mkdir "$work/data" && cd "$work/data"
	"start_$system" >log 2>&1
	await curl -s 127.0.0.1:3901
	"$work/speed" -test.run TestSpeed -test.timeout 10m -endpoint http://127.0.0.1:3901 2>&1 | grep -v 'supported checksum\|^PASS' | sed "s/^/$system: /"
	stop
	cd .. && rm -rf data
done
