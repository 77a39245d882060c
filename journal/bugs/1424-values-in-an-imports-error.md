# 1424. A failed import put values into the bundle, the console, events and logs

**Found by** the tester of access.

**How it showed.** A file with no header, or a JSON line with a stray comma, failed with a message that quoted a card number. That was stored as the job's error, and copied from there.

**Cause.** The parsers quoted the start of a bad line or cell.

**Fix.** They name the file, the line and the cause, and quote only keys and the names in a header that they have recognised.

**Not chosen.** Showing the excerpt to the caller alone. A node reads s3:// files, and its caller learns of a failure from the job's record.

**Test.** `TestNoErrorQuotesAValue`.

**Cost.** The user must open the file at that line to see it.
