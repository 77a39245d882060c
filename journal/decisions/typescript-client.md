# The TypeScript client's commits

The Go client names a transaction with a generated ID, whose outcome lives with its first key, and which it can
abort to end any doubt. Over HTTP the node generates that ID, so a lost answer loses the ID too.

| Option | Drawback |
|---|---|
| Send no ID, and report every lost answer as unknown | Each restart of a node fails some writes |
| Build generated IDs in the client | A second copy of a private format, and an ID needs the cluster's time |
| Send a random ID of the caller's own | Every write also involves the range that stores the ID |

The last was chosen; its cost was not measured. Such an ID cannot be aborted, so after a lost answer a refusal is
final only if every other copy of the request would get it too: `conflict`, `condition_failed`, `id_reused` and
`aborted`. Any other, such as `disk_full`, is reported as `outcome_unknown`. The Go router follows the same rule.

The field for a transaction's writes is `writes` and not the API's `then`, so that linters and readers do not take
the object for a promise.
