# Forged packets show a heavy sender's usual rate

- **Found by:** An independent model that reviewed the flood rule. Still open.
- **Symptom:** A simulated prober floods a sender's destination, and bisects the packets that it must forge from the sender's address until that is listed. After 8 epochs its error is
  1,400 packets a second for rates of 1,000 to 40,000, against 11,000 by guessing.
- **Cause:** A sender is new from 4 times its usual rate.
- **No exact rule hides it.** Forged packets give a sender of 1,000 packets a second the records of an attacker at 40,000, and add little to a steady one at 40,000. A detector that lists
  the first and spares the second shows which applies. Sparing neither lists the steady senders of every flooded destination.
- **Set aside on paper:** A secret factor for each sender only blurs the estimate. Below 4 it lists more ordinary senders, and above 4 it misses more floods.
- **Test:** `forged_packets_do_not_show_the_usual_rate_of_a_heavy_sender`, in `sodalis-detect/tests/detection/known_leaks.rs`, is expected to fail.
