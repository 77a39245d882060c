# 251. `node abandon` took a moment's stall for a lost majority

**How it showed.** In a run of CI on an overloaded machine, three tests failed at once: the command was refused with the advice to see `recover`, though two of three nodes ran.

**Cause.** By reading: it asked each node once which of its peers were silent, and a stall made the other one count.

**Fix.** It asks again for 3 s before it gives that refusal.

**Cost.** A true refusal of that kind takes 3 s.

**Test.** `TestAbandonOutlastsAStallOfTheOthers`.
