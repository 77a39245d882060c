# 2640: a handoff that no peer heard of kept its range away for 2 s

Fixed. `TestCallsOutliveAHandoffThatNoPeerHeardOf` shows it. No answer was wrong.

A holder that has just been cut off from its peers still takes an order to move its lease. It steps down, and tells callers of its heir and the next term.
The heir never gets the order. Callers kept the route with the later term, and so told the followers that the heir was silent. Nobody named the real holder, and the range waited for its support to lapse.

At 500 lease moves a second, each cut caught several ranges so. It was found by noting each hop of the calls that took over 700 ms in a small main job.

A caller whose holder names an earlier one now reports that one as silent, and asks it last, since it keeps a call for 250 ms. The slowest call of the test fell from 1.6–2.0 s to 87 ms.
The first version still asked the earlier holder when the heir had won meanwhile, which cost one cut in six 330 ms.
