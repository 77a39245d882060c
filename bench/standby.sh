#!/usr/bin/env bash
# Measures a standby beside the ledger workload: its lag, its CPU time against the primary's, and a promotion while one of its nodes is killed.
#
#   WAYBILL=./waybill bench/standby.sh DIR [flags of 'waybill workload ledger']
#
# PRIMARY_CPUS and STANDBY_CPUS pin the clusters. They use the ports from PORT on. Needs curl and jq.
set -euo pipefail
waybill=${WAYBILL:-waybill} port=${PORT:-29500} dir=${1:?name a directory for the clusters}
shift
started=()
trap 'kill "${started[@]}" 2>/dev/null; wait' EXIT

start() { # name, port, cores
	"$waybill" dev --dir "$dir/$1" --port "$2" ${3:+--node-cpus "$3"} >"$dir/$1.log" 2>&1 &
	started+=($!)
	until [ -f "$dir/$1/cluster.json" ]; do sleep 0.2; done
}
ask() { jq -r "$2" "$dir/$1/cluster.json"; }
on() { "$waybill" --endpoints "$(ask "$1" '.endpoints | join(",")')" "${@:2}"; }
cpu() { ask "$1" '.nodes[].http' | while read -r node; do curl -s "http://${node#http://}/metrics"; done | awk '/^waybill_cpu_seconds_total/ { sum += $2 } END { print sum }'; }

mkdir -p "$dir"
start primary "$port" "${PRIMARY_CPUS:-}"
start standby "$((port + 100))" "${STANDBY_CPUS:-}"
url=$(ask primary .backup_url)
on primary backup create "$url"
on standby standby start "$url"
on primary backup schedule set "$url" --every 5s

on primary workload ledger "$@" >"$dir/workload.out" 2>"$dir/workload.log" &
workload=$!
until grep -q sending "$dir/workload.log" || ! kill -0 $workload; do sleep 0.2; done
primary=$(cpu primary) standby=$(cpu standby)
while kill -0 $workload 2>/dev/null; do
	on standby standby status --json | jq .lag_s
	sleep 0.5
done | sort -n >"$dir/lags"
wait $workload
cat "$dir/workload.out"
awk '{ lag[NR] = $1 } END { print "lag in s: median", lag[int((NR + 1) / 2)], "most", lag[NR] }' "$dir/lags"
jq -rn "\"CPU in s: primary \($(cpu primary) - $primary | round), standby \($(cpu standby) - $standby | round)\""

on primary backup schedule remove "$url"
on primary backup create "$url"
owner=$(on standby job list --json | jq 'select(.kind == "standby") | .node')
began=$(date +%s.%N)
on standby standby promote &
promotion=$!
kill -9 "$(ask standby ".nodes[] | select(.id == $owner) | .pid")"
wait $promotion
jq -rn "\"promotion in s, with its job's node killed: \($(date +%s.%N) - $began)\""
sum=$(on standby fingerprint)
[ "$sum" = "$(on primary fingerprint)" ] && echo "both have $sum"
