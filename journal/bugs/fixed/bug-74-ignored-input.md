# Bug 74: input was silently ignored

**Found by** a review of the release. In each case a value passed validation, and then had no effect or another than intended.

| Input | Now | Test |
| --- | --- | --- |
| `0` or an empty value in a topology | An error with the line | `internal/membership/placement/topology_test.go` |
| TLS files with an `http://` etcd endpoint, or etcd keys without endpoints | An error | `TestLoadErrorsNameTheLineAndTheCause` |
| A key ID with another secret | `key remove` keeps the highest ID. A node logs such a file and keeps its keys, also if it only accepts that ID. | `TestWatchFileReportsEachChangeAndErrorOnce` |
| A node's location with another number of levels than the topology | `Open` fails. Before, the node used acceptors anywhere. | `TestOpenNamesWhatIsWrongWithConfig` |
| An IPv6 link-local address of an acceptor, in `listen` or in `advertised_address` | An error. Stored maps still open. | The first two above |
| `lookup --location` | It works | The script `lookup` |

**Cost.** A server with such a location or address does not start until it is corrected.
