---
- name: Install a member's gateway
  ansible.builtin.include_role:
    name: sodalis_common
  vars:
    sodalis_common_role: gateway
    sodalis_common_health_url: "{{ sodalis_health_url | default('http://127.0.0.1:7480/healthz') }}"
