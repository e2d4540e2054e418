# The nodes witness-1 to witness-3. README.md says how to apply this.
apiVersion: v1
kind: Service
metadata:
  name: witness
  namespace: homeward
spec:
  clusterIP: None # Nodes and clients reach each pod by its own name.
  publishNotReadyAddresses: true # A node must reach the others before it can be ready.
  selector: {app.kubernetes.io/name: homeward, homeward/site: witness}
  ports:
    - {name: api, port: 7401, targetPort: api}
    - {name: peer, port: 7501, targetPort: peer}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: witness
  namespace: homeward
spec:
  serviceName: witness
  replicas: 3
  ordinals: {start: 1} # So that a pod's name is its node's.
  podManagementPolicy: Parallel # No node is ready until several are running.
  updateStrategy: {type: OnDelete} # A node is ready before its shards have every copy, so readiness must not roll them.
  selector:
    matchLabels: {app.kubernetes.io/name: homeward, homeward/site: witness}
  template:
    metadata:
      labels: {app.kubernetes.io/name: homeward, homeward/site: witness}
    spec:
      nodeSelector: {homeward/site: witness}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: homeward}
      terminationGracePeriodSeconds: 60 # On SIGTERM a node hands its shards over first.
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: homeward
          image: homeward:VERSION
          args: [serve, --config, /var/lib/homeward/homeward.toml, --node, $(POD_NAME)]
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports:
            - {name: api, containerPort: 7401}
            - {name: peer, containerPort: 7501}
          resources: # No limit on CPU: a node that is throttled misses its lease.
            requests: {cpu: "2", memory: 4Gi}
          startupProbe: # A node reads part of its index before it listens.
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe: # Patient, since the others do without a slow node long before a restart could help.
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          # These are the paths that init writes in homeward.toml. A mount's path cannot depend
          # on the pod, so each pod has its volume under every name, and uses its own.
          volumeMounts:
            - {name: config, mountPath: /var/lib/homeward/homeward.toml, subPath: homeward.toml, readOnly: true}
            - {name: data, mountPath: /var/lib/homeward/witness-1/data}
            - {name: data, mountPath: /var/lib/homeward/witness-2/data}
            - {name: data, mountPath: /var/lib/homeward/witness-3/data}
            - {name: witness-1, mountPath: /var/lib/homeward/witness-1/credentials, readOnly: true}
            - {name: witness-2, mountPath: /var/lib/homeward/witness-2/credentials, readOnly: true}
            - {name: witness-3, mountPath: /var/lib/homeward/witness-3/credentials, readOnly: true}
      volumes:
        - {name: config, configMap: {name: homeward}}
        - {name: witness-1, secret: {secretName: witness-1, defaultMode: 288}} # Mode 0440.
        - {name: witness-2, secret: {secretName: witness-2, defaultMode: 288}} # Mode 0440.
        - {name: witness-3, secret: {secretName: witness-3, defaultMode: 288}} # Mode 0440.
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi} # It bounds the outage that the witness can ride out.
