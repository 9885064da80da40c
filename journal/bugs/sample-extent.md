# The monitored sample showed the size of a contiguous unused range

- **Found by:** An independent model that checked the guards.
- **Symptom:** The first and last monitored /24 gave the size of a member's unused range to within 2%.
- **Cause:** Uniform draws hide the size only of space that is scattered independently.
- **Fix:** The sample is one block at a secret position if a range can hold it. Otherwise it is uniform as before if there are as many ranges as
  prefixes to draw, and else as few whole ranges as suffice.
- **Failed or set aside:** Consecutive unused /24s for every member would show the density of scattered space. A new seed would give the size by
  the overlap of the two samples, so the hashes are the same, and scattered space keeps its sample. No sample that hides an extent can be as sparse
  as the old one, so whoever has both learns that the block is contiguous.
- **Cost:** A scanner that walks through addresses in order meets a block once, and a spread sample several times. A change of the space can move the whole block.
- **Test:** `sample_of_a_range_has_the_same_extent_whatever_its_size` in `crates/sodalis/src/administration/sample.rs`.
