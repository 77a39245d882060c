# Events, and the busiest keys

## The problem

Seven minutes of faults left no line in any log. Nothing named who had cut `history` to an hour. One client's 2,500 requests a second to one row showed only as a busy range.

## Events

| Choice | Instead of | Because |
|---|---|---|
| A queue in each node, which is stored when it can be | A write in each order's own transaction | Faults happen when the table is away, and orders have a dozen different transactions or none. A crash just after an order can leave its event only in the log |
| Orders are taken from the table of rules, and described by reflection | A call in each handler | A new method is recorded unasked |
| Every warning is an event | A list of faults | The same |
| Five of a kind, and then counts over doubling periods | A count each minute | A day of refusals takes under 40 events of a node, and not 1,440 |
| A link's events lie in its manifest | Objects of their own | They are then signed, joined and expired with the link. Readers keep manifests in memory, so a link has room for 256 KiB |
| A link takes what was stored since the last | What is dated within it | An event may be stored long after its time |

A failed order is recorded without its request, since a URL may be refused for the very secret that it holds.

## Top

Only the node that a client calls knows who that is, and gets from memory never pass the holder's meter. So keys and callers are sampled where requests arrive: one random number for each batch, and
about 500 requests a second. Waits are known only to the holder, and come from the sample that it already timed. So do slow requests, which is why one in a busy second may go unlogged.

A period's sample is a plain map of at most 1 MiB. A sketch of heavy hitters would pay only if every request were counted.

The cost of all this is in [authors](authors.md#what-it-costs).
