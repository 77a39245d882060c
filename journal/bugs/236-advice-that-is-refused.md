# 236. `status` advised what `node abandon` refused

**How it showed.** Found by an independent trial. With three of seven nodes back after a power cut, `status` said that they serve once the others are "back or abandoned".
`node abandon` was refused for all four, rightly, since some ranges had no running node.

**Cause.** The advice did not depend on the command's checks. Nor did the advice about a node that ranges or another node wait for.

**Fix.** All three say to start the nodes, and offer the command only for a node that passes its checks.

**Cost.** None.

**Tests.** `TestStatusAdvisesNoAbandonmentThatIsRefused`. `TestRestartBesideAbsentRefereesIsNamedAndEndsWithAnAbandonment` now also requires the offer.
