# 4261. The runtime of repeatable tests took a store's numbers for pointers

**Found by** `TestTransfersSurviveCrashedCoordinators`, as a data race in the coordinator. It is no bug of the built program.

**How it showed.** One question to a peer was given up 32 times, since `delete` could not find it in its map.

**Cause.** That runtime hashes any word that points into the heap by a name, and forgets the names of dead objects. Questions were numbered from a random start of 40 bits, and this one was `0xc003af…`, where the heap lies under the race detector. Its hash changed at the next collection.

**Wrong guess.** I first searched the coordinator for an exchange that is sent twice. Printing each one showed the repeats to be a tick apart.

**Fix.** The numbers have 39 bits. The runtime cannot tell a pointer from an integer where it hashes them. A random key of 64 bits is far less likely to hit the heap.

**Test.** None of its own. The failure depended on the heap's size at that moment.
