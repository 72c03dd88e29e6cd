# An idempotency key needs pods with acceptors

Problem ([bug 704](../bugs/fixed/bug-704-idempotency-key-gives-second-id.md)): a derived ID had the home of the serving pod, which can change.
A repair must also keep the IDs of `d0ca6e42`, because a creation can be repeated across the upgrade, or by an old and a new program.

These options were compared by reasoning. Only the last was built.

| Option | Result |
| --- | --- |
| The same home for all derived IDs | Every key of `d0ca6e42` outside that home gets a second ID, and no lease is near its replicas. |
| A home for each served pod, and always the named pod's home | Stable and local. But `d0ca6e42` uses the serving pod's home in the same map, so the two releases silently disagree. |
| Store each pod's first serving pod in the map | Agrees with `d0ca6e42`. It needs a map format that old nodes cannot read, and a pod that gains acceptors keeps its new leases in another pod forever. |
| Refuse a pod without acceptors | Chosen. The caller names the serving pod, so the only input that could change is now an argument. |

To agree with `d0ca6e42`, an ID for a served pod must have the serving pod's home. After the pod has gained acceptors, the map equals that
of a pod that always had them, whose ID must have its own home. So without a new map format, one of the two calls has to fail.

## A key that `d0ca6e42` has used

| The pod then | The pod now | Result now |
| --- | --- | --- |
| Has acceptors | Has acceptors | The same ID, whatever happened between. |
| Has acceptors | Is served | An error. |
| Is served | Is served | An error. The locations that it names give the same ID, if the same pods serve them. |
| Is served | Has acceptors | Another ID, as in `d0ca6e42`. No map shows that the pod was served. `volume create` refuses it if the inventory has the name. |

The last row needs a first call by the old release, so upgrade the programs before a served pod gets acceptors.
