# One node. Fill in NODE (worker0), ROLE (worker), ZONE and IMAGE, as ../README.md shows.
#
# Each node is a StatefulSet of its own. The pods of one set share their Secrets,
# so a stolen machine would hold the keys of all.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: NODE, namespace: deaddrop}
spec:
  serviceName: nodes
  replicas: 1
  updateStrategy: {type: OnDelete} # a rolling update never replaces a pod that is not ready, such as a stalled replica
  selector: {matchLabels: {node: NODE}}
  template:
    metadata:
      labels: {app: deaddrop, role: ROLE, node: NODE}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 90 # a gateway takes up to a period to stop
      affinity:
        # The signed configuration says where each node is, and copies are placed by it. So a pod is pinned
        # to its zone: a spread constraint would let the scheduler put both copies in one.
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions:
                  - {key: topology.kubernetes.io/zone, operator: In, values: ["ZONE"]}
        podAntiAffinity: # two copies on one machine are one copy
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {role: ROLE}}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: deaddrop
          image: IMAGE
          args: [node, /etc/deaddrop/node.toml]
          ports:
            - {name: node, containerPort: 7000}
            - {name: datagrams, containerPort: 7000, protocol: UDP} # gateways only
            - {name: ledger, containerPort: 7001}
            - {name: metrics, containerPort: 9100}
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 5
            timeoutSeconds: 4
          livenessProbe: # patient, since a round takes every core
            httpGet: {path: /healthz, port: metrics}
            timeoutSeconds: 10
            failureThreshold: 6
          # No limit on CPU: a round's work comes all at once. A container that
          # requests all the memory of its limit is given no swap. A gateway takes as many TLS
          # clients as the runtime allows it open files, at about 16 KB each, so raise its memory to match.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/deaddrop, readOnly: true}
            - {name: data, mountPath: /var/lib/deaddrop}
      volumes:
        - name: config # mounted whole, so that a new signing key arrives without a restart
          secret: {secretName: NODE, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data} # use a class without snapshots: they keep what a node has erased
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 20Gi}}
---
# The node's address in the configuration. The balancer must pass TCP through, not end TLS.
# For a gateway it must pass UDP too, at the same address, and keep each client's source address.
apiVersion: v1
kind: Service
metadata: {name: NODE, namespace: deaddrop}
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local # keeps the callers' own addresses
  publishNotReadyAddresses: true # peers choose for themselves whom to ask
  selector: {node: NODE}
  ports:
    - {name: node, port: 7000}
    - {name: datagrams, port: 7000, protocol: UDP} # gateways only
    - {name: websocket, port: 8443} # gateways and table servers that have one
