schema: 1
timing:
  lease_duration: 6s
  renew_interval: 1500ms
  max_lease_duration: 10s
cells_per_pod: 2
served_by:
  a/p2: a/p0
acceptors:
  - {name: a1, address: "10.0.1.1:7400", location: a/p0/r1}
  - {name: a2, address: "10.0.1.2:7400", location: a/p0/r1}
  - {name: a3, address: "10.0.2.1:7400", location: a/p0/r2}
  - {name: a4, address: "10.0.2.2:7400", location: a/p0/r2}
  - {name: a5, address: "10.0.3.1:7400", location: a/p0/r3}
  - {name: b1, address: "10.1.1.1:7400", location: a/p1/r1}
  - {name: b2, address: "10.1.2.1:7400", location: a/p1/r2}
  - name: b3
    address: 10.1.3.1:7400
    location: a/p1/r3
    host: storage-17
