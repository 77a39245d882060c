# 186. `now` and backups missed commits after a pair with wrong clocks had been alone

**How it showed.** Two of five nodes were alone for 25 s with clocks 20 s ahead. Once all clocks were right and all nodes in touch, puts were acknowledged 15 s in the future, and `now` and backups ended below them. Nothing was lost. Found by an independent trial of the fixes of bugs 145 and 146.

**Cause.** The pair had come to believe its own time (T3), and its ranges went on from there. Other nodes waited out such a time only if half of their peers showed it.

**Fix.** A holder commits ahead of its wall clock only up to a time that a majority of all clocks has shown. That also holds while it is cut off, when nobody could be told. For the commits from before, each store tells its peers of a bound that its clock has been set back from. Heeding any one peer's grant was tried first, and failed: a grant is no higher than what was asked for. The new field replaces that mechanism.

**Test.** `TestNowCoversCommitsOfAPairThatWasAloneWithWrongClocks` fails without either half.

**Cost.** The pair's ranges take no writes until the real time has caught up, which takes at most as long as the pair was alone. `now` waits as long, or asks every range. The request for support has a new field, which nodes of `6de72b7` neither send nor heed. Commits from the time of the wrong clocks stay unknown to nodes that have not heard the pair since; P5 assumes right clocks for them.
