# A `get_all` keeps a forged value that had awaited an operation

**Found by** the simulator, with `--all-repairs --causes --scale zones`, seed 841060135 on 52871b0e.

**Symptom.** A resubmit reported a child's original output, although its `get_all` now saw 350 instead of 1139. In the directed test, a field that copies the forged value stays so after a replay.

**Cause.** A scan passes while a field awaits a service's operation, and was checked again only from the node whose task had returned. That task also evaluates the later operations.
If its own step was retracted meanwhile, the next operation began to wait. The scan was then checked while that value was still uncertain. The node later took the stored result without a task, so nothing checked the scan again.

**Fix.** `OperationResults` has the later scans checked whenever a node stops waiting.

**Test.** `UncertainScanTest`. Without the fix, the third of its interleavings keeps the forged copy.
