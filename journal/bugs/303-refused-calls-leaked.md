# 303. Each refused gRPC call leaked until its deadline

**How it showed.** A client with the role `read` kept calling `Txn` with a deadline of 24 h. A million refusals took its node from 58 MB to 359 MB, which stayed after the client had gone.

**Cause.** Calls were refused by an error from gRPC's tap. gRPC 1.85 has made the call's context by then, and on that path does not cancel it, so its timer lives on.

**Fix.** There is no tap. The wrapper of each handler judges the call, still before its request is read, and charges it to [its connection's account](../decisions/accounts.md) until the refusal has been written.

**Test.** `TestRefusedCallsKeepNothingUntilTheirDeadline`.
