# K79. Four things on fleets were never traced

**Found by** a reading of the [fleet's runs](../measurements/fleet.md).

**"Input was lost"** failed many of 32 imports there, out of 752. A caller now sends a lost input again.
On three real nodes, one to three were paused again and again, for up to 8 s. All of 107 unsorted imports of 150,000 rows, from files and pipes, succeeded with exact counts. They were far shorter than the fleet's.

**The three waits** were not tried again, for lack of a fleet: a restore that stood still for a minute, 6.9 s in an abort, and 18 slow seconds after a power cut. They stay untraced.
