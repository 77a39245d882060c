# 111. An import from a steady but slow pipe failed with "no input came"

**How it showed.** Five short rows a second failed after a minute. Found by an independent trial of the operator's tools.

**Cause.** No row is sent until the first 64 KiB are there, in which the header is looked for.

**Fix.** An empty batch goes out every five seconds while bytes come.

**Test.** `TestSlowInputShowsThatItIsComing`.

**Cost.** None.
