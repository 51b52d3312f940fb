# A test took a forwarded query for a stale answer

- **Found by** `CutoverScheduleTest.supersededOwnerServesNothingAfterDone`, after an unrelated change had shifted the simulator's random numbers.
- **Cause.** The old owner forwards the query to its successor. Both have one node id, so the simulator delivers each message to either. In 22 of 60 seeds the successor's answer arrived, with the repaired value.
  The product was right, but the test expects no answer.
- **Fix.** The test holds forwarded requests, so that only the old owner could answer. Its assertions and its seed are unchanged.
