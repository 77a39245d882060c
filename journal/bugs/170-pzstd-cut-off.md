# 170. A pzstd file that was cut after a frame's announcement was imported in part

**How it showed.** Such a file was read with no error, up to the cut. Found by reading, as a sibling of [bug 83](083-part-of-an-input.md).

**Cause.** pzstd puts a skippable frame before each frame of data, and a file that ends with one is valid zstd. [Bug 90](090-small-file-faults.md) refused that only for the first.

**Fix.** A file that starts as pzstd's do is cut off if it ends with such a frame. A cut exactly at the end of a frame of data leaves what pzstd would write for a shorter input, so nothing can tell it.

**Test.** `TestOutputOfPzstdIsCutOffAnywhereWithinAFrameOrItsAnnouncement`.

**Cost.** None.
