# 157. With TLS, the TypeScript client collapsed at a burst or a restart

**How it showed.** Most of 2,000 puts at once failed after 30 s. After one clean restart of a node, 1,000 callers kept under a seventh of their rate for as long as they were watched. Found by an independent trial of the clients.

**Cause.** Each call opened a connection and parsed the certificates anew, on the program's one thread. A wave of handshakes outlasted the time that a node has to answer, so all calls began again at the next node.

**Fix.** At most 32 handshakes are under way. A call picks its node, and starts that node's time, only once it has its turn. The certificates are parsed when they change. The trial's burst then ended within 5 s, and the rate held across the restart.

**Test.** "a burst of calls makes few handshakes at a time", in `tls.test.ts`.

**Cost.** None seen.
