# 1421. Of two lines that could be the header, the first was taken

**Found by** the tester of files.

**How it showed.** With `Sorted by:,id` above `id,city`, every key was made from the city.

**Cause.** The search ended at the first line with two cells that named the needed columns.

**Fix.** A later record that names them is refused: anywhere in the first 50 lines, and below those if the key's name is in the key's column. `--header-line` settles it.

**Not chosen.** Taking a record for data if it has a number, or spells the name in another case. Each such guess misreads some other header.

**Test.** `TestSecondLineThatCouldBeTheHeaderIsRefused`, `TestFlagsSettleWhatAFileLeavesOpen`.

**Cost.** A file keyed by `{id}` with a cell `ID` in its first 50 lines, such as a country's code, needs the flag.
