# 54. A field spelt with U+017F passed the bounds of decoding

**How it showed.** 8 MB under `"readſ"` was decoded whole, and ended a node. Found by review.

**Cause.** Package json folds that letter to `s`, and our check of names did not.

**Fix.** A field's name must be ASCII.

**Test.** `TestFieldSpeltWithALongSIsRefused`.

**Cost.** None.
