# A whole cluster on one machine, on ports that need no privilege.
regions:
  - name: west
    directory: {host: 127.0.0.1, port: 7410}
    shards:
      - - {host: 127.0.0.1, port: 7411}
        - {host: 127.0.0.1, port: 7412}
        - {host: 127.0.0.1, port: 7413}
    servers:
      - {host: 127.0.0.1, api: 8441, tacacs: 4901, radius: 1821}
  - name: central
    directory: {host: 127.0.0.1, port: 7420}
    shards:
      - - {host: 127.0.0.1, port: 7421}
        - {host: 127.0.0.1, port: 7422}
        - {host: 127.0.0.1, port: 7423}
    servers:
      - {host: 127.0.0.1, api: 8442, tacacs: 4902, radius: 1822}
  - name: east
    directory: {host: 127.0.0.1, port: 7430}
    shards:
      - - {host: 127.0.0.1, port: 7431}
        - {host: 127.0.0.1, port: 7432}
        - {host: 127.0.0.1, port: 7433}
    servers:
      - {host: 127.0.0.1, api: 8443, tacacs: 4903, radius: 1823}
