# 124. Two of five nodes that started with clocks ahead left a bound in the future

**How it showed.** Both had heard a right majority since their starts. After they had heard only each other for 5 s, ranges stayed unserved for the hour that they had been ahead. Found by an independent trial of the fix of bug 60.

**Cause.** Whatever peers are heard are believed until a store has bridged its downtime, and that took its own clock to agree.

**Fix.** A majority of all the clocks bridges it too.

**Test.** `TestTwoClocksAheadSinceTheirStartsLeaveNothingBehind`.

**Cost.** A store that starts beside a peer whose clock is far behind may serve 10 s later.
