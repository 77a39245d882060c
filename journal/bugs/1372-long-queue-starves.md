# 1372. Transactions starved on a key whose queue was longer than 5 s

**Found by** the tester of the Python and Java clients, and the tester of the TypeScript and Go clients.

**How it showed.** With 300 callers on one key, a tenth to a third of the calls failed at their timeout. Go's all succeeded.

**Cause.** The thin clients took a call that had lasted the node timeout for a lost node, and began again at the back of the queue.

**Fix.** A call waits for as long as its node beats. Over HTTP the client asks for beats with `Waybill-Beats`.

**Tests.** The scene `longWait` of `TestRules`.

**Cost.** An HTTP answer that follows a beat has the status 200, even if it is an error. Only callers that ask get beats.
