# Parquet, out and in

**Problem.** Rows left the cluster only as one stream of JSON: a million rows in 6 s, so weeks for 40 TB. DuckDB guessed its columns from the first
lines, missed `deleted`, and took the cursor for a row. A trial by a data team showed both.

## Exports

| Question | Options | Chosen, and why |
|---|---|---|
| How do retries keep from leaving a row twice? | Names of their own for each try, as in backups, and a manifest that lists the good ones; or fixed names | Fixed names. Warehouses read `*.parquet` and ignore manifests. A unit's files end by the bytes of their rows, so a late or second writer stores the same rows under the same names |
| Where are the plan and the progress? | In the job's record; in the destination | The destination. 60,000 ranges' bounds outgrow a record, and machines that share a backup's export have no cluster. Storing the plan if there is none also claims the place |
| How is a backup's export split? | By a hash of the key, as feeds are; each machine cuts the keys itself; one stored plan | One plan. With a hash every machine reads everything. Two machines that open a chain around a backup or a compaction would disagree on "latest" and on the cuts |
| Are keys and values strings? | Strings, with a failure for other bytes; bytes | Bytes, and `--text`. DuckDB refuses a string that is not UTF-8, and a default must not fail in its third hour on one binary value |
| The type of `timestamp` | A timestamp in UTC; an integer | An integer. DuckDB cuts the former to microseconds, and two versions of a key can lie a nanosecond apart |
| How are rows read? | The export requests of backups; scans and the feed | Scans and the feed, which already hide undecided imports and work from a client. So a state has no authors |
| What if disks are put back meanwhile? | Pin each read to the run; check once at the end | Once. The plan has the run, and one pinned read before the manifest shows that no stop of all nodes came between |

The job saves a checkpoint before the manifest. That fences a paused owner, which could otherwise publish files that its successor has removed.

A file is built in memory, since the nodes' spool may have no room and a file's end must not depend on that. With 64 MiB of rows in each, 40 TB make 600,000 files.

### Fields

With four fields an export took 2.8 times a full backup, where the target is twice. Each value was read once to check it and once to search it, and the search made a float of every number.
One pass of our own now does both, for indexes too. A test holds it against the standard library. Short decimals need no big integer, and a text cell points into the value.

`BenchmarkAdd`, twice in turn on a busy machine, had 3.8 and 2.9 µs a row before, and 2.2 both times after. A row without fields takes 0.9 to 1.2. The changes were not timed apart.
Of what is left, 44% is compression. Other encodings for numbers were not tried, since plain pages are what every reader takes.

## Imports

Records are put together from the columns' levels straight into JSON, one value at a time. The library's own rows would go through Go maps, which lose
the order of fields, and through floats. Row groups are read side by side, each after it has reserved memory for its pages. DuckDB may make one page of a whole column,
so the pages' headers are read first where a row group is large.

A wrong guess: that the library reads all that Arrow writes. See [bug 2540](../bugs/2540-arrow-null-counts.md).

Its time and memory are in [the measurements](../measurements/data-out.md).
