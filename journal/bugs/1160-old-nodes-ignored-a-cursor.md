# 1160. During an upgrade, a feed over gRPC could skip to the present

**How it showed.** By reading. No release had cursors. A program with a plain stub sends `cursor` and `follow` to a node of `72cf4eef`. Protobuf drops the field that the node does not know,
so it follows from the present, with no error. It would also give a `part` all keys. Our own clients were not affected: Python and Java use only nodes with the batched stream, and HTTP refuses unknown fields.

**Fix.** `KV.Changes` refuses a cursor or a part, so no program can come to rely on that. They go to the new call `KV.Feed`, which old nodes lack.
Such a node also ignores a scan's `with_cursor`, which leaves its caller an empty cursor. So `Feed` never takes a missing start for the present.

**Other new fields of old calls.** A get's `keys` needs an empty `key`, which old nodes refuse. The rest are in services that the manual does not offer to plain stubs, and are as they were.
The Go library asks the cluster before it sends an import's `unchanged_since`, `replace_span`, `purge` or `delete_if`, or a restore's `expect` or `replace_span`. An old node gives an order with `more_nodes` to the first alone.

**Test.** `TestOnlyTheCallThatOldNodesLackTakesACursorOrAPart`.
