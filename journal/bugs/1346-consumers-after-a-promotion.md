# 1346. The manual's rule for consumers after a promotion kept part of a lost import

**Found by** the tester of feeds.

**How it showed.** A consumer had stored a cursor in the middle of an import that the standby never got. It followed the manual, and kept 23,137 rows that the cluster lacked.

**Cause.** The rule went by the last resolved time, and overlooked the versions that come after that within a period.

**Fix.** The rule goes by the newest version that the consumer has applied. No code was wrong.

**Cost.** None.

**Test.** `TestConsumerThatHasNoLostVersionGoesOnAfterAPromotion` stops a consumer after each line of a feed. The new rule is right at every stop, and the old one wrong at two.
