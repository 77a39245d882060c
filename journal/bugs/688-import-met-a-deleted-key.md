# 688: an import failed on a key that had just been deleted

**Seen.** One random history of `TestImportsAmongTransactionsMatchAModel` failed, and did so on each replay. Nothing was lost: the import failed whole.

**Cause.** A transaction across ranges is acknowledged before its parts are stored. An import that refuses existing keys looked only at what was stored.

**Fix.** Before it names a key, it waits for any earlier part that deletes that key, and looks again.

**Test.** `TestImportDoesNotFailOnAKeyWhoseDeletionHasCommitted`.
