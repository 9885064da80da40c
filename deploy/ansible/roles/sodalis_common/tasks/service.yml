---
- name: Enable and start the service
  ansible.builtin.systemd:
    name: sodalis@{{ sodalis_common_role }}
    enabled: true
    state: started
  register: sodalis_common_service

- name: Look for the marker of outdated files
  ansible.builtin.stat:
    path: "{{ sodalis_common_outdated_marker }}"
  register: sodalis_common_outdated

# A unit that restarts in a loop is `activating` between its processes.
- name: Restart a service that was running with earlier files
  when:
    - sodalis_common_service.status.ActiveState | default('') in ['active', 'activating', 'reloading']
    - sodalis_common_outdated.stat.exists
  block:
    # Those machines may have been started just now, or may have failed since an earlier run.
    - name: Wait until the earlier machines of this play are healthy
      ansible.builtin.uri:
        url: "{{ hostvars[item].sodalis_common_own_health_url }}"
        use_proxy: false
      delegate_to: "{{ item }}"
      loop: "{{ ansible_play_hosts_all[: ansible_play_hosts_all.index(inventory_hostname)] }}"
      when: not hostvars[item].sodalis_common_is_verified
      register: sodalis_common_earlier_health
      until: sodalis_common_earlier_health.status == 200
      retries: "{{ sodalis_common_health_retries }}"
      delay: 2

    - name: Mark the service as restarted
      ansible.builtin.file:
        path: "{{ sodalis_common_restart_marker }}"
        state: touch
        mode: "0600"

    - name: Restart the service
      ansible.builtin.systemd:
        name: sodalis@{{ sodalis_common_role }}
        state: restarted

- name: Remove the marker of outdated files
  ansible.builtin.file:
    path: "{{ sodalis_common_outdated_marker }}"
    state: absent

- name: Look for the marker of a restart
  ansible.builtin.stat:
    path: "{{ sodalis_common_restart_marker }}"
  register: sodalis_common_restart

# A first start awaits nothing, because a new group is healthy only once all its voters run.
- name: Wait until a service that this run or an earlier one has restarted is healthy
  ansible.builtin.uri:
    url: "{{ sodalis_common_health_url }}"
    use_proxy: false
  when: sodalis_common_restart.stat.exists
  register: sodalis_common_health
  until: sodalis_common_health.status == 200
  retries: "{{ sodalis_common_health_retries }}"
  delay: 2

- name: Remove the marker of a restart
  ansible.builtin.file:
    path: "{{ sodalis_common_restart_marker }}"
    state: absent

- name: Record the health check for the later machines
  ansible.builtin.set_fact:
    sodalis_common_own_health_url: "{{ sodalis_common_health_url }}"
    sodalis_common_is_verified: "{{ sodalis_common_restart.stat.exists }}"
