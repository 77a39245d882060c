# 4040: A sound Parquet file of 5 MB ended two nodes of three

**Found** by an independent tester. A row group of a million rows and 500 columns of few values ran each node that read it out of memory, even in a dry run.

**Cause.** Room was taken by a page's encoded size, and the library decodes a page whole. Shared prefixes and the footer's row groups expanded likewise, and Thrift's decoder recursed without a bound.

**Fix.** Values and row groups are decoded one at a time, so a reader holds only what the pages' headers state. Columns whose pages do not fit together take turns. See [the decision](../decisions/parquet.md#reading-pages).

**Test.** `TestAReaderOfParquetHoldsNoMoreThanItsRoom`, `TestColumnsThatTakeTurnsGiveTheSameRows` and `TestParquetThatWouldExhaustAReaderIsRefused`.

**Cost.** A row group that exceeds its room, and was refused or ended the node, is fetched several times. A footer over 1 MiB is read twice.
