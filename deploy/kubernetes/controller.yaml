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
      securityContext: {runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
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
            defaultMode: 0440
            sources:
              - configMap: {name: controller}
              - secret: {name: keyring}
              - secret: {name: signing-key}
        # The acceptors keep the map.
        - name: cache
          emptyDir: {}
