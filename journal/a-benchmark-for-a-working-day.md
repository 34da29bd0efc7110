# A benchmark for a working day

2027-01-08

## What was deleted
