# One agent on each node with the label volease/server. Storage daemons mount the host's directory /run/volease.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: agent, namespace: volease}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: volease, app.kubernetes.io/component: agent}
  # A rolling update could not stop at a lease without a standby, so "volease drain" paces the restarts.
  updateStrategy: {type: OnDelete}
  template:
    metadata:
      labels: {app.kubernetes.io/name: volease, app.kubernetes.io/component: agent}
    spec:
      nodeSelector: {volease/server: "true"}
      # Lookup clients outside the cluster must reach the holder.
      hostNetwork: true
      priorityClassName: volease
      # After SIGTERM, the agent waits up to 13 s for its clients.
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      enableServiceLinks: false
      # The kubelet creates a hostPath directory for root, so the process is root without capabilities.
      securityContext: {runAsUser: 0, runAsGroup: 0, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: agent
          image: volease
          args:
            - agent
            - --config=/etc/volease/$(NODE_NAME).server.yaml
            - --keyring-file=/etc/volease/$(NODE_NAME).credential.yaml
            - --map-file=/var/cache/volease/cluster.map
            - --listen=$(NODE_IP):7420
            - --metrics-listen=$(NODE_IP):7430
          env:
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: NODE_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
          ports:
            - {name: renewals, containerPort: 7420, hostPort: 7420, protocol: UDP}
            - {name: acquisitions, containerPort: 7421, hostPort: 7421, protocol: UDP}
            - {name: lookups, containerPort: 7422, hostPort: 7422, protocol: UDP}
            - {name: metrics, containerPort: 7430, hostPort: 7430, protocol: TCP}
          # The endpoints start only once the agent has a map.
          startupProbe: {httpGet: {path: /livez, port: metrics}, periodSeconds: 2, timeoutSeconds: 3, failureThreshold: 60}
          livenessProbe: {httpGet: {path: /livez, port: metrics}, periodSeconds: 10, timeoutSeconds: 3, failureThreshold: 3}
          readinessProbe: {httpGet: {path: /readyz, port: metrics}, periodSeconds: 2, timeoutSeconds: 3}
          # There is no CPU limit, because throttling pauses the process.
          resources:
            requests: {cpu: 500m, memory: 256Mi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: configuration, mountPath: /etc/volease, readOnly: true}
            - {name: cache, mountPath: /var/cache/volease}
            - {name: socket, mountPath: /run/volease}
      volumes:
        # A mount with subPath would not follow a key rotation.
        - name: configuration
          projected:
            defaultMode: 0400
            sources:
              - configMap: {name: servers}
              - secret: {name: credentials}
        # The stored map lets the agent start while the listed acceptors are down.
        - name: cache
          hostPath: {path: /var/cache/volease, type: DirectoryOrCreate}
        - name: socket
          hostPath: {path: /run/volease, type: DirectoryOrCreate}
