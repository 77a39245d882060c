# 4242: A join changed the indexes and settings that a restore brings

**Found** by an independent tester. After a compaction, a restore of an early time got the settings of a later link, and lacked an index.

**Cause.** A joined link has its last link's setup. It also has that link's `run_began`, so a feed was refused at the ends of links from before a restart.

**Fix.** A link starts a run if its setup, `run_began` or `shared_until` differs from its parent's. One with other indexes stays alone, since a restore within a link also takes the indexes of the link before. A list of setups in the joined manifest would keep chains shorter, but needs a new format, which earlier readers would refuse.

**Test.** `TestJoinsChangeNothingThatIsSaidOfAnyTime`.

**Cost.** Each such change keeps one or two more links in its chain. What earlier releases have joined stays as it is.
