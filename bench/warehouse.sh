#!/usr/bin/env bash
# Times Parquet, in and out, against CSV and a full backup, on three local nodes: bench/warehouse.sh [ROWS [PORT]]
# Needs waybill and duckdb on the PATH, GNU time, and Linux.
set -euo pipefail
rows=${1:-20000000} port=${2:-7400}
work=$(mktemp -d)
cd "$work"
export AWS_EC2_METADATA_DISABLED=true WAYBILL_ENDPOINTS=127.0.0.1:$port

duckdb -c "CREATE VIEW shipments AS SELECT i AS id, 'customer-' || hash(i) % 5000 AS customer, (hash(i + 1) % 30000)::INT AS kilos,
    ((hash(i + 2) % 1000000) / 100)::DECIMAL(12,2) AS price, make_timestamptz(1800000000000000 + i * 1000) AS seen,
    'port-' || hash(i + 3) % 300 AS port, md5(i::VARCHAR) AS note FROM range($rows) r(i);
  COPY shipments TO 'rows.parquet'; COPY shipments TO 'rows.csv'"

waybill dev --nodes 3 --dir cluster --port "$port" --node-cache 256MiB >dev.log 2>&1 &
dev=$!
trap 'kill $dev; wait; rm -rf "$work"' EXIT
until [[ -f cluster/cluster.json ]]; do sleep 0.2; done
server=$(grep -o 'endpoint=[^"]*' cluster/cluster.json)
mapfile -t nodes < <(duckdb -list -noheader -c "SELECT unnest(nodes).pid FROM 'cluster/cluster.json'")

# Prints a command's time and peak memory, and the highest of the nodes' meanwhile.
timed() {
  local name=$1 pid
  shift
  for pid in "${nodes[@]}"; do echo 5 >"/proc/$pid/clear_refs"; done
  /usr/bin/time -o time.txt -f '%e %M' waybill "$@" --json >result.json 2>log || { cat log; exit 1; }
  for pid in "${nodes[@]}"; do awk '/VmHWM/ { print $2 }' "/proc/$pid/status"; done | sort -n | tail -n 1 | cat time.txt - | xargs |
    awk -v name="$name" '{ printf "%s: %s s, command %d MiB, node %d MiB\n", name, $1, $2 / 1024, $3 / 1024 }'
}

agrees() { grep -q "$fingerprint" result.json; }

timed 'dry run, CSV' import run rows.csv --key 'shipment/{id:010d}' --dry-run
timed 'dry run, Parquet' import run rows.parquet --key 'shipment/{id:010d}' --dry-run
timed 'import, Parquet' import run rows.parquet --key 'shipment/{id:010d}'
sleep 10
fingerprint=$(waybill fingerprint --json | grep -oE '[0-9a-f]{32}')
sleep 5 # Nodes pace bulk work for a while after they have served a client.
timed 'full backup' backup create "s3://bench/backup?$server"
timed 'export' export "s3://bench/export?$server"
agrees
timed 'export, 4 fields' export "s3://bench/fields?$server" --fields 'kilos:int,price:decimal(12,2),seen:timestamp,port:string'
agrees
timed 'export to a directory' export local
agrees
timed 'backup export' backup export "s3://bench/backup?$server" "s3://bench/offline?$server"
agrees
du -sm cluster/*/bench/{backup,export} | xargs
