# 209. A Go client with a round trip of over 0.4 s stalled

**How it showed.** Found by an independent trial. Through a proxy that added 0.5 to 0.8 s, a new handle's first put took 3 to 25 s. At 1.2 s it never ended. Large requests were sent twice.

**Cause.** A node counted as silent after 0.4 s, however far away it was. A call's patience doubled each time, but a lookup and a question for the time began anew at each try.

**Fix.** Each connection of a client learns its round trip from a ping that is answered late, and silence counts from there, for every kind of request. Any quicker answer lowers it again.

**Not taken.** Doubling for lookups too would have left each request to be sent twice.

**Cost.** See also [bug 237](237-pause-taken-for-distance.md), which this caused. A far client still sends its first request to each node twice.

**Test.** `TestFarClientIsServed`.
