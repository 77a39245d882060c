# 103. A TypeScript scan never got past a large held import

**How it showed.** With 45 M undecided rows between two live ones, the scan gave up on one healthy node after another. Found by an independent trial of the clients.

**Cause.** The gateway sent nothing for a page without rows, and the client takes 5 s of silence for a dead node. Feeds had the same fault.

**Fix.** After a second without a message, an empty page is sent: over HTTP as a space before the next line, which released clients accept. A timer was rejected, since a node
that is cut off would then seem alive.

**Test.** `TestStreamsShowThatTheyAreGettingOnPastHiddenVersions`. The scene "held import" in `test/clients` also fails without the fix: its gateway takes 7 s for 32 ranges of hidden rows.

**Cost.** A line of a slow HTTP stream may start with spaces, and a gRPC stream may have empty messages.
