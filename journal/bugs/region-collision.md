# Usual traffic to one /16 excused a flood of another

- **Found by** an independent model that checked the answers.
- **Symptom:** a sender that usually reached one /16 was not new in a /16 that equals it modulo 128.
- **Cause:** a peer's regions were one bitmap of 128 bits.
- **Fix:** a second bitmap has them modulo 61.
- **Cost:** regions that are a multiple of 7,808 apart still collide.
- **Test:** `usual_traffic_excuses_no_flood_of_a_region_with_the_same_low_bits` in `sodalis-detect/tests/detection/missed_floods.rs`.
