# Three storage nodes and two aggregators on one machine, with TLS throughout. For trying things out:
# one machine is one point of failure. Needs Docker Engine 26 or later, for volumes' `subpath`.
#
#   docker compose run --rm --build certs
#   docker compose up --detach
#   docker compose run --rm operator init tallow --set privacy=off
#   docker compose run --rm operator status
name: layerfold

x-server: &server
  image: layerfold
  pull_policy: never
  restart: unless-stopped
  stop_grace_period: 90s
  cap_drop: [ALL]
  ulimits: {nofile: 65536, core: 1}  # 0 would not stop a dump to a pipe.

x-storage: &storage
  <<: *server
  command: storage --config storage.toml

x-aggregator: &aggregator
  <<: *server
  command: aggregator --config aggregator.toml

# Each container sees its own folder of the `keys` volume, and no other's.
x-keys: &keys {type: volume, source: keys, target: /etc/layerfold, read_only: true}

services:
  certs:
    profiles: [tools]
    image: layerfold
    build: {context: .., dockerfile: deploy/Dockerfile}
    command: certs . --storage storage-1,storage-2,storage-3 --aggregator aggregator-1,aggregator-2
    volumes: ["keys:/etc/layerfold"]

  operator:
    profiles: [tools]
    image: layerfold
    pull_policy: never
    volumes:
      - {<<: *keys, volume: {subpath: operator}}

  storage-1:
    <<: *storage
    volumes:
      - {<<: *keys, volume: {subpath: hosts/storage-1}}
      - storage-1:/var/lib/layerfold

  storage-2:
    <<: *storage
    volumes:
      - {<<: *keys, volume: {subpath: hosts/storage-2}}
      - storage-2:/var/lib/layerfold

  storage-3:
    <<: *storage
    volumes:
      - {<<: *keys, volume: {subpath: hosts/storage-3}}
      - storage-3:/var/lib/layerfold

  aggregator-1:
    <<: *aggregator
    ports: ["127.0.0.1:8443:8443"]
    volumes:
      - {<<: *keys, volume: {subpath: hosts/aggregator-1}}

  aggregator-2:
    <<: *aggregator
    ports: ["127.0.0.1:8444:8443"]
    volumes:
      - {<<: *keys, volume: {subpath: hosts/aggregator-2}}

volumes:
  keys:
  storage-1:
  storage-2:
  storage-3:
