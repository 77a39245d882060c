# 693. A crash during a change of voters makes a range wait for an absent node

**Open, and kept.** A range's [seal](../decisions/second-crash.md) does not count from when the first step of a change of voters is logged, until the entry after the second. If a voter is absent and another crashes in between,
the range waits for the absent one. That is a few round trips for each move. It has been staged, and not seen in a drill.

**Why the seal cannot count.** It binds only its two parties. In a joint configuration a fourth replica can lead one of them and the absent one, and after the second step it makes a majority with one party alone.
The other party's log and the keepers' answers are the same whether or not that has happened. The model finds a history that loses a committed entry for each way of letting a seal count for longer:

| The seal counts | What is lost |
|---|---|
| Until the first step is known to have committed | What the incoming voter committed as leader. The nodes did this, and it was [bug 960](960-new-voter-led-around-a-seal.md) |
| For its half of the joint configuration | What one party and the new voter committed after the second step |
| Again, as soon as the second step has applied | What the outgoing voter committed as leader |

`test/sim/rules/voters_test.go` visits every history of one move, with up to three terms, whole logs as messages, and one disk that is copied in the first term and put back. With the rule as built, none loses an entry.
Nor did any in a run with copies from all three terms, which had a million states.

**What is not shown.** That no other rule could be safe. These were weighed:

| Rule | Why not |
|---|---|
| All three that are present vote, and each is endorsed in each half that it shares with the absent one | It needs a seal with the learner beforehand, and the learner's word while the first step is not known to have committed. A restarted party can also be vouched for by the fourth, which does not tell it of its duty. That is a second protocol, for a few round trips |
| The joint configuration needs all three that are present | No seal is needed then. But if one of them dies, the range is lost though the absent one returns |
| No moves beside an absent node | Repairs and decommissions need them |

**Tests.** `TestSealCannotCountDuringAChangeOfVoters` prints the histories. `TestRangeServesAfterACrashInAChangeOfVotersBesideAStoppedStore` is expected to fail.
