# 1000. An abort left the pieces of a divided part

**How it showed.** By reading, and then staged. No release had divided parts ([264](264-import-waits-for-any-part.md)).

A coordinator that cannot reach its anchor gives up, and aborts its parts. If a split had divided one meanwhile, only the first half was dropped. The other kept its keys locked until the anchor's range was back. No answer was wrong.

**Fix.** The holder that drops a part sends the abort on to its pieces, once. If that is lost, they wait for the anchor, like any part whose abort is lost.

**Test.** `TestAbortOfADividedPartFreesItsPieces`.
