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

Its time and memory, with the library's page reader, are in [the measurements](../measurements/data-out.md).

### Reading pages

The library decodes a page whole. That gave wrong integers ([4005](../bugs/4005-parquet-wide-deltas.md)), ended nodes ([4040](../bugs/4040-parquet-ends-nodes.md)), and refused sound files (2540, [4081](../bugs/4081-sound-parquet-refused.md)).

| Option | Verdict |
|---|---|
| Charge each page by its count of values, and refuse what does not fit | Not built. 500 columns of a million rows need 2.5 GB so, and that ordinary file would be refused on every node |
| Mend each page before the library sees it, and cut long ones | Not built. To cut a page is to decode its levels, runs and differences, and then to encode them again |
| Decode a value at a time | Chosen. Only RLE and the differences take any work, and the mending for 2540 already read the first. The library still gives the types, Thrift and ALP |

A decoder holds offsets and no bytes. So where a row group's pages do not fit, its columns take turns: each loads its page, copies a window of values, and drops the page.
A node of 1 GiB then reads DuckDB's default row group of 200 random columns (187 MiB) in 12 s, which the limit of 64 MiB had refused. Keeping the pages in a scratch file would read less, but the client has no such place, and a node's may be full.
Windows were first of one size, and kept the next value whatever its length. Both were wrong: see [4291](../bugs/4291-row-group-fetched-often.md), [4290](../bugs/4290-sparse-parquet-refused.md) and [4298](../bugs/4298-prefixes-end-a-node.md).
Which bytes are read now depends on a node's memory, so an input's checksum is over its rows.

A wrong guess: that staying within the room is enough under `ulimit -d`, which also counts the heap's holes. Rounds of imports with pages of 60 MB took a node of 1 GiB to 1,001 MiB, and one run hung, most likely because its node had ended.
With large buffers made once at their size, after a collection, it stays at 885 to 911 MiB. The two changes were not tried apart. A page and its compressed form first had half of the heap, and 240 MB of each ended a node of 2 GiB in the fourth round. They now have a quarter. At that limit the node lasted 14 rounds, and reached 1,976 MiB.

The first version passed the library's `Value` through each layer, and took 11.1 s of CPU for 3 million rows of six columns. With a pointer to the levels and bytes it takes 4.1 s, on a busy machine.

### Values that the format leaves open

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Digits of a second | Always nine | The unit's own. pandas 2 writes nanoseconds and pandas 3 microseconds, and `.250Z` sorts after `.250001Z` |
| Durations | A number of seconds | `PT90S`, which does not sort |
| A folder's type | Numbers if all the import's values are whole numbers, as DuckDB and pyarrow have it | Each file by itself, which makes `zip=12345` a number and `zip=01234` a string. Always strings, which no writer reads back |
| Spark's legacy timestamps before 1900, outside UTC | Refused | Go's table of zones. Spark's answer depends on its Java's, and nodes' tables could differ |
| A cluster of two releases | Nodes read no Parquet before protocol 8. A client that has a URL and any Parquet sets a field, which earlier nodes refuse | The old rules until then, which are the wrong numbers |

The random tables met three faults of the writers themselves. pyarrow 25 and fastparquet cannot read some of their own pages of version 2, and Spark 4.1's vectorized reader garbles some strings. The import gave the values that were written in each case.
