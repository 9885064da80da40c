---
# Paths are on the administration machine.
all:
  vars:
    sodalis_package: /home/operator/sodalis_0.4.1-1_amd64.deb
sodalis_aggregators:
  hosts:
    a1.example.net:
      sodalis_directory: /home/operator/a1
sodalis_gateways:
  hosts:
    gateway.example.net:
      sodalis_directory: /home/operator/gateway
sodalis_collectors:
  hosts:
    edge1.example.net:
      sodalis_directory: /home/operator/edge1
