# 84. An empty or repeated argument changed a command's meaning

**How it showed.** `revert --prefix "$UNSET"` reverted every key. `--into-prefix $UNSET --dry-run` ran the restore. `--to T1 --to T2` made T1 a key. Found by review.

**Cause.** An empty value stood for the default, the last of two values won, and a flag took whatever followed it.

**Fix.** One check of every command line refuses the three slips before any command runs. `revert` refuses a first `--to` that reads as a time within ten years,
unless `--from` is given. `--keep 6m` is refused, since it may mean months.

**Test.** `TestEmptyOrRepeatedArgumentsChangeNothing`.

**Cost.** Scripts that pass `""` for a default must leave the flag out. Reads still take it for an unbounded end, since `range list` prints those so.
