# 277. Unread refusals that quoted a long field ended a node

**How it showed.** Found by an independent trial. About 100 callers with the `read` role each sent one unknown field of 7 MiB, and did not read the answer. A node capped at 1 GiB died in 30 s, in 3 runs of 3.

**Cause.** The refusal quoted the name whole, and was written after the request's room had been given back. Repeated fields, times and IDs were quoted too.

**Fix.** An error in JSON keeps 4 KiB of each end of its message. The same scene then left the node alive at 142 MB, and at 623 MB on `/v1/txn`.

**Cost.** A longer message loses its middle, also under `--json`.

**Test.** `TestRefusalQuotesLittleOfTheRequest`.
