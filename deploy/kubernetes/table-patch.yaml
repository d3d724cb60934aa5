# A strategic merge patch for a table server's StatefulSet, as ../README.md shows.
#
# Anybody can keep a table server busy, so unlike the other nodes it has a limit on its processor time.
spec:
  template:
    spec:
      containers:
        - name: deaddrop
          env:
            - {name: GOMAXPROCS, value: "2"} # keep it equal to the limit
          resources:
            requests: {cpu: "2", memory: 2Gi}
            limits: {cpu: "2", memory: 2Gi}
