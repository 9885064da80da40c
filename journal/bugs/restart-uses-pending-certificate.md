# A restart took up a certificate before its authority had started

- **Found by:** An independent model that checked the operator's tools.
- **Symptom:** After `keys rotate --authority` and `keys issue`, gateways refused a restarted node. With one in each of two groups, every epoch was withheld.
- **Cause:** `keys issue` replaced the only certificate, and only a running process waited for the version with its authority.
- **Fix:** `keys issue` certifies the new key with every `authority-N.key`. A process presents all the certificates, and a peer verifies the first
  that names an authority which it knows. That one needs the key of the first, whose possession the handshake proves.
- **Rejected:** Choosing one certificate by the process's own history. A node with an empty disk and an outdated file would choose a revoked one.
- **Cost:** About 450 bytes in each handshake for each further authority. `tls.pem` holds several certificates, newest first; one from an earlier
  release holds one, and works as before. Revoking a lost key takes the removal of every authority that existed when it was issued.
- **Test:** `key_directory_is_accepted_before_and_after_the_change_of_its_authority` in `crates/sodalis/tests/cluster/deployment/commands.rs`,
  `later_certificate_counts_only_with_the_key_of_the_first` in `crates/sodalis-net/src/tls/trust.rs`, and `reproductions/operator/restart-uses-pending-certificate.py`.
