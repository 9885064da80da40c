# The agents of a new SNMP poller were listed as reflectors (partly open)

- **Found by:** The holdout suite of surges.
- **Cause:** Every large answer from port 161 counted as amplified.
- **Fix:** An agent whose records differ by more than 32 bytes in their mean length is innocent, because an attacker repeats one request. That also raises the requirements for the other agents.
- **Open:** One record of a whole minute has only a mean length, so 9 modelled cases still get votes, and 2 are released. An attacker that varies its requests is missed.
- **Test:** `snmp_answers_of_varying_length_are_no_reflection`, and `snmp_polling` in the holdout suite.
