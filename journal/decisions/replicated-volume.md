# Package replica and the NBD example

A two-copy store that was written from the documents had 288 lines, of which 130 were needed by every user, and it could not write with one copy.

## The package

It owns the order of the steps, and the caller only moves data. Helper functions would have left the hard parts to each user:

- A mirrored write that timed out can arrive after a later resynchronization, with the same token. So a *session* fences it, as well as the token.
- A copy may answer the other's question only when its term can no longer change its generation. Each change checks the lease under the lock that the answer takes.
- A write that misses the other copy during resynchronization must keep the flag set.
- On shutdown the mirror outlasts the last write. Otherwise that write would make the successor stale.

A new primary does not wait for its first session, because that would add `PeerTimeout` to the freeze after a pause. A planned handover under load therefore advances once.

## NBD

| Library | Assessment |
| --- | --- |
| `Merovius/nbd`, `pojntfx/go-nbd` | Pure Go. The module proxy refused both, so neither was tried. |
| An nbdkit plugin in Go | Needs cgo and C headers in a module that otherwise builds with Go alone. Not built. |
| nbdkit with its curl plugin | Chosen. The connector is an HTTP handler, and the example has no NBD code. It costs a process and a local hop. |

## The test

`qemu-io` is driven command by command, so that each block is verified before it is overwritten and each freeze is timed. `fio` verifies the guide's run.

The first freezes with 10 s leases were as low as 0.8 s for a killed primary. The faults followed each other so closely that they hit first grants.
`-delay` lets a term reach its full duration first.
