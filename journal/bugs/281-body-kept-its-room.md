# 281. An HTTP request kept its body's room while it was answered

**How it showed.** Found by an independent trial. 30 callers sent 1 MB each, and then did not read a transaction's or a lock's answer, or followed a feed. All HTTP scans of a node capped at 1 GiB then waited 30 s and failed, for as long as that lasted.

**Cause.** The room was held until the handler returned, but only the body's own pace was watched.

**Fix.** A get, scan, feed or question about an outcome has 64 KiB at most, and gives its room back once it is decoded. The other answers are watched while their requests hold bytes or rows. In the same scenes, with the feeds padded to 60 KB, no scan waited a second.

**Cost.** Those four refuse a longer body, which only padding could make valid.

**Tests.** `TestUnreadAnswerGivesUpItsRequestsRoom`, `TestStreamKeepsNoRoomForItsRequest`, `TestRequestsWithoutListsAreBrief`.
