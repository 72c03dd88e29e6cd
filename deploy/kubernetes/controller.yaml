# No lease depends on a controller, and any number may run, so it needs no disruption budget.
apiVersion: apps/v1
kind: Deployment
metadata: {name: controller, namespace: volease}
spec:
  replicas: 1
  selector:
    matchLabels: {app.kubernetes.io/name: volease, app.kubernetes.io/component: controller}
  template:
    metadata:
      labels: {app.kubernetes.io/name: volease, app.kubernetes.io/component: controller}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # The kubelet creates a hostPath directory for root, so the process is root without capabilities.
      securityContext: {runAsUser: 0, runAsGroup: 0, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: controller
          image: volease
          args:
            - controller
            - --config=/etc/volease/admin.yaml
            - --map-file=/var/cache/volease/cluster.map
            - --metrics-listen=$(POD_IP):7440
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: metrics, containerPort: 7440, protocol: TCP}
          livenessProbe: {httpGet: {path: /livez, port: metrics}, periodSeconds: 10, timeoutSeconds: 3, failureThreshold: 3}
          readinessProbe: {httpGet: {path: /readyz, port: metrics}, periodSeconds: 5, timeoutSeconds: 3}
          resources:
            requests: {cpu: 100m, memory: 256Mi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: configuration, mountPath: /etc/volease, readOnly: true}
            - {name: cache, mountPath: /var/cache/volease}
      volumes:
        - name: configuration
          projected:
            defaultMode: 0400
            sources:
              - configMap: {name: controller}
              - secret: {name: keyring}
              - secret: {name: signing-key}
        # After the loss of the acceptors' disks, this may be the only copy of the newest map, so it must outlast the pod.
        - name: cache
          hostPath: {path: /var/lib/volease-controller, type: DirectoryOrCreate}
