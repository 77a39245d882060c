# The way back from an upgrade

**Problem.** A cluster took its new version within seconds of the last node's restart. From then on the old program refused to start, so an operator could go back only before the whole
cluster had ever run the new one. Faults of a release show later, under a day's load.

**Decision.** The version rises a day after the last node has it, or at `upgrade finish`. A new cluster begins with its founder's, and `recover apply` still raises it at once, since old nodes would misread its plan.

| The day is measured by | |
|---|---|
| A time in the policy's row | Survives restarts. But a jump of the clocks ends the way back early, and a node that goes back has to clear it, which the old program cannot |
| Each node's monotonic clock, in memory (chosen) | The first node to have seen only upgraded members for a day raises the version. Nothing is stored. If every node restarts within each day, it never rises by itself, and `status` keeps its note |

Neither was timed: the choice is about which way it errs.

**A node that has just gone back.** Gossip still has its last record, which claims the new version. That race was harmless while nobody went back. Now the node that raises the version first asks every member
who it is, and an answer in an older version refuses the step. A node that is off counts as what it last ran. If it then starts with the old program, it stops when it hears of the version.

**What a job needs.** A node used to raise the version itself when a job wanted a feature. It now only reads the stored policy, in case gossip is behind.

**Wrong guesses.**

- That clients need no check of their own, since nodes of protocol 6 refuse fields that they do not know. A cluster that is halfway from 5 to 6 can lead a client to a node of 5, which drops them. So a client asks each node for its versions before an order, which costs a round trip.
- That a field which an old node "may pass over" is free. Those nodes refuse every unknown field of an order, so a client must set none by default.
- That the rule for a silent voucher was tested among today's stores. Two of its planted bugs showed only where the stores posed as protocol 5, because the news of starts hides them. It now has a test of its own.
