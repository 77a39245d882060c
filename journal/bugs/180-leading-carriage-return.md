# 180. A carriage return at the start of a CSV line went into the key

**How it showed.** A file whose lines end in LF CR was imported with exit code 0, and each key began with a CR. Found by an independent trial.

**Cause.** The check for bare carriage returns ([bug 82](082-csv-misread.md)) got a record's text with all leading CRs and LFs removed, where only blank lines were meant.

**Fix.** Only whole blank lines are removed, so such a file is refused like the others with a bare CR.

**Test.** Two more cases among the refused files in `source_test.go`.

**Cost.** None.
