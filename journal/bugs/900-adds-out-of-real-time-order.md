# 900. An add lay below one that was acknowledged before it began

**How it showed.** Simulator seed 86 failed `write-order` on a counter in 20 of some 400 runs. Every sum and every read was right.

**Cause.** A commit is acknowledged before its parts are resolved. If a resolution is held up, the counter's holder does not know that commit's timestamp, and lets the next add share the key (X13).
That one's anchor may have a slower clock.

**Verdict: the check asked for more than P5.** A put beneath an acknowledged put is hidden, so `write-order` follows from P5 for all other writes. An add is not hidden, since each sum is worked out when its part is written.
The manual did suggest that any shared key orders two transactions in real time. It now says that a counter to which both only add does not. No release has had `tx.Add`.
The check allows just that pair, and is narrower by that much. A one-shot add, a put, or a transaction that read the counter is judged as before.

To give the order would take away what counters are for. See [the decision](../decisions/counters.md#adds-are-not-in-real-time-order).

That verdict was [later overturned](K19-adds-out-of-order.md), and the order is now given.
