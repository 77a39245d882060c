# 4298: Long values in DELTA_BYTE_ARRAY ended a node

**Found** by an independent tester. A sound file of 318 KiB had 700 columns, each with one value of 900 KB in another row. It ended a node of 1 GiB.

**Cause.** That encoding's decoder builds each value in a buffer, which kept the size of the longest. It outlasted the page when columns took turns, and was not charged.

**Fix.** A decoder that has built a long value is dropped at the end of its turn, and the next turn decodes the page up to its place again. A column that keeps its page is charged for the buffer.

**Test.** `TestAColumnKeepsNoLongValueOfAnEarlierRow`.

**Cost.** Columns in that encoding start to take turns at half the size.
