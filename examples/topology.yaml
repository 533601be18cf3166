# Three regions, each with a directory member, one shard of three store members, and two servers.
settings:
  staleness_ceiling: 4h
server_options:
  proxy_senders: [192.0.2.0/28]
regions:
  - name: west
    directory: {host: dir.west.example.net}
    shards:
      - [{host: a.west.example.net}, {host: b.west.example.net}, {host: c.west.example.net}]
    servers:
      - {host: a.west.example.net, names: [latchkey.example.net]}
      - {host: b.west.example.net, names: [latchkey.example.net]}
  - name: central
    directory: {host: dir.central.example.net}
    shards:
      - [{host: a.central.example.net}, {host: b.central.example.net}, {host: c.central.example.net}]
    servers:
      - {host: a.central.example.net, radius_accounting: 1813}
      - {host: b.central.example.net, radius_accounting: 1813}
  - name: east
    directory: {host: a.east.example.net, port: 7401}
    shards:
      - [{host: a.east.example.net}, {host: b.east.example.net}, {host: c.east.example.net}]
    servers:
      - {host: a.east.example.net}
      - {host: a.east.example.net, api: 8444, tacacs: 4949, radius: 11812}
