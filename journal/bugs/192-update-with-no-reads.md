# 192. A TypeScript `update` could not write after an empty span or a failed read

**How it showed.** By reading. An `update` that scanned a span from a key to itself, or caught the error of its only `get`, and then wrote, failed with `invalid`.

**Cause.** Its commit had a read timestamp without reads, or a read without a timestamp.

**Fix.** A read counts once it has been answered, and the timestamp is sent only with reads.

**Test.** "a transaction that scans an empty span, or gets over a failed read, can still write", in `retry.test.ts`.

**Cost.** None.
