# 2540: Arrow's lists of structs are refused in data pages of version 2

Open. `TestArrowsListsOfStructsImportFromPagesOfVersion2` shows it.

A data page of version 2 states how many of its values are null. For a column within a list or a map of structs, pyarrow 25 leaves null and empty
lists out of that count. Its own reader goes by the definition levels. `parquet-go` 0.34.3 trusts the count, finds too few values, and reports damage.

Version 1 is Arrow's default, and reads rightly. Of 24 small files of version 2, with lists, structs and maps, six were refused, all of this shape.
The other 18 gave the right rows, since those are put together from the levels. The refusal names the way out.

The library takes a page's header only from its own reader, so the count cannot be corrected from outside. The fix belongs there.
