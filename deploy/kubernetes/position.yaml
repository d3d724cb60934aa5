# What the nodes of one position share. node.yaml is applied once for each node.
apiVersion: v1
kind: Namespace
metadata:
  name: deaddrop
  labels:
    pod-security.kubernetes.io/enforce: restricted
---
# Names such as replica0-0.nodes.deaddrop.svc, for the ledger's addresses and for routes.
apiVersion: v1
kind: Service
metadata: {name: nodes, namespace: deaddrop}
spec:
  clusterIP: None
  selector: {app: deaddrop}
  publishNotReadyAddresses: true # a replica is ready only once it has reached the others
  ports:
    - {name: node, port: 7000}
    - {name: ledger, port: 7001}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {name: nodes, namespace: deaddrop}
spec:
  podSelector: {}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 7000}] # clients and the other positions
    - ports: [{port: 7000, protocol: UDP}] # clients' datagrams
    - ports: [{port: 8443}] # browsers' WebSockets
    - ports: [{port: 7001}]
      from: [{podSelector: {matchLabels: {role: replica}}}]
    - ports: [{port: 9100}]
      from: [{namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: monitoring}}}]
---
# Maintenance of the cluster takes one node of each role at a time.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: replicas, namespace: deaddrop}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {role: replica}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: workers, namespace: deaddrop}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {role: worker}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: gateways, namespace: deaddrop}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {role: gateway}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tables, namespace: deaddrop}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {role: table}}
