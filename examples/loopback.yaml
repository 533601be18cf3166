# A whole cluster on one machine, on ports that need no privilege.
regions:
  - name: west
    directory: {host: 127.0.0.1, port: 17410}
    shards:
      - - {host: 127.0.0.1, port: 17411}
        - {host: 127.0.0.1, port: 17412}
        - {host: 127.0.0.1, port: 17413}
    servers:
      - {host: 127.0.0.1, api: 18441, tacacs: 14901, radius: 18121}
  - name: central
    directory: {host: 127.0.0.1, port: 17420}
    shards:
      - - {host: 127.0.0.1, port: 17421}
        - {host: 127.0.0.1, port: 17422}
        - {host: 127.0.0.1, port: 17423}
    servers:
      - {host: 127.0.0.1, api: 18442, tacacs: 14902, radius: 18122}
  - name: east
    directory: {host: 127.0.0.1, port: 17430}
    shards:
      - - {host: 127.0.0.1, port: 17431}
        - {host: 127.0.0.1, port: 17432}
        - {host: 127.0.0.1, port: 17433}
    servers:
      - {host: 127.0.0.1, api: 18443, tacacs: 14903, radius: 18123}
