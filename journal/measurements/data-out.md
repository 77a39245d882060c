# Parquet and sinks

Three nodes, the blob server and the command shared 32 quiet cores of an AMD EPYC. Each figure is from three runs.

## Parquet

`bench/warehouse.sh 10000000`: ten million rows of about 190 bytes, with no traffic beside them. Every export had the cluster's fingerprint.

| | Seconds | The command's peak, MiB | The highest node's, MiB |
|---|---|---|---|
| Full backup, 826 MiB | 1.13, 1.14, 1.15 | 67 | 815 to 896 |
| `export` to a URL, 377 MiB | 1.32, 1.39, 1.44 | 67 | 1,235 to 1,694 |
| The same with four fields | 3.08, 3.16, 3.28 | 67 | 1,499 to 1,610 |
| `export` to a directory | 3.28, 3.46, 3.87 | 820 to 837 | |
| `backup export` | 2.86, 2.88, 3.17 | 871 to 910 | |
| `import run --dry-run`, CSV | 4.71, 4.86, 7.24 | 172 to 179 | |
| The same, Parquet | 5.10, 5.42, 6.97 | 409 to 423 | |
| `import run`, Parquet | 6.58, 6.60, 7.53 | 395 to 406 | |

The target was twice a full backup's time. An export takes 1.2 times that. With four fields it took 2.8 times, before [their cost was halved](../decisions/parquet.md#fields).

A program or a node has one writer for each core, eight at most, and a node no more than fit an eighth of its heap's limit. Each holds one file of up to 64 MiB of rows.
So memory goes by the writers, at about 100 MiB each, and not by the data: on two cores, `backup export` of three million rows took 170 MiB. Nothing larger than the above was run.

## Sinks

`bench/sinks -rate 200000 -duration 12s`: transactions of 50 versions of about 150 bytes, skewed over 64 ranges. One sink sent them to `kfake`, or to a webhook that answers once it has the body,
both on loopback and without TLS. The lag is from the commit to the consumer. Each run delivered exactly the feed.

| | Versions a second | Lag, median | p99 | Worst | The sink's CPU |
|---|---|---|---|---|---|
| Kafka | 199,900 | 0.38 s | 0.68 to 0.69 s | 0.74 to 0.78 s | 13 s |
| Webhook | 199,900 | 0.50 to 0.52 s | 0.90 to 0.93 s | 1.00 to 1.05 s | 16 to 17 s |

The target was 200,000 a second, under a second behind. Half a second of the worst lag is the feed's period. No higher rate was tried.
With `-kill-every 700ms` at 20,000 a second, on two cores, 25 and 20 kills by SIGKILL left the delivery exact too.
