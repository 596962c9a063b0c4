# The simulator demands commits beside two faulty machines

- **Found by:** a model developer, in 1 of 7,000 seeds.
- **Symptom:** "The group does not commit with one faulty machine", in a group of four voters.
- **Cause:** The test. A stall from the first minority fault outlasted `HealFaults`. Its apply worker was idle until a second machine had its fault during a joint membership.
- **Fix:** That scenario starts after the end of the first fault. Its faults and limits are unchanged.
- **Test:** The simulator.
