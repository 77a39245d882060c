# 163. Small HTTP transactions of many rows ended a node

**How it showed.** 3,000 callers that each sent 5,400 reads in 16 KiB ended a node under 1 GiB. So did 400 callers of `/metrics`, once in nine runs. Found by an independent tester of the clients.

**Cause.** A small body was decoded before it waited for room for its rows, and any number of HTTP requests could wait. Scrapes had no bound either.

**Fix.** A small body has room for a row for each comma before it is decoded. The first fix counted braces, and a second tester got past it with rows that were `null`. The bound on gRPC requests that wait for room now covers every wait, on both interfaces. Sixteen scrapes run at a time.

**Test.** `TestManySmallBodiesOfManyRowsStayWithinTheCap`. The scrapes have none.

**Cost.** Past 4,096 requests that wait for room, further ones get `overloaded`.
