# Three servers on one machine: see docs/containers.md.
name: shardwright

x-program: &program
  image: localhost/shardwright:0.1.0
  read_only: true
  cap_drop: [ALL]

x-format: &format
  <<: *program
  depends_on: {init: {condition: service_completed_successfully}}

x-node: &node
  <<: *program
  restart: unless-stopped
  stop_grace_period: 30s
  environment: {SHARDWRIGHT_CLUSTER: /etc/shardwright}

services:
  init:
    <<: *program
    command: ["cluster", "init", "--once", "--hosts=node-0,node-1,node-2", "--dir=/etc/shardwright", "--data-dir=/var/lib/shardwright"]
    volumes: ["config:/etc/shardwright"]

  format-0:
    <<: *format
    command: ["format", "--once", "--config=/etc/shardwright/node-0.toml"]
    volumes: &volumes-0 ["config:/etc/shardwright", "data-0:/var/lib/shardwright"]
  node-0:
    <<: *node
    command: ["node", "--config=/etc/shardwright/node-0.toml"]
    volumes: *volumes-0
    ports: ["127.0.0.1:9000:9000"]
    depends_on: {format-0: {condition: service_completed_successfully}}

  format-1:
    <<: *format
    command: ["format", "--once", "--config=/etc/shardwright/node-1.toml"]
    volumes: &volumes-1 ["config:/etc/shardwright", "data-1:/var/lib/shardwright"]
  node-1:
    <<: *node
    command: ["node", "--config=/etc/shardwright/node-1.toml"]
    volumes: *volumes-1
    ports: ["127.0.0.1:9001:9000"]
    depends_on: {format-1: {condition: service_completed_successfully}}

  format-2:
    <<: *format
    command: ["format", "--once", "--config=/etc/shardwright/node-2.toml"]
    volumes: &volumes-2 ["config:/etc/shardwright", "data-2:/var/lib/shardwright"]
  node-2:
    <<: *node
    command: ["node", "--config=/etc/shardwright/node-2.toml"]
    volumes: *volumes-2
    ports: ["127.0.0.1:9002:9000"]
    depends_on: {format-2: {condition: service_completed_successfully}}

volumes: {config: {}, data-0: {}, data-1: {}, data-2: {}}
