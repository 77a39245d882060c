# What a name in a list of nodes stands for

The rules against a second cluster (U5, U7) and an outgrown disk (R6) rest on asking every listed node. [One name for three nodes](../bugs/2112-one-name-for-several-nodes.md) had one of them asked.
Taking a name for all its addresses is the plain cure, and alone it is wrong in four ways. These were found by reading, and nothing here was measured.

| Case | With every address taken for a node | Chosen |
|---|---|---|
| `localhost`, or a machine with an address in each family, whose node listens in one | `init` waits for ever for the other | As many IPv4 addresses as IPv6 ones are the same machines. One of each stays a name. With more, the family in which some address accepts a connection counts |
| A machine with several addresses, under the name that its node advertises | A cluster of one waits for its other addresses at each restart | An advertised name is that node's alone. `init` refuses if another node answers at its own |
| A resolver that lists only the nodes that are up | With the others off, the name leads to this node alone, and an empty disk founds a second cluster as before | Such a name proves nothing. `init` waits, a member starts, and a store that knows no peer waits |
| A lookup that fails, and then works for the connection | One node is asked again | The name counts as silent |

The third has a look-alike: a cluster of one that lists itself under another name than it advertises. Neither its disk nor its flags can tell the two apart, so both wait, and the message says to leave the name out.
`localhost` is exempt, since no resolver adds other machines to it.

A gRPC resolver was not used. It spreads one connection's calls over a name's addresses, while these rules need each node's own answer, or its silence.

TLS needed no change, because a node's certificate is checked for its role and authority, and not for a host.

**Left.** Two machines under one name, one with only an IPv4 address and one with only an IPv6 address, pass for one. `init` then waits, since the name leads to one node. The clients in other languages dial a name as their HTTP libraries do.
