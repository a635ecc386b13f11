# Three servers on three machines. Found the cluster with `create`: see docs/containers.md.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: shardwright}
spec:
  serviceName: shardwright-peers
  replicas: 3
  # No server is ready until a majority runs.
  podManagementPolicy: Parallel
  # A server is ready before it has caught up, so that is too early to stop the next.
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {app: shardwright}}
  template:
    metadata: {labels: {app: shardwright}}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app: shardwright}}
      initContainers:
        - name: format
          image: &image localhost/shardwright:0.1.0
          args: ["format", "--only-if=/founding/now", "--config=/etc/shardwright/node-$(ID).toml"]
          env: &env
            - name: ID
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
          securityContext: &confined
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - &config {name: config, mountPath: /etc/shardwright, readOnly: true}
            - &data {name: data, mountPath: /var/lib/shardwright}
            - {name: founding, mountPath: /founding, readOnly: true}
      containers:
        - name: server
          image: *image
          args: ["node", "--config=/etc/shardwright/node-$(ID).toml"]
          env: *env
          securityContext: *confined
          volumeMounts: [*config, *data]
          ports: [{name: s3, containerPort: 9000}]
          readinessProbe:
            httpGet: {path: /shardwright/health, port: s3}
            periodSeconds: 2
            timeoutSeconds: 3
      volumes:
        - name: founding
          configMap: {name: shardwright-founding, optional: true}
        - name: config
          secret:
            secretName: shardwright
            defaultMode: 0440
            items:
              - {key: ca.pem, path: tls/ca.pem}
              - {key: node-0.toml, path: node-0.toml}
              - {key: node-0.pem, path: tls/node-0.pem}
              - {key: node-0.key, path: tls/node-0.key}
              - {key: node-1.toml, path: node-1.toml}
              - {key: node-1.pem, path: tls/node-1.pem}
              - {key: node-1.key, path: tls/node-1.key}
              - {key: node-2.toml, path: node-2.toml}
              - {key: node-2.pem, path: tls/node-2.pem}
              - {key: node-2.key, path: tls/node-2.key}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
---
apiVersion: v1
kind: Service
metadata: {name: shardwright-peers}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: shardwright}
---
apiVersion: v1
kind: Service
metadata: {name: shardwright}
spec:
  selector: {app: shardwright}
  ports: [{name: s3, port: 9000}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: shardwright}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: shardwright}}
