# 1763. Java could not read the keys that other tools write

**Found by** the tester of the clients, by reading.

**How it showed.** The manual lets another tool issue certificates. With a key in SEC 1 or PKCS #1, which the other clients take, Java failed with `invalid`.

**Cause.** The JDK reads only PKCS #8.

**Fix.** `KeyFile` wraps those forms as PKCS #8, with the certificate's algorithm. A library for that would be larger than the client.

**Test.** `TestKeysOfOtherTools`, for every client.

**Cost.** None.
