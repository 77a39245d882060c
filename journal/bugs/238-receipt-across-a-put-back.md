# 238. A slow follower's receipt vouched for another consumer's lost position

**How it showed.** Found by an independent trial of the fix of [bug 215](215-feed-position-moments-after-a-copy.md). One follower was held up while all disks were put back. Once it went on, another consumer's lost position of the same span resumed.

**Cause.** The follower began a new receipt after its pause, but at the end of the period that it had chosen before. Its next period was quick, and extended that receipt to the present.

**Fix.** A receipt is also never extended by more than the shortest outage. It costs a follower with periods of over 1.5 s a row for each.

**Limit.** Two feeds of one span that chose the very same millisecond still share that position, though one may have read it before the disks went back and the other after.

**Test.** `TestSlowFollowerDoesNotConfirmAnothersLostPosition`.
