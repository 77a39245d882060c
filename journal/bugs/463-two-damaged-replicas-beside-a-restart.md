# 463. Two damaged replicas failed a read, or split the vote, while the sound one restarted

**How it showed.** `TestTwoDamagedReplicasAndARestartOfTheSoundOne` failed now and then, in two ways: 1 of 123 runs with `damaged`, and 2 of about 1,000 with a wait of 36 to 40 s.

| Cause | Fix |
|---|---|
| A holder sent a read of a bad block on only if a sound voter was in touch at that moment | A sound voter that is away counts too |
| Both damaged replicas had the same place in the order of campaigns, as in [500](500-slow-survivors-split-the-vote.md), and split the vote. They had applied no lease for many terms, so they tried again only after 30 s. The sound one's log was too short to win | Each has a place of its own |

**Cost.** If the only sound replica never returns, such a read waits for its deadline, and does not fail at once.

**Limit.** A vote that they split for another reason, such as lost messages, still costs those 30 s.

**Tests.** `TestReadOfABadBlockWaitsForTheSoundReplicaToReturn`. Only the test above shows the split, and seldom.

**Again.** When a new leader began to ask about a lost holder's lease at once, that test failed in 24 of 100 runs, with waits of up to 5.4 s. A damaged leader no longer takes that short cut, and the longest of 600 waits was 3.6 s, as before it.
