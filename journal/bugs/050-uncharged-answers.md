# 50. Ordinary gets, feeds and results of large values ended a node

**How it showed.** Under a cap of 1 GiB: 3,000 gRPC gets of 1 MiB, 1,500 unread HTTP gets, 200 transactions that each got 15 MiB, 64 unread feeds, or a commit that repeated one wide read. Found by review.

**Cause.** A request was charged for its own size, and nothing for its answer. A feed was charged for pages of 128 KiB, which a value overruns. A read was cut at every bound, however often it was repeated.

**Fix.** A request first has room for 16 KiB of values. One that needs more does nothing but say so, waits for that room in a queue of its own, and runs again. The room is held until
the answer has been written; over gRPC, until its buffer is freed. A feed keeps no large page from a range ahead, and is charged for the one in hand. The coordinator joins spans before it cuts them.

Limiting the number of gets in flight would have needed no second try, but calls to a range that is away would then have held up all others.

**Test.** `answers_test.go`, `feeds_test.go` and `writer_test.go` in `test/guards`. The test of 200 transactions first missed its 30 s on a busy machine: each was refused
while the last one's answer was being written, and backed off. An answer now keeps its room until then, for a second at most.

**Cost.** Over HTTP and gRPC, a value of over 16 KiB is read twice, and a get as of a time takes the slower path of other requests. So are large results of a transaction, from any client.
