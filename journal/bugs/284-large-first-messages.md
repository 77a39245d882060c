# 284. Many imports with a large first message ended a node

**How it showed.** Found by an independent trial. 200 streams with the `admin` role each began an import with 4 MB of an unknown field. A node capped at 1 GiB died within a second, in 3 runs of 3. Waybill's own client sends no such message.

**Cause.** A stream's messages took no turns, since a handler asks for rows only when it has room. But it reads the first message before that.

**Fix.** A large first message takes the turn that large calls take, until it is decoded. The same scene then left the node alive at 229 MB.

**Cost.** Such a message may wait for another administrator's large call.

**Test.** `TestLargeFirstMessagesOfStreamsTakeTurns`.
