apiVersion: v1
kind: Namespace
metadata:
  name: volease
  labels:
    # Acceptors and agents use the host's network and directories.
    pod-security.kubernetes.io/enforce: privileged
---
apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata:
  name: volease
value: 1000000000
description: Acceptors and agents, which preemption and node pressure should stop last.
