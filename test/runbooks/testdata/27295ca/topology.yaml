schema: 1
timing: {lease_duration: 2s, max_lease_duration: 2s}
cell_size: 3
acceptors:
  - {name: a1, address: "127.203.78.1:17400", location: eu1/p0/r1}
  - {name: a2, address: "127.203.78.2:17400", location: eu1/p0/r2}
  - {name: a3, address: "127.203.78.3:17400", location: eu1/p0/r3}
  - {name: a4, address: "127.203.78.4:17400", location: eu1/p1/r1}
  - {name: a5, address: "127.203.78.5:17400", location: eu1/p1/r2}
  - {name: a6, address: "127.203.78.6:17400", location: eu1/p1/r3}
