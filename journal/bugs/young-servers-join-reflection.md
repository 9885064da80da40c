# Light servers that began minutes before a reflection got its votes (open)

- **Found by:** A lead that 13 of 50 steady senders of SYN-ACKs had once got a vote. Its records were not kept.
- **Symptom:** 50 servers began to send 7,500 SYN-ACKs a second after the warm-up. When a reflection hit their destination 260 s later, 21 of them got votes. None did if they had run in the warm-up, or for 15 minutes.
- **Cause:** Together they are about a twelfth of the threshold, and so a surge in many epochs. A sender learns nothing from a surge in its first 10 minutes.
- **Identical records:** A reflection that begins with 50 light reflectors and then grows. Without that probation, [growing floods were learned](growing-flood.md), so no further fix was tried.
- **Test:** `light_servers_that_ran_in_the_warm_up_or_for_15_minutes_are_spared`, and the expected failure `light_servers_that_began_4_minutes_before_a_reflection_are_spared`.
