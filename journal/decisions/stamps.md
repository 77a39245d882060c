# A time names the run that gave it

## The problem

Four open bugs had one cause: a timestamp does not say which history gave it. Each had a test that was expected to fail.

| Bug | What passed |
|---|---|
| K16 | A feed's bare start from the last 2.3 s before a copy of all disks |
| | A commit on lost reads, if the clocks went back with the disks |
| 1741 | An old primary's time, in the new cluster's backup |
| | A second read as of one time, after the disks were put back |

A holder guessed the history from the value: by how long some node had been running, by a vote of the stores on whether they were down then, and by whether it was a whole millisecond.
Each guess was there to let an innocent look-alike through, such as a time from before a mere power cut. Each also left a hole of that look-alike's shape.

## The decision

A run has a random ID that no disk keeps. What goes on from an answer names that ID, and the holder refuses it in any other run. A power cut now fails the open transactions, snapshots and scans, as putting the disks back does.

**A client needs no run in each answer.** Any run that was alive before the first read will do: if it is still alive at a later request, all nodes have not been down in between.
A node tells its run in a stream's first batch and when it changes, and the client takes the last that it heard of. That may have ended, as at the first call after a restart, so a first read is made again if the client hears of another run meanwhile.

| Where the run comes from | Result |
|---|---|
| In each response | 8 bytes more in the 25 of a plain get's answer, and a copy at each of the seven places where a transaction gets its first row. Not built |
| Read from the router after the answer | Unsafe: another goroutine may have heard of the next run by then |
| Read before the request only | Safe, but the first transaction after a restart fails for nothing, and `Begin` does not run again |
| Before, and again if it has changed | Chosen. A plain get carries nothing, and a commit with reads 10 bytes |

**`AsOf(Now())`.** A Go `Timestamp` is a number in users' programs and tables, so it cannot hold a stamp. The handle remembers its last 1,024 times from `Now`, and one period for each run's earlier ones.
A time in such a period fails in another run though a caller may have chosen it, and `Snapshot.Unproven` is the way on. Only an exact match vouches for a feed's start or a one-shot.
A snapshot of any other time takes the run of its first read.

Remembering every time that was ever read was not chosen. It would make an audit of yesterday fail after a restart, in one handle and not in the next.

**Beside nodes of protocol 6,** which ignore the field, the router checks. A session lasts no longer than its node's process. So one answer from a node of the run, after that session began, vouches for the session for good, and can vouch for further ones.
That costs one round trip for each connection. Forwarding each such request through a new node would have cost a hop for each call, and failed them all once the last new node was rolled back.
An old holder still asks its peers whether they were running. A new one answers from its run's beginning, which is stricter than the record that it no longer keeps.

## Times without a stamp

One rule: a time that is the ground for something further must not lie before the run began. That is a transaction's read timestamp, a scan's next page, a feed's start and `--unchanged-since`.
A link of a backup records when its run began, and `backup changes` holds a bare time against that. `--unproven` waives the rule, but not a loss that the cluster knows of.

The plan was to add only "nor before a takeover". That would have reopened bug 1741: after a drill, an unfenced promotion or a restore, the old cluster runs on, and its later times look like the new one's.
Four tests showed a commit that overwrites a write, or a feed that passes over one. So such keys still take no time that does not name its cluster.
Without `alone_since` that would last for ever on every restored cluster, and teach people to pass `--unproven` always. So the setting stays: it is an operator's word, and no guess.
A negative duration needs neither, since no cluster gave it. The request says so, where the digits once had to.

## What is left, and why no program could tell

| Without a stamp | Why it passes |
|---|---|
| A read as of a time from before all disks were put back shows the new history. So a transaction over HTTP can see two states, though it cannot commit | Its request is, byte for byte, a question about the past after a power cut. Refusing both would end the history at each restart |
| If the clocks went back too, a lost time that they have passed again is taken for one of the present run | The present run has given that very number |
| A time of an unrelated cluster | The same, unless the call names its cluster |
| A primary's lost time, on its standby, if no link notes the loss | The standby has the same rows in both cases |
| A bare time in a link that protocol 6 made | The link does not say when its run began |

Each of them is closed by the stamp or a cursor, which all four clients send by themselves.

A store that is rolled back to protocol 6 has no record of when it ran, and counts as having run all the time, as after an upgrade from protocol 5.

## What went wrong on the way

- `revert` asks each range whether it covers a time, with a scan of one row that called itself one of the present. The rule took that for a next page, and refused every revert past a restart.
  Released clients send the same, so such a scan is exempt unless it has begun.
- The first `Now` after a restart can be answered by a call that is no part of a request stream, and so got the run that had ended. That answer now has the run too.
- The planted bug that drops a stamp in the coordinator was missed at first: a generated ID's anchor tries the commit out, and had refused it already. An own ID's does not.

Three nodes went from `7f87533c` to this program and back, a node at a time, beneath explicit transactions, snapshots and feeds from `Now`. No call of about 1,000 failed.
A second upgrade after that draws a new ID, and failed the four snapshots that were open in a client which had lived through both.
