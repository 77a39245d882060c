# 57. A key with 128 GiB of history made a table that could not be read

**How it showed.** Found by review. A table is never cut within a key, and a block's offset had 37 bits. Beyond that it wrapped
with no error, the table replaced its inputs, and all its keys were damaged. Every replica compacts the same history.

**Fix.** An index item has four more bytes if its offset needs them, so smaller tables are byte for byte as they were. The footer's two locations are taken relative
to the filter, which they lie just before. Index pages grow once a table has 2,048 of them, or the top index would pass a block's limit at about 4 TB. The writer fails, and its inputs stay,
if any block could not be read back. Refusing alone would have left a compaction that fails for ever.

A table that `6de72b7` has already written beyond 128 GiB stays damaged.

**Tests.** `TestTableOfAnySizeCanBeRead` has tables of up to 37 TiB with a hole in them; `TestBlockThatCouldNotBeReadIsNotWritten`. The review's 129 GiB through the real builder passed once.
