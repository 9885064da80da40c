---
# Exists while the process runs with earlier files than the installed ones.
sodalis_common_outdated_marker: /run/sodalis-outdated
# Exists from a restart until the service is healthy, also through a reboot.
sodalis_common_restart_marker: /etc/sodalis/.restarted
sodalis_common_health_retries: 60
