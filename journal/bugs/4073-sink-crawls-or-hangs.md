# Bug 4073: a sink crawled at a slow broker, and repeated final refusals for ever

**Found by** an independent tester.

**Seen as** 3,075 of 8,000 rows after 130 s at a broker that takes 100 KB/s, which had been sent 34 MB for them. And as a sink that neither started nor ended at a broker with a rule on `segment.bytes`.

**Cause.** A batch took all that waited, up to 8 MB, and had 30 s. All but five of Kafka's errors counted as outages.

**Fix.** Batches start at 512 KiB, double while they take under 7.5 s, and shrink from 15 s on. One that cannot be divided gets more time. A webhook's message is divided after two timeouts.
A broker's answer now ends the sink if Kafka calls it final, unless it is among those that a new producer mends. So does a webhook's 413 to a single version.
The cursors' topic is made without `segment.bytes` if that is refused. Which of Waybill's own codes pass is `api.Code.Passes`, to which feeds, sinks and jobs add their exceptions.

The same 8,000 rows now take 85 s and 8.4 MB.

**Tests.** Those in `test/sinks/pace_test.go`. `kfake` keeps a transactional ID's first timeout, so a commit of over 40 s has not been tried.

**Cost.** A quick broker gets four smaller batches at a sink's start.
