# A switch took the offer of an earlier one

**Found by** an independent tester.

**How it showed.** The storage was lost during a switch, and the primary was unfenced, as the manual said. It acknowledged 100 writes. The next switch exited 0 with none of them. A plain promotion did the same beside the living primary.

**Cause.** The standby went on from any STOPPED or FENCE that named it. An `unfence` without the storage cannot take those back.

**Fix.** An order uses only the words of its own attempt. It has the primary confirm an earlier fence. The primary takes an unfenced attempt's words back once it reaches the storage. See [the decision](../decisions/fence.md#an-order-is-good-for-one-attempt).

**Test.** `TestOrderUsesNoWordOfAnEarlierOne`, and `TestSearchFindsEachFlaw`.

**Cost.** Three new fields in a word. A switch needs both clusters upgraded, and any fence needs the standby's upgrade finished.
