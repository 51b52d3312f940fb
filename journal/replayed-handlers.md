# What a handler sees in a replay

**Problem.** The first replay derived `random()` from the request id, compared every op with the record, and knew nothing of stored JSON's formats. One added read in a deployment lost
219 of 2,310 orders, and a second `get_all` could return the original's value of a field that the corrected history lacks.

## Seeds

| option | verdict |
|---|---|
| Derive the seed | Every response shows its request id, so clients could predict the numbers. |
| Record it for every call | 8 bytes for each call, and a record for each callee that has none today. |
| **Record it in the step that first calls `random()`** | Chosen. It has the flag and the position that resumable calls already used, so the format is unchanged. |
| Try the derived seed if the record has none | A coin flip repeats by chance, and the rerun can then take another branch than the real seed would. |

So a run on the record that uses a missing seed stops as `seed_missing`. That includes new code that calls `random()` where the original did not, since a record cannot say that its release would have kept the seed.
An earlier version of the handler solves that case.

## Reproduction

A version reproduces a call if it gives the recorded writes, sends, emits, calls and output. Writes are compared for each field, since their order within a step cannot be observed.

- **Further reads.** The executor has only the values that the record names. It guesses that any other field is absent, goes on, and returns all such reads. The engine repeats the item with their values.
  A result on a guess never counts: a fee of 3 that is guessed as absent reproduces the original, and the real one does not. After 64 rounds the call stops, since a handler may choose fields at random.
  Sending the whole key was rejected: one large key would refuse the repair.
- **A step without a record** gets the values and the time after its call's previous record. A callee without any record that has ops has lost that record. Accepting them from another version was wrong: that version also repeats the reply of a query whose record a crash has lost.
- **Added members.** A member with its default value is no difference, as for resumed calls. Where the rerun repeats such bytes, it gets the recorded ones. Otherwise each reader of the field would see a difference, and each effect would be `changed`.
  This does not cover a call's input outside a resumable request, whose record has only a digest of the exact bytes.
- **Earlier versions.** `Service.Builder.earlierVersion` takes a whole `Service`, so it needs no second set of builder methods. The shard's `CodeDeployed` records say which version ran a step.
  Trying only the present code first was rejected: a version that adds a cap reproduces each call below the cap, and then corrects it differently. The others are tried if the one that ran is not registered.
- **A call that no version reproduces** first stopped its request at any difference, so a deployment of one unaffected callee lost every order. It now stops only if it must run again itself.
  Only its handler knows its callees, so all calls of the request are loaded, and each finds its caller. One without a record still stops the request, since a crash may have lost that record.
- **A callee's reply** is in its caller's record. The caller first compared it, which came too late to try another version, and blamed the wrong handler. The binding now carries its digest.

## Values

| subject | decision |
|---|---|
| a write of an earlier release | The rerun's nth write of a field keeps the bytes of the record's nth if its value is equal. Canonical bytes would make each later reader differ. |
| an operation | On its recorded input it has its recorded result. Otherwise the engine and the rerun repeat it like a removal, through `OperationCall.applyTo`. |
| a value that this version cannot decode or keep | The call is not reproduced. The exception is no result of the handler. |
| an operation that is missing, or needs another version | The repair is refused. |
| a failed step's derived read | Its operations are evaluated on the corrected value. As a plain `get`, it stopped requests that saw no difference. |
| `get_all` | The engine validates the value of each field before the step, so all reads of a step must see one state. A field that a scan omitted was guessed again for a later operation. The first guess now stays. |

## Waits

| subject | decision |
|---|---|
| `sleep` | It returns at once, and moves no step: the next one has its original's timestamp, or its predecessor's. Its duration is part of what must be reproduced. |
| `callOverHttp` | Nothing is sent. The recorded events are repeated while the call has seen no difference, including the replies to the calls that its server made. Otherwise it stops as `http_call`. An exchange that a handover has deferred counts as interrupted. |
| a resumed call | Its records are one original. The reads of an aborted step are ignored once a later attempt has a record. |
| an output that needs a step of its own | It exceeds the size of a task, so the call stops as `limit_exceeded`. |
| a withheld emit of a command that ran anew | It is in no op, so the call is not reproduced. |
| a full heap | The call stops as `limit_exceeded`, since predictions can cause it. |

**Checked** by `ReplayExecutorTest` on the engine, by `ReplayedHandlersTest` on the runtime, and by `ReplayedCodeTest` on a cluster. The cost of the further rounds was not measured.
