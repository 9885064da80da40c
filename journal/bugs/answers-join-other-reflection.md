# A monitor's peers were listed with the reflectors of another vector

- **Found by:** The second catalog of the [surge suite](../surge-suite.md).
- **Symptom:** The hosts that a monitor pinged got votes during any reflection attack on it.
- **Cause:** The loads of all kinds of answers added up, so six senders of any kind joined a flood.
- **Fix:** Small answers, and SNMP, need the load of a flood within their own vector. Large answers of the other amplifiers still join any reflection.
- **Failed attempt:** Judging resets apart from SYN-ACKs lost 14% of the reflectors of a recorded attack, whose closed ports reset the forged SYNs. The two now add up.
- **Identical records:** A server that starts to send the flood's own kind of answer looks like one more reflector. So does an IKE peer of which only later fragments are sampled. Both are only rate-limited, and sparing them would spare every light reflector.
- **Cost:** A minor vector of small answers in a larger attack gets no vote. A recorded SYN-ACK reflection loses the 1.7% of its sources that send ICMP errors, so the real floods have votes for 93.3% of their packets instead of 93.7%.
- **Test:** `answers_to_a_monitor_join_no_reflection_of_another_vector` and `resets_join_a_reflection_of_syn_acks`. Six expected failures of the surge suite are gone.
