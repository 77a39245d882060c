# 4090. The race stage's verdict depended on the machine

**Found by** an independent tester.

**How it showed.** Each seed and scene was ended after 30 s of CPU, and that counted as a pass, even for a hang. So a faster machine could fail where a slower one had passed. `TestEvenlySlowClusterMovesNoLease` did fail at `901ef8be` when it ran to its end under the detector.

**Fix.** A process now ends itself at its 50,000th write to the simulated network. Runs repeat, so that is the same point on every machine, and it takes about as long as before. One that hangs never gets there, and fails at the watchdog's limit.

Simulated time was the other candidate. It follows CPU badly, since an idle minute is nearly free and a busy second is not.

**What is left.** That scene's failure did not come back: it passed to its end under the detector, and with twelve other seeds without it. It is taken for [2966](2966-even-slowdown-moves-leases.md), which is open, but that is not shown.
