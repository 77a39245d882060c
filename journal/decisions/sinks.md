# Sinks

**Problem.** Whoever wanted changes in Kafka or at a webhook had to write a consumer that stores its cursor, retries and reports its lag.

| Question | Options | Chosen, and why |
|---|---|---|
| Where does a sink run? | As a job in the nodes; as a command on the public client | A command. Receivers' secrets and outages stay out of the cluster, and the feed already writes nothing there |
| Where is Kafka's cursor? | In a consumer group's offset metadata; in a compacted topic | A topic. Metadata may have 4,096 bytes, which a cursor among 120 nodes can exceed, and offsets expire |
| How does a start know that it has read that topic to its end? | Compare with the end offset; commit a mark, and read up to it | A mark. The last offsets may be aborted records or markers, which a reader never sees |
| Who stops when two copies run? | Whoever Kafka fences; whoever finds a later claim in the topic | The latter. Kafka also fences a producer whose transaction has timed out, and an outage must not end the only copy. The old copy fences the new one once more on its way out, which costs that a restart of its producer |
| What follows a failed commit? | Sort the errors into those that abort and those that retry; always start a new producer, and read the position | Start anew. That is the path after a crash too, so there is one path |
| How large is a delivery? | From one of the feed's usual cursors to the next, which is up to 100,000 versions; a cursor after each page | Each page. No transaction then stays open while the cluster is away, and a webhook's body stays small |
| Where is a webhook's cursor? | In the cluster; at the receiver; in a file | A file. The first needs a right to write, and the second a protocol that no receiver has |
| Does the default name include the cluster? | | No. After a takeover the sink would find no position, and start at the present in silence. As it is, its cursor is refused |

The first position is stored before any version is sent. Otherwise a webhook could get a row of one initial scan, and a second scan at a later time would never tell it that the row had gone.

**A wrong guess:** that a message's `resolved` time speaks for itself. The test with two parts and one webhook saw a version come after a later resolved time, which
the other part had sent. Messages now name their sink.

**Not tried:** a real broker, since none is packaged for the test machines; more than one message at a time to a webhook, whose rate is thus one body for each round trip.

## Starts, owners and lost positions

Bugs [4007](../bugs/4007-sink-starts-late.md), [4008](../bugs/4008-sink-takes-anothers-position.md) and [4009](../bugs/4009-sink-forgets-its-position.md) each made a sink pass over versions in silence.

| Question | Options | Chosen, and why |
|---|---|---|
| When does a new sink start? | Ask the cluster once, at the top of the run; count back by how long ago the first run was | Count back. The cluster may be what is away, and a duration needs no agreement between clocks |
| Is a webhook with another query the same sink? | Always, as before; never; ask | Ask. "Always" shares a position between two queues, and "never" makes a gap whenever a token changes |
| How does an operator overrule a refusal? | A plain flag; `--since` or `--initial-scan`; a code from the refusal | A code. The others stay in the command that restarts the sink, and would overrule the next case too |
| What shows that Kafka has lost a position? | The cursors' topic is absent; the producer's epoch is above zero; the main topic has records and no sink has a claim | The last. The topic may have been made again by hand or by another part, and an epoch also rises at a start that was killed. The finding is recorded, since the first part to start again would hide it from the others |
| Does a running sink store its position again? | | No. It cannot know whether its last commit took effect, or whether another copy has gone on since. It stops, and prints its cursor |
| Claim a name first, or read first? | | Read first, or a part with the wrong name would end the right one. If the old copy fences the new one in between, the next try claims first |

**A wrong guess:** that a cluster covers the time before it was founded. A sink that was deployed together with its cluster stopped with `not_covered`. It now starts at the oldest covered time
if the refusal says that the cluster was founded then, or if it has waited for less than the shortest `history`.

**Another:** that a wait shorter than `history`, and a span that is empty at the oldest time, show a new cluster. The setting may have been raised, a certificate may not read it, and a queue is often empty
([4282](../bugs/4282-sink-guesses-at-founding.md)). Only the range knows that it has removed nothing.
