# Check of the release: installation, the main job and input files

A checker (a model) installed volease outside the checkout, and ran the main job with the manual's commands. Nothing failed.
The build had the merged map format 4 and the fixes of bugs 624 to 626.

## Installation

| Method | How | Result |
| --- | --- | --- |
| Debian package | `make dist` in a clone of a `file://` URL, then `dpkg --root DIRECTORY --install` | The checksums match, and the account `volease` is created. |
| Archive | `tar -xf ... --strip-components=1` | Its `volease` equals that of the package. |
| Clone | `go install ./cmd/...` | It builds. |
| Go alone | `go install github.com/jinhae-cloud/volease/cmd/...@main`, with an empty module cache and Git's `insteadOf` for the clone | It has the commit's version. |
| Library | `go get` of the same URL, in a new module with the loop of `go-api.md` | It builds, and needs three other modules. |

## The main job

Six acceptors and a controller ran as processes on two CPUs of a busy machine, in a network namespace. They were set up with `cluster init`, `cluster start` and
`volume import`. Two copies of the Go program competed for 200 volumes with the default failover timeout, and `volease watch` followed them with `lookup.yaml`.

The primary was killed. An agent then joined as the standby of one volume, and the second program was paused for 2 s. Last, the agent was killed.
`volease lookup` and the watch named the expected holder after each step, and tokens rose.

| Binary from | SIGKILL: last of 200 grants | SIGKILL: last of 200 watch reports | SIGSTOP: the watch names the agent | SIGKILL of the agent: the watch names the program |
| --- | --- | --- | --- | --- |
| The package | 427 ms | 441 ms | 435 ms | 387 ms |
| Go alone | 359 ms | 375 ms | 369 ms | 448 ms |
| The archive | 368 ms | 384 ms | 387 ms | 352 ms |

Three earlier runs had their last grant after 411, 393 and 455 ms, but their last watch report only after 819, 872 and 829 ms. The fault was in the check, which started
`date` for each of the 200 lines.

## Input files

Sample files were rewritten as editors and spreadsheets save them, such as with other encodings, line endings and delimiters.

| File | Variants | Same result | Refused with the cause | Other result |
| --- | --- | --- | --- | --- |
| Topology | 25 | 19 | 6 | 0 |
| `server.yaml` | 26 | 20 | 6 | 0 |
| Inventory | 47 | 40 | 5 | 2, which had lost rows |
| List for `volume import` | 45 | 26 | 8 | 11, which had another name |

- An empty `inventory_file:` selected the default, although the reference called every empty value an error. Existing files must stay valid, so the reference was corrected.
- A name in Unicode's NFD gets another ID than in NFC if each is imported into an empty inventory. In one inventory, they are one volume, as promised.
- The refused inventories had a title or a code fence above the first row, or an ID in capital letters. volease writes that file itself.

## Not checked

The units did not run under systemd, and `hosts deploy` did not run; `test/operations` and `test/runbooks` cover them. The arm64 binaries were only built.
The [check of the upgrade](moves-and-handovers.md) was not repeated.
