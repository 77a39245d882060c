# 1308. A CSV record with a cell too many was imported shifted

**Found by** the tester of files.

**How it showed.** Under `key,value,deleted`, the line `rate/b,2,1,` has a decimal comma. The `1` moved under `deleted`, and the live row was deleted with exit code 0.

**Cause.** Empty cells beyond the header were allowed in any number, for a spreadsheet's padding. A shifted record whose last column was empty looked like that.

**Fix.** All records have the same number of cells: the header's, or fewer if the first record leaves out unnamed columns at its end.

**Not chosen.** Allowing one more cell if every record has it. R's `write.table` writes just that shape, with the extra cell first.

**Test.** `TestRecordWithACellMoreOrLessThanTheOthersIsRefused`, and the seeded `TestFileSpoiltInOnePlaceIsRefusedOrReadStrictly`.

**Cost.** A file whose records end with a delimiter, but not its header, is refused, as the manual already said.
