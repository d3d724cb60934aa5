# Runs `ledger replace` on the volume of a replica that is stopped. Fill in NODE (replica0), FROM, STOLEN
# and IMAGE, as ../README.md shows. The volume brings the pod to its own zone.
apiVersion: batch/v1
kind: Job
metadata:
  name: ledger-replace-NODE
  namespace: deaddrop
  labels: {app: ledger-replace}
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {app: ledger-replace} # none of a node's, so that no Service sends it traffic
    spec:
      restartPolicy: Never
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
        - name: deaddrop
          image: IMAGE
          args: [ledger, replace, /etc/deaddrop/node.toml, "--from=FROM", "--stolen=STOLEN"]
          resources:
            requests: {memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/deaddrop, readOnly: true}
            - {name: data, mountPath: /var/lib/deaddrop}
      volumes:
        - name: config
          secret: {secretName: NODE, defaultMode: 0440}
        - name: data
          persistentVolumeClaim: {claimName: data-NODE-0}
