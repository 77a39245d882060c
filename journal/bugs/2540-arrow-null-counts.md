# 2540: Arrow's lists of structs were refused in data pages of version 2

**Cause.** A data page of version 2 states how many of its values are null. For a column within a list or a map of structs, pyarrow 25 leaves null and empty
lists out of that count. Its own reader goes by the definition levels. `parquet-go` 0.34.3 trusts the count, finds too few values, and reports damage.

**A wrong guess** was that only the library could mend it, since it takes a page's header from nobody else. It does take the bytes from a reader of the caller's choice.

**Fix.** The pages of a column that repeats pass through a reader that counts the nulls from the levels, and writes the header anew. Overwriting the number in place would not do, since the true one may take more bytes.

**Checked.** pyarrow wrote 300 files of random lists, maps and structs, up to five deep, with both versions of pages, three codecs, and with and without dictionaries. Before, 15 were refused. Now each gives exactly its rows.

**Test.** `TestArrowsListsOfStructsImportFromPagesOfVersion2`.
