# Server credentials and the deny list

Every server held the acceptors' secret. Excluding one took three fleet-wide key distributions, and until their end it could
act as any node.

Deriving a secret per server settles traffic with acceptors. The hard part is a lookup, which goes straight to the holder.

| Option for lookups | Outcome |
| --- | --- |
| A second secret that all servers share | Not built. An excluded server could answer in any name, and existing read-only credentials could not derive it. |
| Public keys with a handshake | Not built. It adds a round trip per pair, and public-key arithmetic to the event loop. |
| Pair keys fetched over TCP | Not built. After a takeover, every VM host would open a connection per new holder. |
| Pair keys in the answer that names the holder | Chosen. It takes 28 bytes and two HMACs per located holder, and no state at the acceptor. |

## Wrong guesses

- Binding the name and the owner to the credential seemed enough. But anyone could forward another owner's release (R6), and so
  end a live record and break P1. Dropping forwarded releases makes a handover wait for the expiry, so tombstones carry a proof.
- A server chooses its 64-bit node ID, so it could take over another's relay slot or address. Hashing the credential into that ID
  leaves about 2^52 work among 4,000 servers. Those tables compare the server ID instead.
- A client with a cached holder never asks an acceptor, and so would never learn that the holder is denied. It now polls its relay
  after one lease duration without an acceptor's reply.
- Always writing map format 2 would change the hash of stored maps and break their chain. Only a deny list selects it.

The list drops releases too. Letting them through would shorten one handover, but would need a check for each kind of entry.

## Measurements

Three alternating runs on a shared machine with a load of 40 on 32 cores:

| Benchmark | Before | After |
| --- | --- | --- |
| `BenchmarkOpen`, members' keyring | 325 to 383 ns | 321 to 389 ns; 369 to 437 ns with a deny list |
| `BenchmarkOpen`, server credential | | 423 to 481 ns; 408 to 457 ns with a deny list |
| `BenchmarkAcquire`, members' keyring | 22.8 to 26.7 µs | 18.4 to 29.7 µs |

With 3 s leases on real processes, the standby won 2.6 s after `key deny`. The short protocol, lookup and proposer tests also passed
with a credential for every server. The lookup throughput with tickets was not measured.
