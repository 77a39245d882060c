# 4291: A row group was fetched hundreds of times

**Found** by an independent tester. A node of 1 GiB fetched 7,072 MiB for a file of 25 MiB, with 4 columns of text and 400 of booleans.

**Cause.** All columns had an equal share of the room, also those that needed no window. Each refill of a wide column's small window fetched its whole page.

**Fix.** Narrow columns keep their pages, in up to half of the room. The others share the rest by their sizes.

**Test.** `TestNarrowColumnsLeaveTheRoomToWideOnes`.

**Cost.** None. A large dictionary whose words repeat is still fetched once for each window of decoded values.
