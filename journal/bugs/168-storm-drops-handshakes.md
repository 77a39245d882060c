# 168. A storm of connections dropped valid TLS handshakes

**How it showed.** Of 1,000 callers with certificates that connected at once, 488 were cut off, and of 1,400, 883. It was a suspicion, which a run on one node confirmed.

**Cause.** A connection counted as a stranger until it had shown a role, so those at their handshake shared the strangers' 512 places.

**Fix.** Handshakes have a lobby of their own, with a place for each 128 KiB of the budget: 4,096, or about 1,500 under a cap of 1 GiB. One moves to the strangers' once it turns out
to have no role, or has sent 8 KiB, since TLS would keep hundreds of KiB for each. Both storms now pass whole.

Not accepting while the lobby is full was rejected. A few thousand silent sockets could then keep the kernel's queue full, and the other nodes out.

**Test.** `TestStormOfConnectionsDropsNoValidHandshake`, `TestSilentConnectionsGiveWay`.

**Cost.** It is still a bound: under 1 GiB, a storm of 3,000 lost 1,447, where it had lost 2,483. 9,600 handshakes that stopped halfway, on both listeners, took that node to 580 MiB, against 306 before.
