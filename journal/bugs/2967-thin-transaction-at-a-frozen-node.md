# 2967. A thin client's transaction waited out `node_timeout` at a frozen node

**Fixed.** It cost only time: 5 s by default, after which the transaction went on at another node. That now takes about 1 s.

**Cause.** A thin client sends a transaction through one node, and left that only once it had been silent for `node_timeout`. That time must allow for a client whose whole network stalls.

**Fix.** While another node answers, the fault is not the client's, and a silent node keeps its calls for a fifth of that time, or for two beats. Python and Java go by their other streams' beats. TypeScript has none, and asks another node whether it is ready.

| Not chosen | |
|---|---|
| A default of 1 s | A stall of the client's own network would end all its transactions, and feeds on slow links would suffer |
| Pings while a call is late, as the Go client sends | It could reach 0.1 s, but needs the limits on [false alarms](3020-false-alarms-used-up-inquiries.md) in three more languages |

**Test.** `TestTransactionLeavesAFrozenNodeSoon`, for all the thin clients.
