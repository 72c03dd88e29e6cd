# One acceptor on each node with the label volease/acceptor. Its name, address and state belong to the node, not to
# the pod. This is no DaemonSet, because "kubectl drain" ignores those and their disruption budgets.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: acceptor, namespace: volease}
spec:
  replicas: 6
  serviceName: acceptor
  selector:
    matchLabels: {app.kubernetes.io/name: volease, app.kubernetes.io/component: acceptor}
  # No acceptor is ready before "volease cluster start", which needs all of them.
  podManagementPolicy: Parallel
  # Readiness is only an acceptor's own view, so "volease ok-to-stop" paces the restarts.
  updateStrategy: {type: OnDelete}
  template:
    metadata:
      labels: {app.kubernetes.io/name: volease, app.kubernetes.io/component: acceptor}
    spec:
      nodeSelector: {volease/acceptor: "true"}
      # The map lists the node's address. The host ports also keep two acceptors off one node.
      hostNetwork: true
      priorityClassName: volease
      # An acceptor keeps working while its node cannot reach the API server.
      tolerations:
        - {key: node.kubernetes.io/not-ready, operator: Exists, effect: NoExecute}
        - {key: node.kubernetes.io/unreachable, operator: Exists, effect: NoExecute}
      automountServiceAccountToken: false
      enableServiceLinks: false
      # The kubelet creates a hostPath directory for root, so the process is root without capabilities.
      securityContext: {runAsUser: 0, runAsGroup: 0, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: acceptor
          image: volease
          args:
            - acceptor
            - --config=/etc/volease/$(NODE_NAME).acceptor.yaml
            - --state-directory=/var/lib/volease
            - --metrics-listen=$(NODE_IP):7410
          env:
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: NODE_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
          ports:
            - {name: control, containerPort: 7400, hostPort: 7400, protocol: TCP}
            - {name: renewals, containerPort: 7400, hostPort: 7400, protocol: UDP}
            - {name: acquisitions, containerPort: 7401, hostPort: 7401, protocol: UDP}
            - {name: lookups, containerPort: 7402, hostPort: 7402, protocol: UDP}
            - {name: metrics, containerPort: 7410, hostPort: 7410, protocol: TCP}
          livenessProbe: {httpGet: {path: /livez, port: metrics}, periodSeconds: 10, timeoutSeconds: 3, failureThreshold: 3}
          readinessProbe: {httpGet: {path: /readyz, port: metrics}, periodSeconds: 2, timeoutSeconds: 3}
          # There is no CPU limit, because throttling pauses the process.
          resources:
            requests: {cpu: "1", memory: 512Mi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: configuration, mountPath: /etc/volease, readOnly: true}
            - {name: state, mountPath: /var/lib/volease}
      volumes:
        # A mount with subPath would not follow a key rotation.
        - name: configuration
          projected:
            defaultMode: 0400
            sources:
              - configMap: {name: acceptors}
              - secret: {name: keyring}
        # It needs ext4 or XFS, and must never be restored from a snapshot.
        - name: state
          hostPath: {path: /var/lib/volease, type: DirectoryOrCreate}
---
# It stops the drain of a node until all other acceptors are ready.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: acceptor, namespace: volease}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: volease, app.kubernetes.io/component: acceptor}
---
# For the discovery of metrics only. Lease traffic goes to the addresses in the map.
apiVersion: v1
kind: Service
metadata: {name: acceptor, namespace: volease}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: volease, app.kubernetes.io/component: acceptor}
  ports:
    - {name: metrics, port: 7410, targetPort: metrics}
