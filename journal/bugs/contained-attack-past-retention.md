# A contained attack cannot be repaired after the retention

**Found by** the model-written report `growth`.

**How it showed.** A containment kept the history of a forgery beyond the retention. A repair by `from` or id was refused, and one by principal was `done` with no request.
Only the lift ended the hold, and it executed the forged payout.

**Cause.** The selector's default start and the run's coverage came from the retention alone.

**Fix.** If the containments' oldest member precedes the default start, a new repair starts there, and its stored retention covers all history that is left.

**Cost.** `POST /v1/selections` now runs on the coordinator, which knows that member. Nothing expires while such a repair is open.

**Test.** `ContainedHistoryTest`.
