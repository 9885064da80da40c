# A listener counted a duplicated datagram twice

- **Found by** reading the decoder for the fix of [reordered datagrams](reordered-datagrams.md).
- **Symptom:** in a test, the records of a copy counted again, which would double a rate.
- **Cause:** only [captures](capture-duplicate-datagrams.md) were checked for copies.
- **Fix:** a datagram with the number and bytes of one of its stream's last 32 is dropped, within 1 s and once.
  The stream must have advanced its numbers, because an exporter that numbers nothing may send equal datagrams.
- **Cost:** one short hash for each datagram (not measured). Later and further copies still count.
- **Test:** `exporters::duplicate_of_a_numbered_datagram_counts_once` in `sodalis-flow`.
