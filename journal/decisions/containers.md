# Containers and Kubernetes

Kubernetes assumes that pods are interchangeable and that readiness permits the next restart. Neither holds for an acceptor: the map lists its address and
its state directory's ID, and only `ok-to-stop` knows whether the holders can do without it. No cluster was available, so the choices below rest on the API's
documented behaviour, and on runs as local processes.

| Question | Rejected | Chosen |
| --- | --- | --- |
| An acceptor's address | A pod's IP changes. An acceptor cannot bind a Service's IP, and the map has no host names. | The host's network, and the node's name as the acceptor's name |
| Its workload | `kubectl drain` skips a DaemonSet, so a disruption budget would protect nothing. A Deployment cannot leave restarts to the operator. | A StatefulSet with `OnDelete`. The price is one more restart when an acceptor retires, because scaling down deletes the highest index. |
| Its state | `emptyDir` needs a new enrolment after each restart. A network volume can be rolled back unnoticed, and may depend on the storage that volease serves. | `hostPath`. The kubelet creates it for root, so the process is root without capabilities. |
| A credential per agent | A DaemonSet cannot select a Secret by node. `subPathExpr` hides the other files from the container, but gets no updates, so a key rotation would end every lease. | One Secret with a file per node, and the limit stated in the guide |
| Absolute deadlines | `hostPID` and `CAP_SYS_PTRACE`, only to compare time namespaces | Durations, which need no shared clock |
| The image | A build stage needs a base image, and the Git history for the version | `FROM scratch` with the static binary of `make build` |
| Validation | Validators that download their schemas | Strict decoding with `k8s.io/api`, in a nested module: 50 CPU-seconds to compile |

The image was built with Buildah and ran `volease version`. `kubectl kustomize` rendered the manifests. The guide's `kubectl` commands have not met an API server.
