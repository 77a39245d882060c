# 4085. The README and the manual were untrue in places

**Found by** an independent tester, who listed all that they promise.

**How it showed.** The README said that no bug was known that gives a wrong answer, and that no request had failed on the fleet. The documents disagreed in 16 places, and a rewrite had dropped promises.

**Fix.** The README names each kind of open bug. The disagreements were settled by the code. The promises on tombstones, export buffers and 170 links are back, with the smaller ones for which a test was found.

**What is left.** "Nothing that a caller sends stops a node" is not back, since [4310](4310-served-gets-of-a-long-chain.md) is open and not every way in has been tried. Nor are a few promises that have no test. The links from a release's archive were not checked.

**Test.** Only those that hold the known issues and the guarantees to the tests that they name.
