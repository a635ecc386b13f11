# Three servers on three machines. Found the cluster with `create`: see docs/containers.md.
# The pods of one StatefulSet would share their Secrets, so each server has a StatefulSet of its own.
apiVersion: v1
kind: List
items:
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: shardwright-0}
    spec:
      <<: &set
        serviceName: shardwright-peers
        replicas: 1
        # A server is ready before it has caught up, so that is too early to stop the next.
        updateStrategy: {type: OnDelete}
        volumeClaimTemplates:
          - metadata: {name: data}
            spec:
              accessModes: [ReadWriteOnce]
              resources: {requests: {storage: 100Gi}}
      selector: {matchLabels: &labels-0 {app: shardwright, server: "0"}}
      template:
        metadata: {labels: *labels-0}
        spec:
          <<: &pod
            automountServiceAccountToken: false
            enableServiceLinks: false
            securityContext:
              runAsNonRoot: true
              fsGroup: 65532
              fsGroupChangePolicy: OnRootMismatch
              seccompProfile: {type: RuntimeDefault}
            affinity:
              podAntiAffinity:
                requiredDuringSchedulingIgnoredDuringExecution:
                  - topologyKey: kubernetes.io/hostname
                    labelSelector: {matchLabels: {app: shardwright}}
            topologySpreadConstraints:
              # DoNotSchedule would insist, but then places no pod on a machine without a zone.
              - topologyKey: topology.kubernetes.io/zone
                maxSkew: 1
                whenUnsatisfiable: ScheduleAnyway
                labelSelector: {matchLabels: {app: shardwright}}
            initContainers:
              - name: format
                image: &image localhost/shardwright:0.1.0
                args: ["format", "--only-if=/founding/now", "--config=/etc/shardwright/node-$(ID).toml"]
                env: &env
                  - name: ID
                    valueFrom: {fieldRef: {fieldPath: "metadata.labels['server']"}}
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
                # A server fills most of its limit, and a pod that exceeds its request is evicted first.
                resources: {requests: {cpu: "1", memory: 2Gi}, limits: {memory: 2Gi}}
                volumeMounts: [*config, *data]
                ports: [{name: s3, containerPort: 9000}]
                readinessProbe:
                  httpGet: {path: /shardwright/health, port: s3}
                  periodSeconds: 2
                  timeoutSeconds: 3
          volumes:
            - &founding {name: founding, configMap: {name: shardwright-founding, optional: true}}
            - name: config
              secret:
                secretName: shardwright-0
                defaultMode: 0440
                items:
                  - {key: ca.pem, path: tls/ca.pem}
                  - {key: node-0.toml, path: node-0.toml}
                  - {key: node-0.pem, path: tls/node-0.pem}
                  - {key: node-0.key, path: tls/node-0.key}
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: shardwright-1}
    spec:
      <<: *set
      selector: {matchLabels: &labels-1 {app: shardwright, server: "1"}}
      template:
        metadata: {labels: *labels-1}
        spec:
          <<: *pod
          volumes:
            - *founding
            - name: config
              secret:
                secretName: shardwright-1
                defaultMode: 0440
                items:
                  - {key: ca.pem, path: tls/ca.pem}
                  - {key: node-1.toml, path: node-1.toml}
                  - {key: node-1.pem, path: tls/node-1.pem}
                  - {key: node-1.key, path: tls/node-1.key}
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: shardwright-2}
    spec:
      <<: *set
      selector: {matchLabels: &labels-2 {app: shardwright, server: "2"}}
      template:
        metadata: {labels: *labels-2}
        spec:
          <<: *pod
          volumes:
            - *founding
            - name: config
              secret:
                secretName: shardwright-2
                defaultMode: 0440
                items:
                  - {key: ca.pem, path: tls/ca.pem}
                  - {key: node-2.toml, path: node-2.toml}
                  - {key: node-2.pem, path: tls/node-2.pem}
                  - {key: node-2.key, path: tls/node-2.key}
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
  minAvailable: 2
  selector: {matchLabels: {app: shardwright}}
