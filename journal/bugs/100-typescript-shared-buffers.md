# 100. A TypeScript transaction shared buffers with its caller

**How it showed.** With one key buffer refilled for several gets, a transfer between 100 and 900 committed 890 and 910. Editing a row that a transaction had put changed what it committed. Found by an independent trial of the clients.

**Cause.** A get encoded its key only when its turn came, and a transaction's own writes were returned as they were kept.

**Fix.** Both are copied. Two siblings are too: a scan and a feed went on, after a lost node, from the key of a row that the caller might have changed.
The same trial then showed that on real nodes: a scan ended normally with about 120 of 4,000 rows.

**Test.** `buffers.test.ts`.

**Cost.** A copy of each row's key.
