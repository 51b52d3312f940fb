image: registry.example/untaint:0.4.0
clusterId: shop-1
application: script
applicationSettings: {service_count: '2'}
settings: {trusted_gateways: [edge], expose_development_handlers: true}
services: [{name: s0, shards: 2}, {name: s1, shards: 2}]
backup: {url: s3://backups/shop-1, environmentSecret: backup-credentials}
