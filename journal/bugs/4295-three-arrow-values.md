# 4295: Three wrong values from pyarrow's files

**Found** by an independent tester. A zoned timestamp in INT96 lost its `Z`. The partitions `5` and `NULL` gave a number and a string. Of two columns with one name, the second got the first's unit.

**Cause.** Arrow's zone was heeded only for INT64. `NULL` was passed over for every writer, though only DuckDB means null by it. Notes found their columns by name alone.

**Fix.** The zone holds for INT96 too. An import lists the folders of `NULL` apart, and each file's writer decides. A note's fields take the columns of their name in order.

**Test.** `TestEveryTypeOfArrowImportsExactly`, `TestAFolderOfNULLIsTextUnlessDuckDBWroteIt` and `TestColumnsOfOneNameHaveTheirOwnMeanings`.

**Cost.** Such files give other values than before.
